package dev.trivet.cluster;

import static dev.trivet.catalog.LoadRecord.State.ABORTED;
import static dev.trivet.catalog.LoadRecord.State.COMMITTED;
import static dev.trivet.catalog.LoadRecord.State.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.SqlState;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.storage.statistics.ColumnStatistics;
import dev.trivet.storage.statistics.DistinctCount;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.write.WriteSummary;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LoadCommitTest extends LoadFixture {
  enum Step {
    BEGIN,
    WRITE,
    SEAL,
    COMMIT
  }

  @Test
  void transactionReadsItsOwnLoadsAndCommitsThemTogether() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      stageLoad(COORDINATOR, transaction, 0, null);
      stageLoad(COORDINATOR, transaction, 1, null);
      try (CatalogSnapshot ownWrites = transaction.openSnapshot()) {
        assertLoads(ownWrites, 0, 1);
      }
      assertLoads();
      assertThat(getLoadStates(COORDINATOR)).containsExactly(RUNNING, RUNNING);
      transaction.commit();
    }
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      stageLoad(COORDINATOR, transaction, 2, null);
    }
    waitForExactlyTwoCopies();
    assertLoads(0, 1);
    assertThat(getLoadStates(COORDINATOR)).containsExactly(COMMITTED, COMMITTED, ABORTED);
  }

  @Test
  void workersEstablishTheDomainWhateverTheWriterClaims() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      WriteSummary summary = writeRows(COORDINATOR, load, 2);
      Load otherLoad = transaction.beginLoad(tableId, null);
      WriteSummary otherSummary = writeRows(COORDINATOR, otherLoad, 0);
      ColumnStatistics column = summary.statistics().columns().getFirst();
      assertFails(
          SqlState.INVALID_PARAMETER_VALUE,
          "distinct count of 0",
          () ->
              otherLoad.finish(
                  claimColumn(otherSummary, new DistinctCount(0, column.distinct().sketch()))));
      load.finish(claimColumn(summary, column.distinct()));
      transaction.commit();
    }
    try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
      assertThat(snapshot.getTable(tableId).statistics().columns().getFirst().domain())
          .isEqualTo(Domain.ofRange(false, 2000, 2999));
    }
  }

  @Test
  void concurrentLoadsWithOneLabelApplyOnce() {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    try (Transaction first = beginTransaction(COORDINATOR);
        Transaction retry = beginTransaction(COORDINATOR)) {
      stageLoad(COORDINATOR, first, 0, "monday");
      stageLoad(COORDINATOR, retry, 0, "monday");
      first.commit();
      retry.commit();
    }
    waitForExactlyTwoCopies();
    assertLoads(0);
    assertThat(getLoadStates(COORDINATOR)).containsExactly(COMMITTED, ABORTED);
  }

  @ParameterizedTest
  @EnumSource
  void loadSucceedsWhenWorkerDiesBeforeAnyStep(Step step) {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    runLoad(COORDINATOR, step, () -> cluster.killNode("worker-0"));
    waitForExactlyTwoCopies();
    cluster.killNode("worker-1");
    assertLoads(0);
  }

  /** Its seal fails, which says nothing about its disks, and there is no substitute. */
  @Test
  void workerThatLostItsStagedRowsGetsACopyAfterItsRestart() {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    runLoad(
        COORDINATOR,
        Step.SEAL,
        () -> {
          cluster.killNode("worker-1");
          restartNode("worker-1");
        });
    cluster.killNode("worker-0");
    assertLoads(0);
  }

  @Test
  void restartedWorkerThatFailsItsCopyGetsASubstitute() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    runLoad(
        COORDINATOR,
        Step.SEAL,
        () -> {
          cluster.killNode("worker-1");
          restartNode("worker-1");
          cluster.getNode("worker-1").getDisks().forEach(disk -> disk.setFault(DiskFault.FULL));
        });
    cluster.killNode("worker-0");
    cluster.killNode("worker-1");
    assertLoads(0);
  }

  /** The new process has the old one's port, and none of the sections that it reported. */
  @Test
  void workerThatRestartsEmptyBeforeTheCommitDoesNotCountAsReplica() {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    runLoad(
        COORDINATOR,
        Step.COMMIT,
        () -> {
          cluster.killNode("worker-1");
          eraseDisks("worker-1");
          restartNode("worker-1");
        });
    cluster.killNode("worker-0");
    assertLoads(0);
  }

  @Test
  void loadSucceedsWhenWorkerGoesSilentDuringTheSeal() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    runLoad(COORDINATOR, Step.SEAL, () -> cluster.partitionNodes(Set.of("worker-0")));
    cluster.killNode("worker-0");
    cluster.killNode("worker-1");
    assertLoads(0);
  }

  @Test
  void workerThatMissedTheSealDiscardsItsStagedRows() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    runLoad(COORDINATOR, Step.SEAL, () -> cluster.partitionNodes(Set.of("worker-0")));
    cluster.healNetwork();
    cluster.waitUntilReady();
    waitForExactlyTwoCopies();
    assertLoads(0);
  }

  @Test
  void loadIsRefusedWithOneWorkerLeft() {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    assertFails(
        SqlState.INSUFFICIENT_RESOURCES,
        "two copies",
        () -> runLoad(COORDINATOR, Step.SEAL, () -> cluster.killNode("worker-0")));
    assertFails(SqlState.INSUFFICIENT_RESOURCES, "are down: worker-0", () -> commitLoad(0));
    restartNode("worker-0");
    waitForExactlyTwoCopies();
    assertLoads();
  }

  @Test
  void loadsOfCrashedCoordinatorAreAbortedAndCollected() {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    Transaction transaction = beginTransaction(COORDINATOR);
    transaction.beginLoad(tableId, null);
    writeRows(COORDINATOR, transaction.beginLoad(tableId, null), 0);
    stageLoad(COORDINATOR, transaction, 1, "sealed");
    cluster.killNode(COORDINATOR);
    cluster.startNode(COORDINATOR);
    waitForExactlyTwoCopies();
    assertLoads();
    assertThat(getLoadStates(COORDINATOR)).containsExactly(ABORTED, ABORTED, ABORTED);
  }

  @Test
  void coordinatorThatWasCutOffCannotCommitCollectedLoad() {
    startClusterWithTable(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    String followerId = getFollowerIds().getFirst();
    String leaderId = cluster.waitForLeader();
    try (Transaction transaction = beginTransaction(followerId)) {
      stageLoad(followerId, transaction, 0, null);
      cluster.partitionNodes(Set.of(followerId));
      InProcessCluster.waitUntil("the load is collected", () -> listStoredSections().isEmpty());
      cluster.healNetwork();
      cluster.waitUntilReady();
      assertFails(SqlState.SERIALIZATION_FAILURE, "was aborted", transaction::commit);
    }
    assertThat(getLoadStates(leaderId)).containsExactly(ABORTED);
    assertLoads();
  }

  @Test
  void acknowledgedLoadsSurvivePowerLossOnEveryNode() {
    startClusterWithTable(InProcessOptions.ofWorkers(3).withCoordinatorCount(3));
    commitLoad(0);
    commitLoad(1);
    cluster.cutPower(cluster.getNodeIds());
    cluster.getNodeIds().forEach(cluster::startNode);
    cluster.waitUntilReady();
    cluster.killNode("worker-0");
    assertLoads(0, 1);
  }

  @Test
  void readerSeesOnlyWholeLoadsWhileOneWorkerIsLate() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    cluster.setNetworkFault("worker-0", new NetworkFault(Set.of(), Set.of(), false, 20));
    CompletableFuture<Void> loads =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 4).forEach(this::commitLoad), Thread::startVirtualThread);
    do {
      try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
        Table table = snapshot.getTable(tableId);
        assertLoads(snapshot, IntStream.range(0, table.loads().size()).toArray());
      }
    } while (!loads.isDone());
    loads.join();
    assertLoads(0, 1, 2, 3);
  }

  private void runLoad(String coordinatorId, Step faultStep, Runnable fault) {
    Consumer<Step> enterStep =
        step -> {
          if (step == faultStep) {
            fault.run();
          }
        };
    try (Transaction transaction = beginTransaction(coordinatorId)) {
      enterStep.accept(Step.BEGIN);
      Load load = transaction.beginLoad(tableId, null);
      enterStep.accept(Step.WRITE);
      WriteSummary summary = writeRows(coordinatorId, load, 0);
      enterStep.accept(Step.SEAL);
      load.finish(summary);
      enterStep.accept(Step.COMMIT);
      transaction.commit();
    }
  }

  /** Returns {@code summary} with the claim that every value is 7. */
  private static WriteSummary claimColumn(WriteSummary summary, DistinctCount distinct) {
    TableStatistics actual = summary.statistics();
    ColumnStatistics column =
        new ColumnStatistics(Domain.ofRange(false, 7, 7), 0, distinct, List.of(), 0, 0, null);
    return new WriteSummary(
        summary.bucketRowCounts(),
        summary.failedNodes(),
        new TableStatistics(
            actual.types(),
            actual.rowCount(),
            List.of(column),
            actual.distinctKeys(),
            actual.sample()));
  }
}
