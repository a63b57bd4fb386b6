package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Futures;
import dev.trivet.storage.file.SectionDirectory;
import dev.trivet.storage.table.StorageMessages.ListInventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Opens the data files of releases that stored no backup of their indexes. */
class FileUpgradeTest extends ClusterFixture {
  /** The trailer and several records of the directory. */
  private static final int TRUNCATED_BYTES = 60;

  /** Each branch reads only the bucket of its key. */
  private static final String KEY_LOOKUPS =
      IntStream.rangeClosed(1, 24)
          .mapToObj("SELECT * FROM typed WHERE id = %d"::formatted)
          .collect(Collectors.joining(" UNION ALL "));

  @Test
  void format2LoadSurvivesTheTruncationOfBothReplicas() throws IOException, SQLException {
    List<Path> oldFiles = startStoredCluster("format-4");
    List<String> expectedRows = readRows();
    InProcessCluster.waitUntil(
        "all format 2 files are deleted", () -> oldFiles.stream().noneMatch(Files::exists));

    cluster.getWorkerIds().forEach(cluster::killNode);
    truncateFiles(TRUNCATED_BYTES);
    cluster.getWorkerIds().forEach(cluster::startNode);
    cluster.waitUntilReady();
    assertThat(readRows()).hasSize(4200).isEqualTo(expectedRows);
  }

  @Test
  void format2LoadSurvivesTheLossOfBothDirectoriesBeforeItsRewrite() throws Exception {
    startStoredCluster("format-4");
    List<String> expectedRows = readRows();
    List<String> expectedMatches = readRows(KEY_LOOKUPS);
    for (String nodeId : cluster.getNodeIds()) {
      cluster.killNode(nodeId);
    }
    for (String nodeId : cluster.getNodeIds()) {
      eraseDisks(nodeId);
      copyDirectory(
          Path.of("src/test/stored-clusters/format-4", nodeId), directory.resolve(nodeId));
    }
    truncateFiles(SectionDirectory.TRAILER_BYTES + 2);
    for (String nodeId : cluster.getWorkerIds()) {
      cluster.getConfig(nodeId).dataDirectories().forEach(DiskFormatter::formatDirectory);
    }

    cluster.getNodeIds().forEach(cluster::startNode);
    cluster.waitUntilReady();

    assertThat(readRows()).hasSize(4200).isEqualTo(expectedRows);
    assertThat(readRows(KEY_LOOKUPS)).hasSize(24).isEqualTo(expectedMatches);
  }

  @Test
  void format1LoadsAreSortedAlthoughTheirFilesAreUpgraded() throws IOException {
    startStoredCluster("format-2-views");
    InProcessCluster.waitUntil(
        "no load is from format 1", () -> streamLoads().noneMatch(LoadInventory::isFromFormat1));
    assertThat(streamLoads()).isNotEmpty();
  }

  private void truncateFiles(int byteCount) throws IOException {
    for (Path file : listDataFiles()) {
      byte[] bytes = Files.readAllBytes(file);
      // The trailer is in the last part, and only a full stripe has a successor.
      if (bytes.length % (16 << 10) != 0) {
        Files.write(file, Arrays.copyOf(bytes, Math.max(0, bytes.length - byteCount)));
      }
    }
  }

  /** Returns the data files from before the start. */
  private List<Path> startStoredCluster(String name) throws IOException {
    copyDirectory(Path.of("src/test/stored-clusters", name), directory);
    List<Path> files = listDataFiles();
    assertThat(files).isNotEmpty();
    startCluster(InProcessOptions.ofWorkers(2).withDiskCounts(2, 1));
    return files;
  }

  private Stream<LoadInventory> streamLoads() {
    var transport = cluster.getNode("coordinator-0").getTransport();
    return cluster.getWorkerIds().stream()
        .flatMap(id -> Futures.await(transport.call(id, new ListInventory())).loads().stream());
  }

  private List<Path> listDataFiles() throws IOException {
    List<Path> files = new ArrayList<>(listFiles("worker-0", ".*\\.data"));
    files.addAll(listFiles("worker-1", ".*\\.data"));
    return files;
  }

  private List<String> readRows() throws SQLException {
    return readRows("TABLE encoded");
  }

  private List<String> readRows(String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      while (result.next()) {
        StringBuilder row = new StringBuilder();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.append(result.getString(column)).append('|');
        }
        rows.add(row.toString());
      }
    }
    return rows.stream().sorted().toList();
  }
}
