package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Types;
import java.time.LocalTime;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** TIME and UUID values as JDBC parameters and results, and in COPY. */
class TimeAndUuidClientTest extends SqlClientTestBase {
  private static final UUID ID = UUID.fromString("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void roundTripsParameters(boolean binary) throws SQLException {
    String table = "badge_scans_" + binary;
    LocalTime arrival = LocalTime.of(23, 59, 58, 7000);
    client.execute("CREATE TABLE " + table + " (id uuid, arrival time, departure time)");
    String options = binary ? "&prepareThreshold=-1" : "&binaryTransfer=false";
    try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl() + options);
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO " + table + " VALUES (?, ?, ?)");
        PreparedStatement select =
            connection.prepareStatement("SELECT * FROM " + table + " WHERE id = ANY (?)")) {
      insert.setObject(1, ID);
      insert.setObject(2, arrival);
      insert.setTime(3, Time.valueOf("01:02:03"));
      insert.executeUpdate();
      select.setArray(1, connection.createArrayOf("uuid", new UUID[] {ID, new UUID(0, 0)}));
      try (ResultSet rows = select.executeQuery()) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getObject(1)).isEqualTo(ID);
        assertThat(rows.getObject(2, LocalTime.class)).isEqualTo(arrival);
        assertThat(rows.getTime(3)).isEqualTo(Time.valueOf("01:02:03"));
        assertThat(rows.getMetaData().getColumnTypeName(1)).isEqualTo("uuid");
        assertThat(rows.getMetaData().getColumnType(2)).isEqualTo(Types.TIME);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "csv", "binary"})
  void copiesBothWays(String format) throws SQLException, IOException {
    String table = "copied_scans_" + format;
    client.execute("CREATE TABLE " + table + " (id uuid, arrival time)");
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    client
        .getCopyManager()
        .copyOut(
            "COPY (VALUES (UUID '%s', TIME '24:00'), (NULL, '00:00:00.25')) TO STDOUT (FORMAT %s)"
                .formatted(ID, format),
            data);
    copyIn(table, format, data.toByteArray());
    client.assertRows(
        "SELECT * FROM " + table + " ORDER BY id", ID + "|24:00:00", "null|00:00:00.25");
  }

  @Test
  void refusesInvalidBinaryValues() throws SQLException {
    client.execute("CREATE TABLE invalid_scans (id uuid, arrival time)");
    SqlClient.assertFailure(
        () -> copyIn("invalid_scans (id)", "binary", encodeRow(new byte[15])), "22P03");
    byte[] lateTime = ByteBuffer.allocate(Long.BYTES).putLong(86_400_000_001L).array();
    SqlClient.assertFailure(
        () -> copyIn("invalid_scans (arrival)", "binary", encodeRow(lateTime)), "22008");
  }

  @Test
  void neverCachesRandomUuids() {
    String query = "SELECT gen_random_uuid() FROM generate_series(1, 1)";
    assertThat(client.selectRows(query)).isNotEqualTo(client.selectRows(query));
  }

  private void copyIn(String target, String format, byte[] data) throws SQLException, IOException {
    client
        .getCopyManager()
        .copyIn(
            "COPY %s FROM STDIN (FORMAT %s)".formatted(target, format),
            new ByteArrayInputStream(data));
  }

  /** Returns a binary COPY stream of one row with one {@code value}. */
  private static byte[] encodeRow(byte[] value) {
    byte[] signature = {'P', 'G', 'C', 'O', 'P', 'Y', '\n', -1, '\r', '\n', 0};
    return ByteBuffer.allocate(signature.length + 16 + value.length)
        .put(signature)
        .putLong(0)
        .putShort((short) 1)
        .putInt(value.length)
        .put(value)
        .putShort((short) -1)
        .array();
  }
}
