package dev.trivet.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression.Constant;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CopyFormatTest {
  private static final CopyFormat CSV = CopyFormat.parse(Map.of("format", "csv"));
  private static final CopyFormat TEXT = CopyFormat.parse(Map.of());

  @Test
  void readsCsvSplitAtEveryByte() {
    assertRecordsAtEverySplit(
        CSV,
        "1,\"a\r\nb\",é€😀\r\n2,\"\",\r\n\"\\.\"\r\n3,\"x\"\"y\",z",
        "1: [1][a\r\nb][é€😀]",
        "3: [2][]NULL",
        "4: [\\.]",
        "5: [3][x\"y][z]");
  }

  @Test
  void readsTextSplitAtEveryByte() {
    assertRecordsAtEverySplit(
        TEXT,
        "1\ta\\nb\té€😀\r\n2\t\t\\N\r\n\\\\N\t\\101\\x42\\\t\r\n\\.\r\n",
        "1: [1][a\nb][é€😀]",
        "2: [2][]NULL",
        "3: [\\N][AB\t]");
  }

  @Test
  void skipsHeaderAndHonorsNullText() {
    CopyFormat format =
        CopyFormat.parse(Map.of("format", "csv", "header", "on", "null", "NA", "delimiter", ";"));
    assertRecordsAtEverySplit(format, "a;b;c\nNA;\"NA\";\n", "2: NULL[NA][]");
  }

  @Test
  void readsQuotedSectionsAnywhereInAField() {
    assertRecordsAtEverySplit(CSV, "ab\"c\"d,\"a\"b, \"x,\ny\" \n", "1: [abcd][ab][ x,\ny ]");
  }

  @Test
  void rejectsLineEndsThatDifferFromTheFirst() {
    for (CopyFormat format : List.of(CSV, TEXT)) {
      for (String text : List.of("a\nb\rc\n", "a\nb\r\n", "a\r\nb\n", "a\r\nb\rc", "a\rb\n")) {
        assertThatThrownBy(() -> readRecords(format, createStream(text)))
            .hasMessageMatching("line 2 has an .*, but the first line ends with .*");
      }
    }
  }

  @Test
  void rejectsMalformedInput() {
    assertThatThrownBy(() -> readRecords(CSV, createStream("1\n\"open\n2\n")))
        .hasMessageContaining("Unclosed quoted field")
        .hasMessageContaining("line 2");
    assertThatThrownBy(() -> readRecords(CSV, createStream("1\n\\.\n2\n")))
        .hasMessageContaining("line 3 follows the end-of-data marker");
    assertThatThrownBy(() -> readRecords(TEXT, createStream("x".repeat(17 << 20))))
        .hasMessageContaining("line 1 exceeds the limit of 16777216 bytes");
    assertThatThrownBy(() -> readRecords(CSV, createStream(",".repeat(2000))))
        .hasMessageContaining("limit of 1600 fields");
  }

  @Test
  void rejectsUnsupportedOptions() {
    assertThatThrownBy(() -> CopyFormat.parse(Map.of("format", "json")))
        .hasMessage("COPY format \"json\" is not supported");
    assertThatThrownBy(() -> CopyFormat.parse(Map.of("delimiter", "ab")))
        .hasMessageContaining("single one-byte character");
  }

  @Test
  void writtenRecordsReadBackUnchanged() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> parts =
        List.of(
            "\t", "\n", "\r", "\013", "\001", "\\", "\"", ",", ";", "\\.", "\\N", "NA", "é", "a",
            "1234567", " ");
    CopyFormat custom = CopyFormat.parse(Map.of("format", "csv", "null", "NA", "delimiter", ";"));
    List<TextFormat> columns =
        Collections.nCopies(2, new TextFormat(DataType.TEXT, ZoneOffset.UTC));
    for (int trial = 0; trial < 6000; trial++) {
      CopyFormat format = List.of(TEXT, CSV, custom).get(trial % 3);
      List<String> values =
          Stream.generate(
                  () ->
                      random
                          .ints(random.nextInt(6), 0, parts.size())
                          .mapToObj(parts::get)
                          .collect(Collectors.joining()))
              .limit(2)
              .toList();
      Vector[] vectors =
          values.stream()
              .map(value -> Constants.toVector(Constant.ofString(DataType.TEXT, value)))
              .toArray(Vector[]::new);
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      format
          .openWriter(List.of("a", "b"), columns, (line, length) -> output.write(line, 0, length))
          .writeRows(new Batch(1, vectors));
      assertThat(readRecords(format, new ByteArrayInputStream(output.toByteArray())))
          .containsExactly("1: [%s][%s]".formatted(values.getFirst(), values.getLast()));
    }
  }

  private static void assertRecordsAtEverySplit(
      CopyFormat format, String text, String... expected) {
    byte[] data = text.getBytes(UTF_8);
    for (int split = 0; split <= data.length; split++) {
      InputStream input =
          new SequenceInputStream(
              new ByteArrayInputStream(data, 0, split),
              new ByteArrayInputStream(data, split, data.length - split));
      assertThat(readRecords(format, input)).as("split at %d", split).containsExactly(expected);
    }
  }

  private static InputStream createStream(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }

  private static List<String> readRecords(CopyFormat format, InputStream input) {
    RecordReader reader = format.openReader(input);
    List<String> records = new ArrayList<>();
    for (TextRecord record; (record = reader.read()) != null; ) {
      records.add(formatRecord(record));
    }
    return records;
  }

  private static String formatRecord(TextRecord record) {
    return IntStream.range(0, record.getFieldCount())
        .mapToObj(field -> record.isNull(field) ? "NULL" : "[" + record.getText(field) + "]")
        .reduce(record.getLineNumber() + ": ", String::concat);
  }
}
