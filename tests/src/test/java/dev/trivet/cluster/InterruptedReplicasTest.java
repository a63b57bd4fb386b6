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
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.storage.write.AppendRows;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.WriteSummary;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  void crashesThatLoseStagedRowsFailTheLoad() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      LoadWriter writer = createWriter(load);
      int loadIndex = 0;
      sendRows(writer, loadIndex++);
      for (String nodeId : cluster.getWorkerIds()) {
        cluster.killNode(nodeId);
        sendRows(writer, loadIndex++);
        restartNode(nodeId);
      }
      assertFails(
          SqlState.SERIALIZATION_FAILURE, "retry the load", () -> load.finish(writer.getSummary()));
    }
    assertLoads();
  }

  @Test
  void loadOutlastsCrashesInTurn() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      WriteSummary summary = writeRows(COORDINATOR, load, 0);
      for (String nodeId : cluster.getWorkerIds()) {
        cluster.killNode(nodeId);
        restartNode(nodeId);
      }
      ExpectedFailure.assertBugShows(2317, "retry the load", () -> load.finish(summary));
    }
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
