package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Input that parses, but is superseded, incomplete, a copy, or of another format. */
class ForeignInputTest extends LoadTestBase {
  private static final String TABLE = "foreign_input";

  @BeforeEach
  void createTable() throws SQLException {
    client.execute("DROP TABLE IF EXISTS foreign_input; CREATE TABLE foreign_input (id text)");
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json, Delta Lake",
    ".hoodie/hoodie.properties, Hudi",
    "metadata/v2.metadata.json, Iceberg",
    "metadata/00001-5f1c2b7e-8a34-4d06-9c51-0e7b3a6d2f48.gz.metadata.json, Iceberg",
    "manifest/manifest-list-5f1c2b7e-0, Paimon",
    "_spark_metadata/0, Spark"
  })
  void refusesEveryPathIntoATable(String logFile, String formatName) throws IOException {
    writeRow("table/" + logFile, 0);
    Path file = writeRow("table/data/a/rows.csv", 1);
    Path links = Files.createDirectory(directory.resolve("links"));
    Files.createSymbolicLink(links.resolve("link"), directory.resolve("table/data/a"));
    for (String path : new String[] {"table", "table/data/a", "table/data/a/rows.csv", "links"}) {
      assertThat(failLoad(TABLE, directory.resolve(path)))
          .contains(formatName, "--ignore-table-log");
    }
    loadFiles("--ignore-table-log", TABLE, file);
    assertIds("1");
  }

  @Test
  void loadsDirectoryBesideOtherMetadata() throws IOException {
    writeRow("metadata/sales.metadata.json", 0);
    writeRow("data/rows.csv", 1);
    loadFiles(TABLE, directory.resolve("data"));
    assertIds("1");
  }

  @Test
  void replacesRowsWithNoneOnlyOnRequest() throws IOException, SQLException {
    loadFiles(TABLE, writeRow("rows.csv", 1));
    Path headerOnly = writeFile("header.csv", "id\n\n");
    assertThat(failLoad("--replace", "--label=empty", TABLE, headerOnly)).contains("--allow-empty");
    assertThat(failLoad("--replace", "--no-header", TABLE, writeFile("empty.csv", "")))
        .contains("--allow-empty");
    assertThat(failLoad("--replace", TABLE, writeParquet("empty", "SELECT 1 id LIMIT 0", "")))
        .contains("--allow-empty");
    assertIds("1");
    loadFiles("--replace", "--label=empty", TABLE, headerOnly, writeRow("rows.csv", 2));
    assertIds("2");
    loadFiles("--replace", "--allow-empty", TABLE, headerOnly);
    assertIds();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a.csv~",
        "#a.csv#",
        "a.BAK",
        "a.bak.csv",
        "b.csv.tmp",
        "b.csv.crdownload",
        "b.tmp/b.csv"
      })
  void skipsBackupOrTemporaryFileUnlessItIsAnArgument(String name) throws IOException {
    writeRow("a.csv", 1);
    writeRow("000000_0", 2);
    writeRow("000000_0_copy_1", 3);
    Path extra = writeRow(name, 4);
    assertThat(loadFiles(TABLE, directory)).contains(name + ": skipped");
    assertIds("1", "2", "3");
    loadFiles(TABLE, extra);
    assertIds("1", "2", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv.6EdFa1c2", "a (1).csv", "a - Copy.csv", "a copy 2.csv"})
  void refusesPossibleCopyUnlessItIsAnArgument(String name) throws IOException {
    Path copy = writeRow(name, 1);
    loadFiles(TABLE, directory);
    Path original = writeRow("a.csv", 2);
    assertThat(failLoad(TABLE, directory)).contains(name + " may be a copy of a.csv");
    loadFiles(TABLE, original, copy);
    assertIds("1", "1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void reportsLastLineWithoutTerminator(String encoding) throws IOException {
    Path file = directory.resolve("rows.csv");
    for (String ending : new String[] {"\n", "\r\n", "\r", "\n "}) {
      Files.writeString(file, "\uFEFFid\n1\n123" + ending, Charset.forName(encoding));
      assertThat(loadFiles(TABLE, file)).doesNotContain("truncated");
    }
    Files.writeString(file, "\uFEFFid\n1\n12", Charset.forName(encoding));
    assertThat(loadFiles(TABLE, file)).containsOnlyOnce("rows.csv: line 3 has no line terminator");
  }

  @Test
  void reportsTruncationOfASplitFileOnce() throws IOException {
    Path file = writeFile("rows.csv", "id\n" + ("x".repeat(9999) + "\n").repeat(3500) + "x");
    assertThat(loadFiles(TABLE, file)).containsOnlyOnce("truncated").contains("line 3502");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          {"id":1,"name":"a"}~{"id":2,"name":"b"} => JSON
          {"id": 1, "n": 2}~{"id": 2, "n": 3}     => JSON
          [~  {~    "id": 1~  }~]                 => JSON
          ["id","n"]~[1,2]                        => JSON
          <?xml version="1.0"?>~<rows/>           => XML
          <!DOCTYPE html>~<p>Not found</p>        => HTML
          """)
  void refusesTextOfAnotherFormat(String lines, String formatName) throws IOException {
    String text = lines.replace('~', '\n');
    Path file = writeFile("rows.csv", text);
    assertThat(failLoad("--create", "foreign_new", file)).contains("rows.csv", formatName);
    Path compressed = directory.resolve("rows.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      output.write(text.getBytes(UTF_16));
    }
    assertThat(failLoad("--no-header", TABLE, compressed)).contains(formatName, "--delimiter");
  }

  @Test
  void loadsJsonAsTextWithAnExplicitDelimiter() throws IOException {
    loadFiles("--no-header", "--delimiter=\t", TABLE, writeFile("a.jsonl", "{\"a\":1,\"b\":2}\n"));
    assertIds("{\"a\":1,\"b\":2}");
  }

  private void assertIds(String... expected) {
    client.assertRows("SELECT id FROM foreign_input ORDER BY 1", expected);
  }

  private Path writeRow(String name, int id) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return writeFile(name, "id\n" + id + "\n");
  }
}
