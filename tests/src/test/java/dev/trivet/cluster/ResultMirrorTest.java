package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.faults.NodeFiles;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.worker.FragmentService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The workers' copy of a large result. */
class ResultMirrorTest extends ClusterFixture {
  private static final String QUERY = "SELECT id, md5(id::TEXT), repeat(md5(id::TEXT), %d) FROM %s";

  @BeforeEach
  void startWorkers() {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(2));
  }

  /** The cases copy the workers' blocks, merge them, and have blocks larger than a chunk. */
  @ParameterizedTest
  @CsvSource({"150000, 1, numbers", "150000, 1, numbers ORDER BY id", "40, 10000, numbers"})
  void resultSurvivesTheLossOfItsSpoolFiles(int rowCount, int repeatCount, String source)
      throws SQLException, IOException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TABLE numbers AS SELECT id FROM generate_series(1, %d) id".formatted(rowCount));
      ResultSet rows = openCursor(statement, QUERY.formatted(repeatCount, source));
      List<Path> files =
          new NodeFiles(cluster.getConfig("coordinator-0").dataDirectories())
              .listFiles("temporary");
      assertThat(files).isNotEmpty();
      for (Path file : files) {
        Files.write(file, new byte[0]);
      }
      assertAllRows(rows, rowCount, repeatCount);
      waitUntilMirrorIsDeleted();
    }
  }

  @Test
  void resultSurvivesTheFailureOfItsDisk() throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      ResultSet rows = openCursor(statement, QUERY.formatted(1, "generate_series(1, 150000) id"));
      cluster.getNode("coordinator-0").getDisks().getFirst().setFault(DiskFault.FAILED);
      assertAllRows(rows, 150_000, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workerWithoutSpaceOnlyDiscardsTheMirror(boolean failsWrites) throws SQLException {
    Disk disk = cluster.getNode("worker-1").getDisks().getFirst();
    if (failsWrites) {
      disk.setFault(DiskFault.FULL);
    } else {
      disk.setMaxFreeBytes(100_000);
    }
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      ResultSet rows = openCursor(statement, QUERY.formatted(1, "generate_series(1, 150000) id"));
      waitUntilMirrorIsDeleted();
      assertAllRows(rows, 150_000, 1);
    }
  }

  /** Bug 3662. Each result alone is below the limit. */
  @Test
  void mirrorsOfIdleCursorsTakeAtMostATwentiethOfADisk() throws SQLException {
    long capacityBytes = 200 << 20;
    for (String nodeId : cluster.getWorkerIds()) {
      cluster.getNode(nodeId).getDisks().getFirst().setCapacityBytes(capacityBytes);
    }
    try (Connection connection = cluster.connect()) {
      String query = QUERY.formatted(1, "generate_series(1, 150000) id");
      ResultSet rows = openCursor(connection.createStatement(), query);
      for (int index = 0; index < 7; index++) {
        rows = openCursor(connection.createStatement(), query);
      }
      for (String nodeId : cluster.getWorkerIds()) {
        FragmentService fragments = cluster.getWorker(nodeId).getFragments();
        InProcessCluster.waitUntil(
            nodeId + " holds mirrors of at most 5% of capacityBytes",
            () -> fragments.getTemporaryBytes() <= capacityBytes / 20);
      }
      assertAllRows(rows, 150_000, 1);
    }
  }

  private static ResultSet openCursor(Statement statement, String query) throws SQLException {
    statement.getConnection().setAutoCommit(false);
    statement.setFetchSize(1);
    ResultSet rows = statement.executeQuery(query);
    rows.setFetchSize(10_000);
    return rows;
  }

  private static void assertAllRows(ResultSet rows, int rowCount, int repeatCount)
      throws SQLException {
    BitSet ids = new BitSet();
    while (rows.next()) {
      assertThat(ids.get(rows.getInt(1))).isFalse();
      ids.set(rows.getInt(1));
      assertThat(rows.getString(3)).isEqualTo(rows.getString(2).repeat(repeatCount));
    }
    assertThat(ids.cardinality()).isEqualTo(rowCount);
  }

  private void waitUntilMirrorIsDeleted() {
    for (String nodeId : cluster.getWorkerIds()) {
      FragmentService fragments = cluster.getWorker(nodeId).getFragments();
      InProcessCluster.waitUntil(
          nodeId + " holds no mirror",
          () -> fragments.getQueryCount() == 0 && fragments.getTemporaryBytes() == 0);
    }
  }
}
