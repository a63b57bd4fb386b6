package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.User;
import dev.trivet.coordinator.maintenance.RestoreDetector.WorkerVerdict;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.StorageMessages.Inventory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EmptiedWorkerTest {
  private static final long ABORTED_LOAD_ID = CatalogHistory.MIN_ID_OFFSET + 4;

  /** The worker has sealed a load that was then aborted, and has not yet received the history. */
  @Test
  void emptiedWorkerIsNotForeignWhileTwoOthersAreDown() {
    assertThat(findForeignWorkers(ABORTED_LOAD_ID, CatalogHistory.EMPTY)).isEmpty();
  }

  @Test
  void backupsWithoutARemovalVersionAreStillForeign() {
    // Release 7026cb3 stored no history.
    assertThat(findForeignWorkers(1, CatalogHistory.EMPTY)).containsExactly("emptied");
    assertThat(
            findForeignWorkers(
                ABORTED_LOAD_ID, CatalogHistory.EMPTY.withEntry(CatalogHistory.NO_ID, 1)))
        .containsExactly("emptied");
  }

  private static List<String> findForeignWorkers(long unusedLoadId, CatalogHistory history) {
    Placement placement =
        Placement.create(
            Stream.of("current", "emptied", "down-0", "down-1")
                .map(nodeId -> new Placement.Node(nodeId, nodeId, 1))
                .toList());
    CatalogState state =
        CatalogState.EMPTY
            .applyChanges(
                List.of(new Change.Initialize(placement, User.createAdministrator("admin", ""))))
            .applyEntry(CatalogHistory.toStartOffset(CatalogHistory.MIN_ID_OFFSET), List.of())
            .applyEntry(
                CatalogHistory.toConfirmationOffset(CatalogHistory.MIN_ID_OFFSET), List.of())
            .applyEntry(CatalogHistory.MIN_ID_OFFSET, List.of());
    ClusterInventory inventory =
        new ClusterInventory(
            Map.of("emptied", Map.of(unusedLoadId, BucketSet.of(IntStream.of(0)))),
            Map.of(
                "current", new Inventory(List.of(), List.of(), state.history(), 0),
                "emptied", new Inventory(List.of(), List.of(), history, 0)),
            Map.of(),
            Map.of());
    return new RestoreDetector(state, inventory, state).listWorkers(WorkerVerdict.FOREIGN);
  }
}
