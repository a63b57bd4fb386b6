package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.write.WriteSummary;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The loads of open snapshots and running statements stay readable while workers change. */
@WithoutRetention
class PinnedLoadsTest extends LoadFixture {
  private static final String SUM_QUERY = "SELECT sum(id) FROM t";
  private static final String BEGIN_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t";

  @Test
  void statementKeepsTheCopiesOfAReversedMove() throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(4));
    commitLoad(0);
    try (Transaction transaction = getTransactions().begin(true)) {
      transaction.openSnapshot().close();
      StoredLoad original = getOnlyLoad();
      cluster.killNode("worker-0");
      InProcessCluster.waitUntil(
          "worker-0 has substitutes",
          () ->
              getState().replicaMaps().values().stream()
                  .noneMatch(map -> map.nodeIds().contains("worker-0")));
      try (CatalogSnapshot statement = transaction.openSnapshot()) {
        restartNode("worker-0");
        InProcessCluster.waitUntil("the load is back", () -> getOnlyLoad().equals(original));
        // The second collection proves that the first has ended.
        waitForGarbageCollection();
        waitForGarbageCollection();
        cluster.killNode("worker-1");

        assertLoads(statement, 0);
      }
    }
  }

  @Test
  void runningQueryOutlivesAllWorkersOfItsSnapshot() throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    List<String> oldIds = List.copyOf(cluster.getWorkerIds());
    CompletableFuture<Void> queryStart = new CompletableFuture<>();
    CompletableFuture<Void> testEnd = new CompletableFuture<>();
    for (String nodeId : oldIds) {
      cluster
          .getNode(nodeId)
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof RunFragment) {
                  queryStart.complete(null);
                  Futures.await(testEnd);
                }
              });
    }
    ResizeClient operator = new ResizeClient(cluster.getUrl());
    try (SqlClient client = new SqlClient(cluster.connect())) {
      CompletableFuture<List<String>> rows =
          Futures.supplyAsync(() -> client.selectRows(SUM_QUERY));
      Futures.await(queryStart);
      operator.addWorkers(List.of(cluster.addWorker(1), cluster.addWorker(1)));
      operator.retireWorkers(oldIds);
      InProcessCluster.waitUntil(
          "the load has moved", () -> oldIds.stream().noneMatch(getState()::usesWorker));
      oldIds.forEach(cluster::killNode);

      assertThat(Futures.await(rows)).containsExactly("499500");
    } finally {
      testEnd.complete(null);
    }
  }

  @Test
  void runningLoadTakesAnAddedWorkerAsASubstitute() throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      WriteSummary summary = writeRows(COORDINATOR, load, 0);
      new ResizeClient(cluster.getUrl()).addWorkers(List.of(cluster.addWorker(1)));
      cluster.killNode("worker-0");
      load.finish(summary);
      transaction.commit();
    }
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.assertRows(SUM_QUERY, "499500");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void truncatedLoadOfASnapshotGetsSubstitutes(boolean isRetired) throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(4));
    commitLoad(0);
    long loadId = getOnlyLoad().loadId();
    ResizeClient operator = new ResizeClient(cluster.getUrl());
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute(BEGIN_SNAPSHOT);
      operator.runStatement("TRUNCATE t", List.of());
      cluster.killNode("worker-0");
      if (isRetired) {
        operator.retireWorkers(List.of("worker-0"));
      }
      InProcessCluster.waitUntil(
          "worker-0 has substitutes",
          () ->
              getTransactions()
                  .getLastReplicaMaps()
                  .findMap(loadId)
                  .filter(map -> !map.nodeIds().contains("worker-0"))
                  .isPresent());
      cluster.killNode("worker-1");

      client.assertRows(SUM_QUERY, "499500");
      client.execute("COMMIT");
    }
    InProcessCluster.waitUntil("all copies are deleted", () -> listStoredSections().isEmpty());
  }

  @Test
  void expiredSnapshotIsReportedAsTooOldAfterBothWorkersRestart() throws SQLException {
    startClusterWithTable(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    commitLoad(0);
    List<String> followerIds = getFollowerIds();
    try (SqlClient client = new SqlClient(cluster.connect(followerIds.getFirst()));
        SqlClient operator = new SqlClient(cluster.connect(followerIds.getLast()))) {
      client.execute(BEGIN_SNAPSHOT);
      operator.execute("TRUNCATE t");
      cluster.partitionNodes(Set.of(followerIds.getFirst()));
      for (String workerId : cluster.getWorkerIds()) {
        Disk disk = cluster.getNode(workerId).getDisks().getFirst();
        InProcessCluster.waitUntil(
            workerId + " has no data files", () -> disk.list("loads").isEmpty());
      }
      cluster.healNetwork();
      waitForMaintenanceRounds();

      client.assertError(SUM_QUERY, "72000", "snapshot too old");
    }
  }

  @Test
  void lossOfBothReplicasIsAnOldSnapshotOnlyForRowsThatNoTableHas() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE kept AS TABLE t");
      client.execute(BEGIN_SNAPSHOT);
      new ResizeClient(cluster.getUrl()).runStatement("TRUNCATE t", List.of());
      cluster.getWorkerIds().forEach(cluster::killNode);
      for (String workerId : cluster.getWorkerIds()) {
        eraseDisks(workerId);
      }
      Membership membership = cluster.getCoordinator(COORDINATOR).getMembership();
      InProcessCluster.waitUntil("no worker is up", () -> membership.getUpWorkers().isEmpty());
      cluster.getWorkerIds().forEach(cluster::startNode);
      InProcessCluster.waitUntil(
          "both workers are up, and have each other's address",
          () ->
              membership.getUpWorkers().size() == 2
                  && cluster.getWorkerIds().stream()
                      .allMatch(
                          id ->
                              cluster.getWorkerIds().stream()
                                  .allMatch(cluster.getNode(id).getTransport()::hasAddress)));

      client.execute("SAVEPOINT before_error");
      client.assertError(SUM_QUERY, "72000", "no replica of table \"t\"", "worker-0", "worker-1");
      client.execute("ROLLBACK TO before_error");
      client.assertError("SELECT sum(id) FROM kept", "XX001", "no replica of table \"kept\"");
    }
  }

  private void waitForGarbageCollection() throws SQLException {
    Set<String> sections = listStoredSections();
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE garbage AS SELECT 1 AS id");
      client.execute("DROP TABLE garbage");
    }
    InProcessCluster.waitUntil(
        "the dropped table is deleted", () -> sections.containsAll(listStoredSections()));
  }

  private StoredLoad getOnlyLoad() {
    return getState().getLiveLoads().values().iterator().next();
  }

  private CatalogState getState() {
    return cluster.getCoordinator(COORDINATOR).getCatalog().getLocalState();
  }

  private Transactions getTransactions() {
    return cluster.getCoordinator(COORDINATOR).getTransactions();
  }
}
