package dev.trivet.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.differential.PostgresServer;
import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.CopyFormat;
import dev.trivet.copy.RecordReader;
import dev.trivet.copy.TextRecord;
import dev.trivet.pgwire.SqlClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares the rows that COPY reads from random text with those that PostgreSQL reads. */
@Tag("external")
class CopyDifferentialTest {
  private static final int INPUT_COUNT = Integer.getInteger("copy.inputCount", 20_000);
  private static final List<String> ERROR = List.of("error");
  private static final List<String> TOKENS =
      List.of(
          "a", "é", " ", "N", "x", "4", "1", "n", ".", ",", "\"", "\"", "\"\"", "'", "\\", "\\N",
          "\\.", "\n", "\r", "\r\n");
  private static final List<String> LINE_ENDS = List.of("\n", "\r\n", "\r");
  private static final List<Map<String, String>> OPTIONS =
      List.of(
          Map.of("format", "csv"),
          Map.of("format", "csv", "header", "on", "null", "N"),
          Map.of("format", "csv", "quote", "'", "null", "\\N"),
          Map.of("delimiter", ","),
          Map.of("delimiter", ",", "header", "on", "null", ""));

  @Test
  void readsTheRowsThatPostgresReads() throws IOException, SQLException {
    Random random = new Random(1);
    int acceptedCount = 0;
    try (PostgresServer server = PostgresServer.start();
        SqlClient postgres = new SqlClient(server.connect())) {
      postgres.execute("CREATE TEMPORARY TABLE pairs (a text, b text)");
      for (int index = 0; index < INPUT_COUNT; index++) {
        Map<String, String> options = OPTIONS.get(random.nextInt(OPTIONS.size()));
        String text = generateInput(random);
        List<String> expected = readWithPostgres(postgres, options, text);
        List<String> actual;
        try {
          actual = readWithTrivet(options, text);
        } catch (TrivetException error) {
          if (error.getMessage().contains("follows the end-of-data marker")) {
            assertThat(text).containsPattern("(?s)\\\\\\.[\r\n].");
            continue;
          }
          // PostgreSQL takes all input after a header's unclosed quote for the header.
          boolean isUnclosedHeader =
              options.containsKey("header") && error.getMessage().matches("line 1 .*Unclosed.*");
          actual = isUnclosedHeader && expected.isEmpty() ? expected : ERROR;
        }
        assertThat(actual)
            .as("%s %s", options, text.replace("\r", "<CR>").replace("\n", "<LF>"))
            .containsExactlyInAnyOrderElementsOf(expected);
        acceptedCount += expected.equals(ERROR) ? 0 : 1;
      }
    }
    assertThat(acceptedCount).isGreaterThan(INPUT_COUNT / 10);
  }

  private static String generateInput(Random random) {
    String lineEnd = LINE_ENDS.get(random.nextInt(LINE_ENDS.size()));
    StringBuilder text = new StringBuilder();
    for (int field = 0, fieldCount = 2 * random.nextInt(1, 4); field < fieldCount; field++) {
      text.append(field == 0 ? "" : field % 2 == 0 ? lineEnd : ",");
      random.ints(random.nextInt(4), 0, TOKENS.size()).mapToObj(TOKENS::get).forEach(text::append);
    }
    return text + List.of("", lineEnd, lineEnd + "\\." + lineEnd).get(random.nextInt(3));
  }

  private static List<String> readWithPostgres(
      SqlClient postgres, Map<String, String> options, String text) throws IOException {
    String optionList =
        options.entrySet().stream()
            .map(option -> option.getKey() + " $$" + option.getValue() + "$$")
            .collect(Collectors.joining(", "));
    try {
      postgres
          .getCopyManager()
          .copyIn("COPY pairs FROM STDIN (" + optionList + ")", new StringReader(text));
    } catch (SQLException error) {
      assertThat(error.getSQLState()).isIn("22P04", "22021");
      return ERROR;
    }
    return postgres.selectRows("DELETE FROM pairs RETURNING *");
  }

  private static List<String> readWithTrivet(Map<String, String> options, String text) {
    RecordReader reader =
        CopyFormat.parse(options).openReader(new ByteArrayInputStream(text.getBytes(UTF_8)));
    List<String> rows = new ArrayList<>();
    for (TextRecord record; (record = reader.read()) != null; ) {
      // The conversion to a table's columns, which follows, refuses these records.
      if (record.getFieldCount() != 2
          || record.getTexts().toString().matches("(?s).*[\0\uFFFD].*")) {
        return ERROR;
      }
      rows.add(formatField(record, 0) + "|" + formatField(record, 1));
    }
    return rows;
  }

  private static String formatField(TextRecord record, int field) {
    return record.isNull(field) ? "null" : record.getText(field);
  }
}
