package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.disk.Disk;
import dev.trivet.storage.table.StoredLoad;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConcurrentRepairTest extends LoadFixture {
  private static final int LARGE_ROW_COUNT = 100_000;

  /** The large table's copy would outlast the test's timeout. */
  private static final long SLOW_BYTES_PER_SECOND = 10_000;

  @Test
  void longCopyDelaysNoOtherRepair() throws SQLException {
    cluster = InProcessCluster.start(directory, InProcessOptions.ofWorkers(6));
    disableRetention();
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      List<String> largeIds = createOneBucketTable(statement, 0, LARGE_ROW_COUNT);
      List<String> smallIds = createOneBucketTable(statement, 1, 10);
      for (int key = 1; !Collections.disjoint(largeIds, smallIds); key++) {
        statement.execute("DROP TABLE t" + key);
        smallIds = createOneBucketTable(statement, key + 1, 10);
      }
      waitForExactlyTwoCopies();

      Disk sourceDisk = cluster.getNode(largeIds.getFirst()).getDisks().getFirst();
      sourceDisk.getThrottle().setRate(SLOW_BYTES_PER_SECOND);
      replaceDisks(largeIds.getLast());
      String smallTargetId = smallIds.getLast();
      // The first repair may share a round with the long copy.
      for (int repairCount = 0; repairCount < 2; repairCount++) {
        replaceDisks(smallTargetId);
        InProcessCluster.waitUntil(
            "the small table has two copies", () -> hasSections(smallTargetId));
      }
      assertThat(hasSections(largeIds.getLast())).isFalse();

      sourceDisk.getThrottle().setRate(TokenBucket.UNLIMITED);
      waitForExactlyTwoCopies();
      cluster.waitUntilReady();
      cluster.killNode(largeIds.getFirst());
      try (ResultSet result = statement.executeQuery("SELECT count(DISTINCT token) FROM t0")) {
        assertThat(result.next()).isTrue();
        assertThat(result.getLong(1)).isEqualTo(LARGE_ROW_COUNT);
      }
    }
  }

  /** Returns the two workers that store the table {@code "t" + key}. */
  private List<String> createOneBucketTable(Statement statement, int key, int rowCount)
      throws SQLException {
    statement.execute("CREATE TABLE t%d (key int, token text) DISTRIBUTED BY (key)".formatted(key));
    statement.execute(
        "INSERT INTO t%d SELECT %d, md5(i::text) FROM generate_series(1, %d) g(i)"
            .formatted(key, key, rowCount));
    try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
      StoredLoad load = snapshot.getState().tables().get("t" + key).loads().getFirst();
      return snapshot
          .getState()
          .getReplicaMap(load)
          .getReplicas(load.buckets().stream().findFirst().orElseThrow());
    }
  }

  private void replaceDisks(String nodeId) {
    cluster.killNode(nodeId);
    eraseDisks(nodeId);
    cluster.startNode(nodeId);
  }

  private boolean hasSections(String nodeId) {
    return listStoredSections().stream().anyMatch(section -> section.startsWith(nodeId + " "));
  }
}
