package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Values that have a second reading, which {@code trivet load} must not choose silently. */
class AmbiguousValueTest extends LoadTestBase {
  @TempDir Path inputDirectory;

  @Test
  void refusesAnAbbreviationOfSeveralZones() throws IOException, SQLException {
    client.execute("CREATE TABLE abbreviated (event_time timestamptz)");
    assertThat(failLoad("abbreviated", writeInput("event_time\n2024-01-31 10:00:00 IST \n")))
        .contains("line 2", "IST is ambiguous");
    assertThat(failLoad("abbreviated", writeInput("event_time\nWed Jan 31 10:00:00 CST 2024\n")))
        .contains("line 2", "CST is ambiguous");
    loadFiles("abbreviated", writeInput("event_time\n2024-01-31 10:00:00 CET\n"));
    client.assertRows("SELECT event_time::text FROM abbreviated", "2024-01-31 09:00:00+00");
  }

  @Test
  void refusesToCreateANumericColumnThatMergesVersions() throws IOException, SQLException {
    Path first = writeInput("host,version\na,3.1\nb,3.9\n");
    Path second = writeInput("host,version\nc,3.10\n");
    assertThat(failLoad("--create", "merged_versions", first, second))
        .contains("\"version\"", "both 3.1 and 3.10");
    loadFiles("--create", "--decimal-separator", ".", "merged_versions", first, second);
    client.assertRows("SELECT sum(version) FROM merged_versions", "10.10");
  }

  @Test
  void refusesARepeatedHeaderOfOneColumn() throws IOException, SQLException {
    client.execute("CREATE TABLE concatenated_codes (sku text)");
    Path file = writeInput("sku\nA1\nsku\nB2\n");
    assertThat(failLoad("concatenated_codes", file)).contains("line 3 repeats the header");
    loadFiles("--header-line", "1", "concatenated_codes", file);
    client.assertRows("SELECT count(*) FROM concatenated_codes", "3");
  }

  @Test
  void refusesADirectoryWhoseLogMaySupersedeFiles() throws IOException, SQLException {
    client.execute("CREATE TABLE delta_rows (id int)");
    writeInput("id\n1\n");
    Files.createDirectory(inputDirectory.resolve("_delta_log"));
    assertThat(failLoad("delta_rows", inputDirectory)).contains("_delta_log", "superseded");
  }

  private Path writeInput(String text) throws IOException {
    return Files.writeString(Files.createTempFile(inputDirectory, "input", ".csv"), text);
  }
}
