package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.Futures;
import dev.trivet.storage.table.StorageMessages.ConfirmLoad;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.write.WriteSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy counts only while its holder confirms it. */
@WithoutRetention
class ReplicaSafetyTest extends LoadFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitReplacesACopyThatWasLostAfterTheSeal(boolean keepsSize) throws IOException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      stageLoad(COORDINATOR, transaction, 0, null);
      for (Path file : listDataFiles("worker-1")) {
        Files.write(file, new byte[keepsSize ? (int) Files.size(file) : 0]);
      }
      transaction.commit();
    }
    cluster.killNode("worker-0");
    assertLoads(0);
  }

  @Test
  void commitFailsWithoutAnyCopy() throws IOException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    Set<Path> committedFiles = Set.copyOf(listDataFiles("worker-0", "worker-1"));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      stageLoad(COORDINATOR, transaction, 1, null);
      for (Path file : listDataFiles("worker-0", "worker-1")) {
        if (!committedFiles.contains(file)) {
          Files.delete(file);
        }
      }
      assertFails(SqlState.DATA_CORRUPTED, "could not store two copies", transaction::commit);
    }
    assertLoads(0);
  }

  @Test
  void repairCombinesTwoSuspectReplicas() throws IOException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    long loadId = getState().getLiveLoads().keySet().iterator().next();
    cluster.killNode(COORDINATOR);
    for (String nodeId : cluster.getWorkerIds()) {
      Path file = listDataFiles(nodeId).getFirst();
      Files.write(file, new byte[1], StandardOpenOption.APPEND);
      LoadInventory inventory =
          Futures.await(
              cluster.getNode(nodeId).getTransport().call(nodeId, new ConfirmLoad(null, loadId)));
      assertThat(inventory.buckets().size()).isZero();
    }
    restartNode(COORDINATOR);
    waitForExactlyTwoCopies();
    waitForMaintenanceRounds();
    assertLoads(0);
  }

  @Test
  void emptyWorkerIsReadyOnlyWithTheLoadsOfOpenSnapshotsAndTransactions() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    commitLoad(0);
    try (CatalogSnapshot early = openSnapshot(COORDINATOR);
        Transaction truncation = beginTransaction(COORDINATOR);
        Transaction open = beginTransaction(COORDINATOR)) {
      truncation.truncateTable(tableId);
      truncation.commit();
      stageLoad(COORDINATOR, open, 1, null);
      cluster.killNode("worker-0");
      eraseDisks("worker-0");
      restartNode("worker-0");
      cluster.killNode("worker-1");

      assertLoads(early, 0);
      open.commit();
    }
    assertLoads(1);
  }

  @Test
  void repairChoosesASubstituteForAWorkerThatCannotCreateFiles() throws IOException {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    commitLoad(0);
    cluster
        .getNode("worker-2")
        .getTransport()
        .register(
            CopySections.class,
            _ -> {
              throw new TrivetException(
                  SqlState.UNDEFINED_FILE, "the data directory does not exist");
            });
    for (Path file : listDataFiles("worker-2")) {
      Files.delete(file);
    }
    assertLoads(0);
    waitForExactlyTwoCopies();
  }

  @Test
  void workerThatAWriterCouldNotReachGetsItsCopyFromAPeer() {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      WriteSummary summary = writeRows(COORDINATOR, load, 0);
      load.finish(
          new WriteSummary(
              summary.bucketRowCounts(),
              Map.of("worker-1", "it is unreachable"),
              summary.statistics()));
      transaction.commit();
    }
    cluster.killNode("worker-0");
    assertLoads(0);
  }

  @Test
  void placementFollowsTheHostsOfTheWorkers() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    commitLoad(0);
    Placement initial = getState().placement();
    List<Placement.Node> nodes = new ArrayList<>(initial.nodes());
    nodes.set(0, new Placement.Node("worker-0", "earlier-host", 1));
    cluster
        .getCoordinator(COORDINATOR)
        .getCatalog()
        .commitChanges(List.of(new Change.SetPlacement(initial.withNodes(nodes))));

    InProcessCluster.waitUntil(
        "the placement has the current hosts",
        () -> getState().placement().nodes().equals(initial.nodes()));
    waitForExactlyTwoCopies();
    assertLoads(0);
  }

  private List<Path> listDataFiles(String... nodeIds) {
    return Stream.of(nodeIds)
        .flatMap(nodeId -> cluster.getNode(nodeId).getDisks().stream())
        .flatMap(
            disk -> disk.list("loads").stream().map(name -> disk.getRoot().resolve("loads", name)))
        .toList();
  }

  private CatalogState getState() {
    return cluster.getCoordinator(COORDINATOR).getCatalog().getLocalState();
  }
}
