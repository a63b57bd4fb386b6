package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.ListInventory;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.WriteSummary;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Loads consecutive numbers into table {@code t}, and inspects what the workers store. */
abstract class LoadFixture extends ClusterFixture {
  static final String COORDINATOR = "coordinator-0";
  static final int ROWS_PER_LOAD = 1000;

  long tableId;

  void startClusterWithTable(InProcessOptions options) {
    startCluster(options);
    tableId = createTable(COORDINATOR, "t");
  }

  /** Sends the rows of load number {@code loadIndex}, but does not seal them. */
  WriteSummary writeRows(String coordinatorId, Load load, int loadIndex) {
    LoadWriter writer =
        new LoadWriter(cluster.getNode(coordinatorId).getTransport(), load.getTarget(), 1 << 20);
    writer.accept(new Batch(ROWS_PER_LOAD, new LongVector(getRows(loadIndex), null)));
    writer.finish();
    return writer.getSummary();
  }

  void stageLoad(String coordinatorId, Transaction transaction, int loadIndex, String label) {
    Load load = transaction.beginLoad(tableId, label);
    load.finish(writeRows(coordinatorId, load, loadIndex));
  }

  void commitLoad(int loadIndex) {
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      stageLoad(COORDINATOR, transaction, loadIndex, null);
      transaction.commit();
    }
  }

  void assertLoads(int... loadIndexes) {
    try (CatalogSnapshot snapshot =
        openSnapshot(getRunning(cluster.getCoordinatorIds()).getFirst())) {
      assertLoads(snapshot, loadIndexes);
    }
  }

  void assertLoads(CatalogSnapshot snapshot, int... loadIndexes) {
    assertThat(scanRows(snapshot, getRunning(cluster.getWorkerIds()).getLast()))
        .isEqualTo(getRows(loadIndexes));
  }

  /** Reads the whole table through one worker, and returns its values in ascending order. */
  long[] scanRows(CatalogSnapshot snapshot, String workerId) {
    ScanRequest request =
        new ScanRequest(
            snapshot.getTableVersion(tableId),
            IntStream.range(0, snapshot.getScanPlacement().getBucketCount()).toArray(),
            new int[] {0},
            List.of(),
            new int[] {0},
            Batch.DEFAULT_ROW_COUNT,
            false,
            new IoAccount());
    LongStream.Builder values = LongStream.builder();
    try (BatchReader reader = cluster.getWorker(workerId).getStorage().openScan(request)) {
      for (Batch batch = reader.read(); batch != null; batch = reader.read()) {
        Arrays.stream(((LongVector) batch.getColumn(0)).values(), 0, batch.rowCount())
            .forEach(values);
      }
    }
    return values.build().sorted().toArray();
  }

  /** Waits until the running workers store two copies of each section, and nothing else. */
  void waitForExactlyTwoCopies() {
    try {
      InProcessCluster.waitUntil(
          "the workers store what the catalog names",
          () -> listRecordedSections().equals(listStoredSections()));
    } catch (TrivetException e) {
      assertThat(listStoredSections()).containsExactlyElementsOf(listRecordedSections());
      throw e;
    }
  }

  List<LoadRecord.State> getLoadStates(String coordinatorId) {
    try (CatalogSnapshot snapshot = openSnapshot(coordinatorId)) {
      return snapshot.getLoadRecords().stream().map(LoadRecord::state).toList();
    }
  }

  void restartNode(String nodeId) {
    cluster.startNode(nodeId);
    cluster.waitUntilReady();
  }

  /** A restarted worker is ready only after a round; the second restart proves that one ended. */
  void waitForMaintenanceRounds() {
    for (String nodeId : cluster.getWorkerIds()) {
      cluster.killNode(nodeId);
      restartNode(nodeId);
    }
  }

  Set<String> listStoredSections() {
    Set<String> sections = new TreeSet<>();
    for (String nodeId : getRunning(cluster.getWorkerIds())) {
      Transport transport = cluster.getNode(nodeId).getTransport();
      Inventory inventory = Futures.await(transport.call(nodeId, new ListInventory()));
      inventory.stagedLoadIds().forEach(loadId -> sections.add(nodeId + " staged " + loadId));
      inventory
          .loads()
          .forEach(
              load ->
                  load.buckets().stream()
                      .forEach(
                          bucket -> sections.add(nodeId + " " + load.loadId() + " " + bucket)));
    }
    return sections;
  }

  private Set<String> listRecordedSections() {
    Set<String> sections = new TreeSet<>();
    try (CatalogSnapshot snapshot =
        openSnapshot(getRunning(cluster.getCoordinatorIds()).getFirst())) {
      for (StoredLoad load : snapshot.getState().getStoredLoads().values()) {
        for (int bucket : load.buckets().stream().toArray()) {
          List<String> replicas = snapshot.getState().getReplicaMap(load).getReplicas(bucket);
          assertThat(Set.copyOf(replicas)).hasSize(2);
          replicas.forEach(nodeId -> sections.add(nodeId + " " + load.loadId() + " " + bucket));
        }
      }
    }
    return sections;
  }

  private List<String> getRunning(List<String> nodeIds) {
    return nodeIds.stream().filter(cluster::isRunning).toList();
  }

  static long[] getRows(int... loadIndexes) {
    return Arrays.stream(loadIndexes)
        .asLongStream()
        .flatMap(index -> LongStream.range(index * ROWS_PER_LOAD, (index + 1) * ROWS_PER_LOAD))
        .toArray();
  }
}
