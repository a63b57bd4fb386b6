package dev.trivet.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.TrivetException;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Compares the reader with the general one, which uses FastCSV. */
class Utf8CsvReaderTest {
  private static final List<String> FIELDS =
      List.of(
          "",
          "NA",
          "\"NA\"",
          "a",
          "1234567",
          "12345678",
          "123456789",
          "5\" nail",
          "a\"\"",
          " \"a\"",
          "é😀\u000b\t-",
          "\"\"",
          "\"\"\"\"",
          "\"\n\"",
          "\",\"\"\r\n\"",
          "\"1234567\"\"12345678\"");

  @Test
  void agreesOnRandomCharacters() {
    Random random = new Random(1);
    List<String> tokens =
        List.of(",", ",", "\n", "\r\n", "\r", "\"", "\"", "NA", "é", "1234567", " ");
    for (int trial = 0; trial < 20_000; trial++) {
      StringBuilder text = new StringBuilder();
      for (int count = random.nextInt(12); count > 0; count--) {
        text.append(tokens.get(random.nextInt(tokens.size())));
      }
      assertSameRecords(text.toString(), trial % 2 == 0 ? "" : "NA");
    }
  }

  @Test
  void agreesWithTheEndOfTheBufferAtEveryByteOfEveryField() {
    String rows = String.join(",", FIELDS) + "\r\n" + String.join("\n", FIELDS) + "\n";
    for (int offset = 0; offset <= rows.getBytes(UTF_8).length; offset++) {
      assertSameRecords("x".repeat((64 << 10) - offset - 1) + "\n" + rows + rows, "NA");
    }
  }

  @Test
  void agreesAtTheLimitsOfARecord() {
    for (String row :
        List.of(
            ",".repeat(1599),
            ",".repeat(1600),
            "x".repeat(70_000),
            "\"" + "\n".repeat(70_000) + "\"")) {
      assertSameRecords("a\n" + row + "\nb\n\"c\"d\n", "");
    }
  }

  private static void assertSameRecords(String text, String nullText) {
    CopyFormat format = new CopyFormat(CopyFormat.Kind.CSV, ',', '"', nullText, false, UTF_8);
    byte[] bytes = text.getBytes(UTF_8);
    Utf8CsvReader actual = new Utf8CsvReader(new ByteArrayInputStream(bytes), format, 7, false);
    CsvRecordReader expected =
        new CsvRecordReader(new ByteArrayInputStream(bytes), format, 7, false);
    assertThat(describeRecords(actual, actual::endsWithLineTerminator))
        .as(text)
        .isEqualTo(
            describeRecords(expected, () -> text.isEmpty() || expected.endsWithLineTerminator()));
  }

  private static List<Object> describeRecords(RecordReader reader, BooleanSupplier isTerminated) {
    List<Object> facts = new ArrayList<>();
    try {
      for (TextRecord record; (record = reader.read()) != null; ) {
        facts.add(
            List.of(
                record.getLineNumber(),
                record.getTexts(),
                record.hasQuotedField(),
                record.isBlank()));
        for (int field = 0; field < record.getFieldCount(); field++) {
          facts.add(record.isNull(field));
        }
      }
      facts.add(isTerminated.getAsBoolean());
    } catch (TrivetException error) {
      facts.add(error.getMessage());
    }
    return facts;
  }
}
