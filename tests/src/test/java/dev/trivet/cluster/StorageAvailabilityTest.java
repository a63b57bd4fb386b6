package dev.trivet.cluster;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.columnar.SqlState;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One impaired worker stops no statement, and the error of several names its real cause. */
@WithoutRetention
class StorageAvailabilityTest extends LoadFixture {
  private static final String SUM_QUERY = "SELECT sum(id) FROM t";
  private static final String SPARE_QUERY =
      "SELECT node_id FROM system.nodes WHERE membership = 'spare'";

  @Test
  void workerStartsWithoutADiskWhoseOwnerFileIsDamaged() throws IOException {
    startClusterWithTable(InProcessOptions.ofWorkers(2).withDiskCounts(2, 2));
    commitLoad(0);
    cluster.killNode("worker-1");
    flipBytes("worker-1", ".*/disk-0/node.toml", 3);
    restartNode("worker-1");
    cluster.killNode("worker-0");
    assertLoads(0);
  }

  @Test
  void loadGoesToSubstitutesOfAWorkerWhoseDiskHasStalled() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    Disk disk = cluster.getNode("worker-0").getDisks().getFirst();
    disk.setFault(DiskFault.STALLED);
    try {
      commitLoad(0);
    } finally {
      disk.setFault(DiskFault.NONE);
    }
    cluster.waitUntilReady();
    assertLoads(0);
  }

  @Test
  void emptyReplicaWithStoppedPartnerIsReportedAsUnavailable() throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    Membership membership = cluster.getCoordinator(COORDINATOR).getMembership();
    cluster.getWorkerIds().forEach(cluster::killNode);
    InProcessCluster.waitUntil("no worker is up", () -> membership.getUpWorkers().isEmpty());
    eraseDisks("worker-1");
    cluster.startNode("worker-1");
    InProcessCluster.waitUntil("worker-1 is up", () -> membership.isUp("worker-1"));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.assertError(SUM_QUERY, "58000", "\"t\"", "worker-0", "worker-1");
    }
  }

  @Test
  void snapshotWhoseLeaseHasExpiredIsReportedAsTooOld() throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    CatalogSnapshot expired = openSnapshot(COORDINATOR);
    expired.close();
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("DROP TABLE t");
    }
    waitForExactlyTwoCopies();
    assertFails(SqlState.SNAPSHOT_TOO_OLD, "snapshot too old", () -> assertLoads(expired, 0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; INSERT INTO t SELECT 0 FROM generate_series(1, 1000)",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t"
      })
  void retiredWorkersAreSpareOnlyAfterTheTransactionsThatUseThem(String sql) throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(4));
    commitLoad(0);

    try (SqlClient client = new SqlClient(cluster.connect());
        SqlClient operator = new SqlClient(cluster.connect())) {
      client.execute(sql);
      operator.execute("UPDATE t SET id = 999 - id");
      operator.execute("CALL trivet.retire_workers('worker-2', 'worker-3')");
      InProcessCluster.waitUntil(
          "the catalog does not use worker-2",
          () ->
              !cluster
                  .getCoordinator(COORDINATOR)
                  .getCatalog()
                  .getLocalState()
                  .usesWorker("worker-2"));
      operator.assertRows(SPARE_QUERY);

      client.execute("COMMIT");
      InProcessCluster.waitUntil(
          "both workers are spare", () -> operator.selectRows(SPARE_QUERY).size() == 2);
      List.of("worker-2", "worker-3").forEach(cluster::killNode);
      client.assertRows(SUM_QUERY, "499500");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatableReadOutlivesAllWorkersOfItsSnapshot(boolean isTruncated) throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    List<String> oldIds = List.copyOf(cluster.getWorkerIds());
    ResizeClient operator = new ResizeClient(cluster.getUrl());
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t");
      operator.addWorkers(List.of(cluster.addWorker(1), cluster.addWorker(1)));
      operator.retireWorkers(oldIds);
      InProcessCluster.waitUntil("the old workers are spare", operator::isBalanced);
      oldIds.forEach(cluster::killNode);
      if (isTruncated) {
        operator.runStatement("TRUNCATE t", List.of());
      }

      client.execute("INSERT INTO t TABLE t; COMMIT");
      client.assertRows(SUM_QUERY, isTruncated ? "499500" : "999000");
    }
  }
}
