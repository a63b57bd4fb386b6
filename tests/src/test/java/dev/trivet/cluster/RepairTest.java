package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.ReplicaMaps;
import dev.trivet.columnar.SqlState;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.disk.DiskFault;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@WithoutRetention
class RepairTest extends LoadFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workerWithOldOrEmptyDiskCatchesUp(boolean emptyDisk) throws IOException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    cluster.killNode("worker-1");
    saveDisks("worker-1");
    restartNode("worker-1");
    commitLoad(1);
    cluster.killNode("worker-1");
    restoreDisks("worker-1");
    if (emptyDisk) {
      eraseDisks("worker-1");
    }
    restartNode("worker-1");
    cluster.killNode("worker-0");
    assertLoads(0, 1);
  }

  @Test
  void loadOnSubstituteMovesHomeAndSurvivesLossOfTheOtherReplica() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    cluster.killNode("worker-2");
    commitLoad(0);
    restartNode("worker-2");
    InProcessCluster.waitUntil("the load is on its homes", this::areLoadsOnHomes);
    waitForExactlyTwoCopies();
    cluster.killNode("worker-0");
    assertLoads(0);
  }

  @Test
  void workersThatStayAwayAreReplacedOneAfterAnother() {
    startClusterWithTable(InProcessOptions.ofWorkers(4));
    commitLoad(0);
    for (String nodeId : List.of("worker-0", "worker-1")) {
      cluster.killNode(nodeId);
      waitForExactlyTwoCopies();
    }
    cluster.killNode("worker-2");
    assertLoads(0);
  }

  @Test
  void scanFailsWithoutBothReplicasAndWorksWhenOneReturns() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    commitLoad(0);
    cluster.killNode("worker-0");
    cluster.killNode("worker-1");
    assertThatThrownBy(() -> assertLoads(0))
        .hasMessageContainingAll("\"t\"", "worker-0", "worker-1");
    restartNode("worker-1");
    assertLoads(0);
  }

  @Test
  void flippedByteIsRepairedFromTheOtherCopy() throws IOException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    flipBytes("worker-1", ".*/disk-0/.*/.*", 100);
    assertLoads(0);
    waitForExactlyTwoCopies();
    cluster.killNode("worker-0");
    assertLoads(0);
  }

  @Test
  void sectionsOfFailedDiskAreRestoredOnTheOtherDisk() {
    startClusterWithTable(InProcessOptions.ofWorkers(2).withDiskCounts(2, 2));
    commitLoad(0);
    commitLoad(1);
    cluster.getNode("worker-1").getDisks().getFirst().setFault(DiskFault.FAILED);
    commitLoad(2);
    assertLoads(0, 1, 2);
    waitForExactlyTwoCopies();
    cluster.killNode("worker-0");
    assertLoads(0, 1, 2);
  }

  @Test
  void loadGoesToSubstitutesOfFullWorker() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    cluster.getNode("worker-0").getDisks().getFirst().setFault(DiskFault.FULL);
    commitLoad(0);
    cluster.getNode("worker-1").getDisks().getFirst().setFault(DiskFault.FULL);
    assertThatThrownBy(() -> commitLoad(1)).hasMessageContaining("No space left");
    cluster.killNode("worker-1");
    assertLoads(0);
  }

  @Test
  void snapshotOnFollowerOutlivesCompactionAndDropTable() {
    startClusterWithTable(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    IntStream.range(0, 7).forEach(this::commitLoad);
    try (CatalogSnapshot early = openSnapshot(getFollowerIds().getFirst())) {
      commitLoad(7);
      InProcessCluster.waitUntil(
          "the loads are merged", () -> getState().getLiveLoads().size() == 1);
      assertLoads(0, 1, 2, 3, 4, 5, 6, 7);
      try (Transaction transaction = beginTransaction(COORDINATOR)) {
        transaction.dropTable(tableId, false);
        transaction.commit();
      }
      waitForMaintenanceRounds();
      assertLoads(early, 0, 1, 2, 3, 4, 5, 6);
    }
    waitForExactlyTwoCopies();
    assertThat(listStoredSections()).isEmpty();
  }

  @Test
  void idleSnapshotKeepsOnlyTheFilesThatItCanRead() {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    Set<String> readableSections = listStoredSections();
    try (CatalogSnapshot idle = openSnapshot(COORDINATOR)) {
      commitLoad(1);
      try (Transaction transaction = beginTransaction(COORDINATOR)) {
        transaction.truncateTable(tableId);
        transaction.commit();
      }
      InProcessCluster.waitUntil(
          "only the later load is deleted", () -> listStoredSections().equals(readableSections));
      assertLoads(idle, 0);
    }
    waitForExactlyTwoCopies();
  }

  @Test
  void catalogThatLostItsOnlyDiskDeletesNothing() {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    Set<String> sections = listStoredSections();
    cluster.killNode(COORDINATOR);
    eraseDisks(COORDINATOR);
    cluster.startNode(COORDINATOR);
    assertFails(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "restore the coordinators' data directories",
        () -> InProcessCluster.waitUntil("the catalog refuses", () -> getState().version() > 0));
    assertThat(listStoredSections()).isEqualTo(sections);
  }

  private boolean areLoadsOnHomes() {
    CatalogState state = getState();
    return state.getLiveLoads().values().stream()
        .allMatch(
            load ->
                ReplicaMaps.listReplicas(state.getReplicaMap(load))
                    .equals(state.placement().homes()));
  }

  private CatalogState getState() {
    try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
      return snapshot.getState();
    }
  }
}
