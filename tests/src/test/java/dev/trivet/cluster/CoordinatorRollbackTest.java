package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.raft.RestartGuard;
import dev.trivet.columnar.SqlState;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.server.Coordinator;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Quorums of coordinators that have lost acknowledged commits. */
@Tag("external")
@WithoutRetention
class CoordinatorRollbackTest extends LoadFixture {
  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO t VALUES (1)", "TRUNCATE t"})
  void oldCatalogNeverAnswersWhileItsWorkersReturn(String lostStatement) throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    executeSql("CREATE VIEW constants AS SELECT 1");
    // A copy of the running coordinator, so that the statement is all that it lacks.
    saveRunningCatalog();
    executeSql(lostStatement);
    cluster.cutPower(cluster.getNodeIds());
    restoreDisks(COORDINATOR);
    restartNode(COORDINATOR);

    for (String nodeId : cluster.getWorkerIds()) {
      // The worker stays catching_up if the truncated rows were already collected.
      cluster.startNode(nodeId);
      InProcessCluster.waitUntil(
          nodeId + " is up",
          () -> cluster.getCoordinator(COORDINATOR).getMembership().isUp(nodeId));
      for (String sql :
          List.of(
              "SELECT count(*) FROM t",
              "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t",
              "BEGIN; CREATE TABLE u (i int); SELECT count(*) FROM t",
              "TABLE constants",
              "TABLE system.loads",
              "TABLE information_schema.tables",
              "DROP TABLE t",
              "DROP USER IF EXISTS newer",
              "CREATE TABLE IF NOT EXISTS t (i int)",
              "CREATE TABLE IF NOT EXISTS t AS SELECT 1",
              "CALL trivet.withdraw_load('newer')",
              lostStatement)) {
        assertThatThrownBy(() -> executeSql(sql), sql).hasMessageContaining("worker-1");
      }
    }
  }

  /** The remaining follower never restarts, so it has no cause of its own to doubt its copy. */
  @Test
  void declarationWithAnOldDiskYieldsNoAnswer() throws IOException {
    startClusterWithTable(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    String oldId = "coordinator-1";
    String laggingId = "coordinator-2";
    cluster.killNode(oldId);
    saveDisks(oldId);
    restartNode(oldId);
    cluster.partitionNodes(Set.of(laggingId));
    commitLoad(0);
    List.of(COORDINATOR, oldId, "worker-0", "worker-1").forEach(cluster::killNode);
    restoreDisks(oldId);
    cluster.healNetwork();
    cluster.startNode(oldId);
    RestartGuard.declareGone(cluster.getNode(oldId).getDisks().getFirst(), COORDINATOR);
    cluster.waitUntilReady();

    assertScansFail(SqlState.CANNOT_CONNECT_NOW, oldId, laggingId);
    cluster.getWorkerIds().forEach(this::restartNode);
    assertScansFail(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, oldId, laggingId);
  }

  @Test
  void coordinatorsThatRestartOneAtATimeNeedNoWorker() {
    startClusterWithTable(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    cluster.getCoordinatorIds().forEach(nodeId -> createTable(nodeId, "before " + nodeId));
    cluster.getWorkerIds().forEach(cluster::killNode);
    for (String nodeId : cluster.getCoordinatorIds()) {
      cluster.killNode(nodeId);
      restartNode(nodeId);
      assertThat(createTable(nodeId, "after " + nodeId)).isGreaterThan(tableId);
    }
  }

  @Test
  void missingWorkersAreAwaitedUntilTheyAreRetired() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(5));
    List.of(COORDINATOR, "worker-0", "worker-1").forEach(cluster::killNode);
    restartNode(COORDINATOR);
    // Long enough for substitutes, whose absence is no event.
    Thread.sleep(InProcessOptions.QUICK_FAILURES.failureTimeout().multipliedBy(2));

    assertScansFail(SqlState.CANNOT_CONNECT_NOW, COORDINATOR);
    executeSql("CALL trivet.retire_workers('worker-0')");
    cluster.killNode(COORDINATOR);
    restartNode(COORDINATOR);
    InProcessCluster.waitUntil(
        "the other workers are up",
        () -> cluster.getCoordinator(COORDINATOR).getMembership().getUpWorkers().size() == 3);
    assertThatThrownBy(() -> executeSql("TABLE t")).hasMessageContaining("[worker-1]");
    executeSql("CALL trivet.retire_workers('worker-1')");
    commitLoad(0);
    assertLoads(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostDefinitionIsNoticedAlthoughOnlyOneWorkerRan(boolean isLate) throws Exception {
    loseDefinitionWithout(List.of("worker-1"), "ALTER TABLE t RENAME TO renamed");
    restartNode(isLate ? "worker-1" : "worker-0");
    if (isLate) {
      executeSql("TABLE t");
    }
    restartNode(isLate ? "worker-0" : "worker-1");

    assertThatThrownBy(() -> executeSql("TABLE t"))
        .hasMessageContaining("[worker-0] have files of a newer");
    executeSql("CALL trivet.release_foreign_files()");
    assertLoads(0);
  }

  @Test
  void definitionSurvivesTheRollbackOfAQuorumAlthoughNoWorkerRan() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    List<String> oldIds = List.of(COORDINATOR, "coordinator-1");
    for (String nodeId : oldIds) {
      cluster.killNode(nodeId);
      saveDisks(nodeId);
      restartNode(nodeId);
    }
    cluster.getWorkerIds().forEach(cluster::killNode);

    executeSql("DROP TABLE t");

    cluster.getCoordinatorIds().reversed().forEach(cluster::killNode);
    for (String nodeId : oldIds) {
      restoreDisks(nodeId);
    }
    cluster.getNodeIds().forEach(cluster::startNode);
    cluster.waitUntilReady();
    assertThatThrownBy(() -> executeSql("TABLE t")).hasMessageContaining("does not exist");
  }

  /** The third coordinator answers, and so grants the lease, but it stores no entry. */
  @Test
  void definitionOnOnlyAQuorumIsNotAcknowledged() {
    // The default failure timeout, so that load causes no election while a disk is stalled.
    cluster =
        InProcessCluster.start(directory, InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    List<String> followerIds = getFollowerIds();
    String nodeId = followerIds.getFirst();
    Disk disk = cluster.getNode(followerIds.getLast()).getDisks().getFirst();
    String message = followerIds.getLast() + "] have confirmed";
    cluster.killNode("worker-1");
    disk.setFault(DiskFault.STALLED);
    try {
      assertFails(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN, message, () -> createTable(nodeId, "timed out"));

      cluster.killNode("worker-0");
      Coordinator coordinator = cluster.getCoordinator(nodeId);
      long version = coordinator.getCatalog().commitChanges(List.of());
      Thread.currentThread().interrupt();
      assertFails(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          "catalog version " + version,
          () -> coordinator.getTransactions().recordCommit(version, Stream.empty(), false));
      assertThat(Thread.interrupted()).isTrue();
    } finally {
      disk.setFault(DiskFault.NONE);
    }
    cluster.waitUntilReady();
    createTable(nodeId, "confirmed");
  }

  @Test
  void singleCoordinatorNoticesALostDefinitionThatNoWorkerRecorded() throws Exception {
    loseDefinitionWithout(List.of("worker-0", "worker-1"), "ALTER TABLE t RENAME TO renamed");
    cluster.getWorkerIds().forEach(this::restartNode);

    ExpectedFailure.assertBugShows(
        301,
        "Expecting code to raise a throwable",
        () -> assertThatThrownBy(() -> executeSql("TABLE t")));
  }

  private void loseDefinitionWithout(List<String> downIds, String sql) throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    downIds.forEach(cluster::killNode);
    saveRunningCatalog();
    executeSql(sql);
    cluster.getNodeIds().stream().filter(id -> !downIds.contains(id)).forEach(cluster::killNode);
    restoreDisks(COORDINATOR);
    restartNode(COORDINATOR);
  }

  private void saveRunningCatalog() throws IOException {
    copyDirectory(
        directory.resolve(COORDINATOR + "/disk-0/catalog"),
        directory.resolve(COORDINATOR + ".old/disk-0/catalog"));
  }

  private void assertScansFail(SqlState expected, String... coordinatorIds) {
    for (String nodeId : coordinatorIds) {
      try (CatalogSnapshot snapshot = openSnapshot(nodeId)) {
        assertFails(expected, "[worker-0, worker-1]", () -> snapshot.getTableVersion(tableId));
      }
    }
  }

  private void executeSql(String sql) throws SQLException {
    try (Connection connection = cluster.connect()) {
      Jdbc.execute(connection, sql);
    }
  }
}
