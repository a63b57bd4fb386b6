package dev.trivet.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.copy.CopyIn;

class CopyTest extends SqlClientTestBase {
  @Test
  void loadsCsvSentOneByteAtATime() throws SQLException {
    client.execute("CREATE TABLE bytewise (id int, note text, unlisted date)");
    CopyIn copy =
        client.getCopyManager().copyIn("COPY bytewise (note, id) FROM STDIN (FORMAT csv, HEADER)");
    byte[] data = "note,id\r\n,1\r\n\"\",2\r\n\"a\r\n€\",3\r\n".getBytes(UTF_8);
    for (int i = 0; i < data.length; i++) {
      copy.writeToCopy(data, i, 1);
    }
    assertThat(copy.endCopy()).isEqualTo(3);
    client.assertRows(
        "SELECT * FROM bytewise ORDER BY id", "1|null|null", "2||null", "3|a\r\n€|null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "text"})
  void readsWhatItWrites(String format) throws SQLException, IOException {
    String values = "VALUES (NULL), (''), ('\\.'), ('\\N'), ('a,\"b\"'), (E'\\t\\n\\r'), (' é ')";
    client.execute("CREATE TABLE round_trip_" + format + " (note text)");
    StringWriter exported = new StringWriter();
    client
        .getCopyManager()
        .copyOut("COPY (%s) TO STDOUT (FORMAT %s, HEADER)".formatted(values, format), exported);
    client
        .getCopyManager()
        .copyIn(
            "COPY round_trip_%s FROM STDIN (FORMAT %1$s, HEADER)".formatted(format),
            new StringReader(exported.toString()));
    assertThat(client.selectRows("SELECT * FROM round_trip_" + format))
        .containsExactlyInAnyOrderElementsOf(client.selectRows(values));
  }

  @Test
  void readsBinaryFormatAndRejectsMalformedData() throws SQLException, IOException {
    String values = "VALUES (1, 'é', -1.25, DATE '2024-02-29'), (NULL, '', NULL, NULL)";
    client.execute("CREATE TABLE binary_rows (id int, note text, price decimal(5,2), day date)");
    ByteArrayOutputStream exported = new ByteArrayOutputStream();
    client.getCopyManager().copyOut("COPY (" + values + ") TO STDOUT BINARY", exported);
    byte[] data = exported.toByteArray();
    copyBinaryRows(data);
    client.assertRows(
        "SELECT * FROM binary_rows ORDER BY id", "1|é|-1.25|2024-02-29", "null||null|null");
    SqlClient.assertFailure(
        () -> copyBinaryRows(Arrays.copyOf(data, 30)), "22P04", "ends inside record 1");
    SqlClient.assertFailure(
        () -> copyBinaryRows(Arrays.copyOf(data, data.length + 1)), "22P04", "trailer");
    SqlClient.assertFailure(() -> copyBinaryRows("1,a\n".getBytes(UTF_8)), "22P04", "signature");
    int firstLengthOffset = 21;
    ByteBuffer.wrap(data).putInt(firstLengthOffset, Integer.MAX_VALUE);
    SqlClient.assertFailure(() -> copyBinaryRows(data), "54000", "exceeds the limit");
    client.assertRows("SELECT count(*) FROM binary_rows", "2");
  }

  @Test
  void locatesErrorsAndLoadsNothing() throws SQLException {
    client.execute("CREATE TABLE rejected (id int NOT NULL, note text)");
    assertCopyError(
        "1,a\n".repeat(50_000) + "x,b\n", "22P02", "line 50001, column \"id\", value \"x\"");
    assertCopyError("1,\"a\nb\"\n,c\n" + "1,a\n".repeat(500_000), "23502", "line 3, column \"id\"");
    assertCopyError("1,caf\u00e9\n", "22021", "line 1, column \"note\"");
    assertCopyError("1\n", "22P04", "line 1 has 1 fields, expected 2", "\"note\"");
    assertCopyError("1,\"open\n", "22P04", "line 1");
    client.getCopyManager().copyIn("COPY rejected FROM STDIN").cancelCopy();
    client.assertRows("SELECT count(*) FROM rejected", "0");
  }

  @Test
  void refusesFilesOnTheServer() throws SQLException {
    client.execute("CREATE TABLE no_files (id int)");
    client.assertError("COPY no_files FROM 'rows.csv'", "0A000");
    client.assertError("COPY no_files TO 'rows.csv'", "0A000");
  }

  private void assertCopyError(String latin1Text, String sqlState, String... messageParts) {
    SqlClient.assertFailure(
        () ->
            client
                .getCopyManager()
                .copyIn(
                    "COPY rejected FROM STDIN CSV",
                    new ByteArrayInputStream(latin1Text.getBytes(ISO_8859_1))),
        sqlState,
        messageParts);
  }

  private void copyBinaryRows(byte[] data) throws SQLException, IOException {
    client
        .getCopyManager()
        .copyIn("COPY binary_rows FROM STDIN (FORMAT binary)", new ByteArrayInputStream(data));
  }
}
