package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.copy.TextRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CsvRangeTest {
  private static final CsvHeader HEADER = new CsvHeader(',', 1, 2, true, false, List.of());

  @TempDir Path directory;

  @Test
  void keepsRecordsAndLineNumbersAtEverySplitSize() throws IOException {
    String text =
        "\uFEFF\"a\ntitle\"\r\nid,note\r\n1,\"x\r\n\"\"y\"\"\n\"\r\n2,5\" nail\n\n3,€😀\r4,";
    Path file = Files.writeString(directory.resolve("rows.csv"), text);
    List<String> expected = readRecords(file, List.of(CsvRange.ofFile(file)));
    assertThat(expected).hasSize(7).endsWith("10 [4, ]");
    assertThat(CsvRange.splitFile(file, HEADER, 1))
        .extracting(CsvRange::precedingLineCount)
        .containsExactly(0L, 3L, 6L, 7L, 8L);
    for (int minimumBytes = 1; minimumBytes <= Files.size(file); minimumBytes++) {
      assertThat(readRecords(file, CsvRange.splitFile(file, HEADER, minimumBytes)))
          .isEqualTo(expected);
    }
  }

  @Test
  void agreesWithTheParserOnRandomQuoting() throws IOException {
    List<String> fields =
        List.of("", "a", "a\"", "a\"\"b", "\"\"", "\"\"\"\"", "\"\n\"", "\",\"\"\r\n\"", "\"\r\"");
    List<String> separators = List.of(",", ",", "\n", "\r\n", "\r");
    Random random = new Random(1);
    StringBuilder text = new StringBuilder();
    while (text.length() < 600_000) {
      text.append(fields.get(random.nextInt(fields.size())));
      text.append(separators.get(random.nextInt(separators.size())));
    }
    Path file = Files.writeString(directory.resolve("random.csv"), text);
    assertThat(readRecords(file, CsvRange.splitFile(file, HEADER, 1000)))
        .isEqualTo(readRecords(file, List.of(CsvRange.ofFile(file))));
  }

  private static List<String> readRecords(Path file, List<CsvRange> ranges) throws IOException {
    List<String> records = new ArrayList<>();
    for (CsvRange range : ranges) {
      try (CsvSource source = new CsvSource(file, range, ',', false, FileOptions.DEFAULT)) {
        for (TextRecord record; (record = source.read()) != null; ) {
          records.add(record.getLineNumber() + " " + record.getTexts());
        }
      }
    }
    return records;
  }
}
