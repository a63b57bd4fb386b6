package dev.trivet.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.node.NodeState;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.table.StorageMessages.BeginRound;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.write.AppendRows;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.StagedRowMerger.CopyStagedBatches;
import dev.trivet.storage.write.StagedRowMerger.ListStagedBuckets;
import dev.trivet.storage.write.WriteSummary;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.copy.CopyIn;

/** Loads in which neither replica of a bucket receives or seals all its rows. */
class InterruptedReplicasTest extends LoadFixture {
  @Test
  void stagedRowsOutlastARollingRestart() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      WriteSummary summary = writeRows(COORDINATOR, load, 0);
      for (String nodeId : cluster.getWorkerIds()) {
        stopWorker(nodeId);
        restartNode(nodeId);
      }
      load.finish(summary);
      transaction.commit();
    }
    assertLoads(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void writersOutlastTwoRollingRestarts(int workerCount) {
    startClusterWithTable(InProcessOptions.ofWorkers(workerCount));
    int loadCount = 0;
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      List<LoadWriter> writers = List.of(createWriter(load), createWriter(load));
      for (int step = 0; step < 2 * workerCount; step++) {
        String nodeId = cluster.getWorkerIds().get(step % workerCount);
        stopWorker(nodeId);
        // Each writer misses every second restart, so the two give up different replicas.
        sendRows(writers.get(step % 2), loadCount++);
        restartNode(nodeId);
        sendRows(writers.get(step / workerCount), loadCount++);
      }
      load.finish(
          WriteSummary.mergeAll(
              load.getTarget(), writers.stream().map(LoadWriter::getSummary).toList()));
      transaction.commit();
    }
    assertLoads(IntStream.range(0, loadCount).toArray());
    InProcessCluster.waitUntil(
        "no rows are staged",
        () -> listStoredSections().stream().noneMatch(section -> section.contains("staged")));
  }

  /** A worker listens before it has its handlers. */
  @Test
  void writerOutlastsReplicasThatAreStarting() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      LoadWriter writer = createWriter(load);
      sendRows(writer, 0);
      for (String nodeId : load.getTarget().replicaMap().getReplicas(0)) {
        cluster
            .getNode(nodeId)
            .getTransport()
            .setRequestInterceptor(
                request -> {
                  if (request instanceof AppendRows) {
                    throw new TrivetException(SqlState.CANNOT_CONNECT_NOW, "injected");
                  }
                });
      }
      sendRows(writer, 1);
      load.finish(writer.getSummary());
      transaction.commit();
    }
    assertLoads(0, 1);
  }

  @Test
  void sealWaitsForAStoppedWorkerThatHasTheOnlyCopy() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      List<String> nodeIds = load.getTarget().replicaMap().getReplicas(0);
      LoadWriter writer = createWriter(load);
      stopWorker(nodeIds.getFirst());
      sendRows(writer, 0);
      restartNode(nodeIds.getFirst());
      stopWorker(nodeIds.getLast());
      CompletableFuture<Void> seal = new CompletableFuture<>();
      Thread thread =
          Thread.startVirtualThread(
              () -> {
                try {
                  load.finish(writer.getSummary());
                  seal.complete(null);
                } catch (RuntimeException error) {
                  seal.completeExceptionally(error);
                }
              });
      InProcessCluster.waitUntil(
          "the seal waits or has ended",
          () ->
              seal.isDone() || List.of(thread.getStackTrace()).toString().contains("awaitRestart"));
      restartNode(nodeIds.getLast());
      Futures.await(seal);
      transaction.commit();
    }
    assertLoads(0);
  }

  @Test
  void simultaneousCrashesThatLoseStagedRowsFailTheLoad() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      LoadWriter writer = createWriter(load);
      sendRows(writer, 0);
      List<String> nodeIds = load.getTarget().replicaMap().getReplicas(0);
      interceptRequests(
          request -> {
            if (request instanceof CopyStagedBatches) {
              throw new TrivetException(SqlState.CONNECTION_FAILURE, "injected");
            }
          });
      nodeIds.forEach(cluster::killNode);
      sendRows(writer, 1);
      nodeIds.forEach(cluster::startNode);
      cluster.waitUntilReady();
      assertFails(
          SqlState.SERIALIZATION_FAILURE, "retry the load", () -> load.finish(writer.getSummary()));
    }
    assertLoads();
  }

  /** Bug 2317. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void loadOutlastsCrashesInTurn(int workerCount) {
    startClusterWithTable(InProcessOptions.ofWorkers(workerCount));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      WriteSummary summary = writeRows(COORDINATOR, load, 0);
      for (String nodeId : cluster.getWorkerIds()) {
        cluster.killNode(nodeId);
        restartNode(nodeId);
      }
      load.finish(summary);
      transaction.commit();
    }
    assertLoads(0);
    waitForExactlyTwoCopies();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void writersOutlastCrashesInTurn(int workerCount) {
    startClusterWithTable(InProcessOptions.ofWorkers(workerCount));
    int loadCount = 0;
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      List<LoadWriter> writers = List.of(createWriter(load), createWriter(load));
      sendRows(writers.getFirst(), loadCount++);
      for (int step = 0; step < workerCount + 2; step++) {
        String nodeId = cluster.getWorkerIds().get(step % workerCount);
        cluster.killNode(nodeId);
        sendRows(writers.get(step % 2), loadCount++);
        restartNode(nodeId);
      }
      load.finish(
          WriteSummary.mergeAll(
              load.getTarget(), writers.stream().map(LoadWriter::getSummary).toList()));
      transaction.commit();
    }
    assertLoads(IntStream.range(0, loadCount).toArray());
    waitForExactlyTwoCopies();
  }

  /** No worker copies a batch, so only the writer can have made the second copies. */
  @Test
  void writerStagesEachBatchTwiceAfterACrash() {
    startClusterWithTable(InProcessOptions.ofWorkers(4));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      List<String> nodeIds = load.getTarget().replicaMap().getReplicas(0);
      LoadWriter writer = createWriter(load);
      interceptRequests(
          request -> {
            if (request instanceof CopyStagedBatches) {
              throw new TrivetException(SqlState.CONNECTION_FAILURE, "injected");
            }
          });
      cluster.killNode(nodeIds.getFirst());
      sendRows(writer, 0);
      cluster.killNode(nodeIds.getLast());
      sendRows(writer, 1);
      load.finish(writer.getSummary());
      transaction.commit();
    }
    assertLoads(0, 1);
  }

  @Test
  void loadOutlastsTwoWorkersThatNeverReturn() {
    startClusterWithTable(InProcessOptions.ofWorkers(4));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      List<String> nodeIds = load.getTarget().replicaMap().getReplicas(0);
      WriteSummary summary = writeRows(COORDINATOR, load, 0);
      cluster.killNode(nodeIds.getFirst());
      InProcessCluster.waitUntil(
          "each row has two copies", () -> countStagedRows(load) >= 2 * ROWS_PER_LOAD);
      cluster.killNode(nodeIds.getLast());
      load.finish(summary);
      transaction.commit();
    }
    assertLoads(0);
  }

  @Test
  void returnedWorkerIsReadyOnlyAfterTheStagedRowsAreCopied() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      WriteSummary summary = writeRows(COORDINATOR, load, 0);
      CompletableFuture<Void> release = new CompletableFuture<>();
      interceptRequests(
          request -> {
            if (request instanceof ListStagedBuckets) {
              Futures.await(release.copy());
            }
          });
      String nodeId = cluster.getWorkerIds().getFirst();
      cluster.killNode(nodeId);
      cluster.startNode(nodeId);
      assertStaysCatchingUp(nodeId);
      release.complete(null);
      cluster.waitUntilReady();
      assertThat(countStagedRows(load)).isGreaterThanOrEqualTo(2 * ROWS_PER_LOAD);
      load.finish(summary);
      transaction.commit();
    }
    assertLoads(0);
  }

  /** A seal frees the rows that the pass would copy, so the pass proves nothing. */
  @Test
  void passThatOverlapsTheSealMakesNoWorkerReady() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      WriteSummary summary = writeRows(COORDINATOR, load, 0);
      String nodeId = cluster.getWorkerIds().getFirst();
      stopWorker(nodeId);
      CompletableFuture<Void> passStart = new CompletableFuture<>();
      CompletableFuture<Void> sealStart = new CompletableFuture<>();
      CompletableFuture<Void> release = new CompletableFuture<>();
      Consumer<Object> interceptor =
          request -> {
            if (request instanceof ListStagedBuckets) {
              passStart.complete(null);
              Futures.await(sealStart.copy());
            } else if (request instanceof SealLoad) {
              sealStart.complete(null);
              Futures.await(release.copy());
            }
          };
      cluster.getNode("worker-1").getTransport().setRequestInterceptor(interceptor);
      cluster.startNode(nodeId);
      Futures.await(passStart);
      CompletableFuture<Void> seal =
          CompletableFuture.runAsync(() -> load.finish(summary), Thread::startVirtualThread);
      Futures.await(sealStart);
      assertStaysCatchingUp(nodeId);
      release.complete(null);
      Futures.await(seal);
      cluster.waitUntilReady();
      transaction.commit();
    }
    assertLoads(0);
  }

  /** The first crash leaves one replica that can seal, and that one crashes after its seal. */
  @Test
  void sealOutlastsTheCrashOfItsOnlyHolder() {
    startClusterWithTable(InProcessOptions.ofWorkers(4));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      List<String> nodeIds = load.getTarget().replicaMap().getReplicas(0);
      WriteSummary summary = writeRows(COORDINATOR, load, 0);
      cluster.killNode(nodeIds.getFirst());
      restartNode(nodeIds.getFirst());
      CompletableFuture<Void> copyStart = new CompletableFuture<>();
      CompletableFuture<Void> crash = new CompletableFuture<>();
      interceptRequests(
          request -> {
            if (request instanceof CopySections) {
              copyStart.complete(null);
              Futures.await(crash.copy());
            }
          });
      CompletableFuture<Void> seal =
          CompletableFuture.runAsync(() -> load.finish(summary), Thread::startVirtualThread);
      var _ = Futures.await(CompletableFuture.anyOf(copyStart, seal));
      cluster.killNode(nodeIds.getLast());
      InProcessCluster.waitUntil(
          "the crash is known",
          () -> !cluster.getCoordinator(COORDINATOR).getMembership().isUp(nodeIds.getLast()));
      crash.complete(null);
      Futures.await(seal);
      transaction.commit();
    }
    assertLoads(0);
  }

  /** With 48 MB, the workers fail when they spill the rows, and otherwise at the seal. */
  @ParameterizedTest
  @ValueSource(longs = {48_000_000, 400_000_000})
  void copyOutlastsTwoWorkersThatFillUp(long memoryBytes) throws SQLException {
    startCluster(InProcessOptions.ofWorkers(4).withLaneCount(1).withMemoryBytes(memoryBytes));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE target (id bigint NOT NULL, note text)");
      CopyIn copy = client.getCopyManager().copyIn("COPY target FROM STDIN");
      try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
        for (String nodeId : snapshot.getPlacement().getReplicas(0)) {
          for (Disk disk : cluster.getNode(nodeId).getDisks()) {
            disk.setFault(DiskFault.FULL);
          }
        }
      }
      byte[] rows =
          IntStream.rangeClosed(1, 50_000)
              .mapToObj(id -> id + "\t" + id + "x".repeat(1000) + "\n")
              .collect(Collectors.joining())
              .getBytes(UTF_8);
      copy.writeToCopy(rows, 0, rows.length);
      assertThat(copy.endCopy()).isEqualTo(50_000);
      client.assertRows(
          "SELECT count(*), count(DISTINCT id), sum(id) FROM target", "50000|50000|1250025000");
    }
  }

  private void interceptRequests(Consumer<Object> interceptor) {
    cluster
        .getWorkerIds()
        .forEach(
            nodeId -> cluster.getNode(nodeId).getTransport().setRequestInterceptor(interceptor));
  }

  private void assertStaysCatchingUp(String nodeId) {
    AtomicInteger roundCount = new AtomicInteger();
    cluster
        .getNode(nodeId)
        .getTransport()
        .setRequestInterceptor(
            request -> roundCount.addAndGet(request instanceof BeginRound ? 1 : 0));
    BooleanSupplier isReady =
        () ->
            cluster
                .getCoordinator(COORDINATOR)
                .getMembership()
                .findWorker(nodeId)
                .filter(worker -> worker.state() == NodeState.READY)
                .isPresent();
    InProcessCluster.waitUntil(
        "20 rounds have begun", () -> roundCount.get() >= 20 || isReady.getAsBoolean());
    assertThat(isReady.getAsBoolean()).as("%s is ready", nodeId).isFalse();
  }

  private long countStagedRows(Load load) {
    ListStagedBuckets request = new ListStagedBuckets(load.getTarget().loadId(), new int[0]);
    return cluster.getWorkerIds().stream()
        .filter(cluster::isRunning)
        .map(nodeId -> Futures.await(cluster.getNode(nodeId).getTransport().call(nodeId, request)))
        .flatMap(staged -> staged.rowCounts().values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }

  private LoadWriter createWriter(Load load) {
    return LoadWriter.createOnCoordinator(
        cluster.getNode(COORDINATOR).getTransport(), load.getTarget(), 1 << 20);
  }

  private static void sendRows(LoadWriter writer, int loadIndex) {
    writer.accept(new Batch(ROWS_PER_LOAD, new LongVector(getRows(loadIndex), null)));
    writer.finish();
  }

  private void stopWorker(String nodeId) {
    cluster.getNode(nodeId).shutDown();
    cluster.killNode(nodeId);
  }
}
