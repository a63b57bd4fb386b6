package dev.trivet.loader;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConcatenatedInputTest extends LoadTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    client.execute("DROP TABLE IF EXISTS visits; CREATE TABLE visits (full_name text, city text)");
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 1000, 0",
    "1000, 0, 0",
    "0, 1000, 0",
    "1000, 10, 0",
    "1000, 1000, 20",
    "300000, 300000, 0"
  })
  void refusesParquetFileAfterAnother(int firstRowCount, int secondRowCount, int missingBytes)
      throws IOException, SQLException {
    String query = "SELECT i + %d AS city FROM range(%d) t(i)";
    String options = "COMPRESSION uncompressed";
    byte[] first =
        Files.readAllBytes(writeParquet("a", query.formatted(0, firstRowCount), options));
    Path second = writeParquet("b", query.formatted(1_000_000, secondRowCount), options);
    int startOffset = first.length - missingBytes;
    Path both = Files.write(directory.resolve("both.parquet"), Arrays.copyOf(first, startOffset));
    Files.write(both, Files.readAllBytes(second), APPEND);
    assertThat(failLoad("visits", both))
        .contains("another Parquet file starts at offset " + startOffset);
  }

  @Test
  void loadsParquetValuesThatHaveTheMagicNumber() throws SQLException {
    String query =
        "SELECT ['PAR1PAR1', 'PAR1', repeat('x', 21)][i % 3 + 1] AS city FROM range(300) t(i)";
    loadFiles("visits", writeParquet("magic", query, "COMPRESSION uncompressed"));
    client.assertRows("SELECT count(*) FROM visits", "300");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFF\"full_name\",\"city\"",
        "\uFEFFfull_name,city",
        "Full Name,CITY",
        "city,full_name",
        "\"full_name\", \"city\""
      })
  void refusesHeaderOfAnotherFile(String header) throws IOException {
    String text = "\uFEFF\"full_name\",\"city\"\r\nAnn,Oslo\r\n" + header + "\r\nBob,Rome\r\n";
    for (String encoding : new String[] {"UTF-8", "UTF-16LE"}) {
      Path file = Files.writeString(directory.resolve("both.csv"), text, Charset.forName(encoding));
      assertThat(failLoad("visits", file)).contains("line 3 repeats the header");
    }
  }

  @Test
  void refusesByteOrderMarkOfAnotherFileButLoadsAQuotedOne() throws IOException {
    Path file = writeFile("both.csv", "\uFEFFAnn,Oslo\n\uFEFFBob,\"Rome\"\n");
    assertThat(failLoad("--no-header", "visits", file))
        .contains("line 2 starts with a byte-order mark");
    loadFiles("visits", writeFile("data.csv", "full_name,city\n\"\uFEFFBob\",city\ncity,city\n"));
    client.assertRows("SELECT length(full_name), city FROM visits", "4|city", "4|city");
  }
}
