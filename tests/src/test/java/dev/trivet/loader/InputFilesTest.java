package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load stores one version of all files below a directory, or fails. */
class InputFilesTest extends LoadTestBase {
  private static final String TABLE = "input_files";

  @BeforeEach
  void createTable() throws SQLException {
    client.execute(
        "DROP TABLE IF EXISTS input_files; CREATE TABLE input_files (id int, store_name text)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rename", "append", "truncate", "overwrite", "delete"})
  void refusesFileThatChangesDuringTheLoad(String change) throws IOException {
    Path file = writeFile("rows.csv", "id\n1\n2");
    assertThatThrownBy(
            () ->
                loadAfterAction(
                    LoadRequest.of(cluster.getUrl(), TABLE, List.of(file)),
                    () -> changeFile(file, change)))
        .hasMessageContaining("rows.csv: the file was modified, replaced or removed");
    client.assertRows("SELECT count(*) FROM input_files", "0");
  }

  /** Bug 3800. */
  @Test
  void namesTheTruncationOfAGzipHeader() {
    byte[] header = {0x1f, (byte) 0x8b, 8};
    assertThatThrownBy(
            () ->
                InputFiles.readFile(
                    Path.of("sales.csv.gz"),
                    () -> new GZIPInputStream(new ByteArrayInputStream(header))))
        .hasMessage("sales.csv.gz: cannot read the file: it is truncated");
  }

  @Test
  void refusesParquetFileThatIsReplacedDuringTheLoad() throws SQLException {
    Path file = writeParquet("rows", "SELECT 1 id", "");
    Path next = writeParquet("next", "SELECT 2 id", "");
    assertThatThrownBy(
            () ->
                loadAfterAction(
                    LoadRequest.of(cluster.getUrl(), TABLE, List.of(file)),
                    () -> Files.move(next, file, StandardCopyOption.REPLACE_EXISTING)))
        .hasMessageContaining("rows.parquet: the file was modified");
  }

  @Test
  void leavesNoMappingOfAParquetFile() throws IOException, SQLException {
    Path file = writeParquet("unmapped", "SELECT 1 id", "");
    loadAfterAction(
        LoadRequest.of(cluster.getUrl(), TABLE, List.of(file)),
        () ->
            assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
                .noneMatch(line -> line.contains("unmapped.parquet")));
  }

  @Test
  void refusesPartitionColumnThatTheTableLacks() throws IOException {
    writeRow("a", 1);
    Path north = writeRow("b/region=north", 2);
    Path south = writeRow("b/region=south", 3);
    assertThat(failLoad(TABLE, directory)).contains("partition column \"region\"");
    assertThat(failLoad("--create", "listed_new", directory))
        .contains("partition column \"region\"");
    assertThat(failLoad(TABLE, north, south)).contains("--skip-unknown-columns");
    assertThat(loadFiles(TABLE, north)).contains("\"region=north\" names no column");
    assertThat(loadFiles("--skip-unknown-columns", TABLE, directory)).contains("Loaded 3 rows");
  }

  @Test
  void decodesPartitionNamesAndValues() throws IOException {
    writeRow("store%20name=Troms%C3%B8", 1);
    writeRow("store_name=5%", 2);
    writeRow("_old_store_name=x", 5);
    writeRow("store_name=NA", 3);
    loadFiles("--null=NA", TABLE, directory);
    client.assertRows("SELECT * FROM input_files ORDER BY 1", "1|Tromsø", "2|5%", "3|null");
    assertThat(failLoad(TABLE, writeRow("store_name=Troms%F8", 4))).contains("not valid UTF-8");
  }

  @Test
  void refusesDanglingLinkInDirectory() throws IOException {
    writeRow("", 1);
    Files.createSymbolicLink(directory.resolve("link.csv"), directory.resolve("absent.csv"));
    assertThat(failLoad(TABLE, directory)).contains("link.csv: the symbolic link's target");
  }

  @Test
  void refusesSpecialFileInDirectory() throws IOException {
    writeRow("", 1);
    Files.createSymbolicLink(directory.resolve("device.csv"), Path.of("/dev/null"));
    assertThat(failLoad(TABLE, directory)).contains("device.csv: not a regular file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"empty.parquet", "empty.csv.gz"})
  void refusesEmptyBinaryFile(String name) throws IOException {
    assertThat(failLoad("--no-header", TABLE, writeFile(name, "")))
        .contains(name + ": the file has 0 bytes");
  }

  @Test
  void appliesNullTextToParquetStrings() throws SQLException {
    loadFiles("--null=NA", TABLE, writeParquet("texts", "SELECT 'NA' id, 'NA' store_name", ""));
    client.assertRows("SELECT * FROM input_files", "null|null");
  }

  @Test
  void loadsLargeFileWithNonAsciiDelimiterAndQuotedLineBreaks() throws IOException {
    String row = "1§\"" + "line\n".repeat(2000) + "\"\n";
    Path file = writeFile("large.csv", "id§store_name\n" + row.repeat(3500));
    assertThat(loadFiles("--delimiter=§", TABLE, file)).contains("Loaded 3,500 rows");
  }

  private Path writeRow(String subdirectory, int id) throws IOException {
    return Files.writeString(
        Files.createDirectories(directory.resolve(subdirectory)).resolve("part.csv"), "id\n" + id);
  }

  private Path changeFile(Path file, String change) throws IOException {
    FileTime time = Files.getLastModifiedTime(file);
    return switch (change) {
      case "rename" ->
          Files.move(writeFile("next.csv", "id\n3\n4"), file, StandardCopyOption.REPLACE_EXISTING);
      case "append" -> Files.writeString(file, "0\n", StandardOpenOption.APPEND);
      case "truncate" -> Files.writeString(file, "id\n");
      case "overwrite" ->
          Files.setLastModifiedTime(
              Files.writeString(file, "id\n3\n4"), FileTime.fromMillis(time.toMillis() + 1));
      default -> Files.move(file, directory.resolve("archived.csv"));
    };
  }
}
