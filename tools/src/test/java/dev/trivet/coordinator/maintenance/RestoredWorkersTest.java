package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.User;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.storage.BucketSet;
import dev.trivet.storage.CatalogHistory;
import dev.trivet.storage.StorageMessages.Inventory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Of three workers that confirmed a removal, "a" is current, "b" restored and "c" down. */
class RestoredWorkersTest {
  private static final List<String> NODE_IDS = List.of("a", "b", "c");

  @Test
  void restoredWorkerWithoutUnusedLoadsDoesNotBecomeTheSecondCurrentOne() {
    assertThat(compareWorkers(Map.of(), List.of()).findLaggingWorkers()).isEmpty();
  }

  @Test
  void restoredWorkerKeepsItsLoadsAfterTheLateOneHasASubstitute() {
    RestoredWorkers restored =
        compareWorkers(Map.of(1L, BucketSet.of(IntStream.of(0))), List.of("c"));

    assertThat(restored.findSuspectedWorkers()).containsExactly("b");
  }

  /** Here "b" was down during a start and the removal, which only "a" and "c" confirmed. */
  @Test
  void workerThatMissedAStartIsNotForeignWhileAnotherIsDown() {
    RestoredWorkers base = compareWorkers(Map.of(1L, BucketSet.of(IntStream.of(0))), List.of());
    long idOffset = CatalogHistory.MIN_ID_OFFSET;
    CatalogState state =
        base.state()
            .applyEntry(CatalogHistory.toStartOffset(idOffset), List.of())
            .applyEntry(CatalogHistory.toConfirmationOffset(idOffset), List.of())
            .applyEntry(idOffset, List.of(new Change.ConfirmRemoval(10, List.of("a", "c"))));
    CatalogHistory history = state.history();
    ClusterInventory inventory =
        new ClusterInventory(
            base.inventory().loadsByNode(),
            Map.of("a", new Inventory(List.of(), List.of(), history, 0, 10), "b", createReply(5)),
            Map.of(),
            Map.of());
    RestoredWorkers restored = new RestoredWorkers(state, inventory, state);

    ExpectedFailure.assertBugShows(
        562, "Expecting empty", () -> assertThat(restored.findForeignWorkers()).isEmpty());
  }

  private static RestoredWorkers compareWorkers(
      Map<Long, BucketSet> unusedLoads, List<String> replacedIds) {
    Placement placement =
        Placement.create(NODE_IDS.stream().map(id -> new Placement.Node(id, id, 1)).toList());
    CatalogState state =
        CatalogState.EMPTY.applyChanges(
            List.of(
                new Change.Initialize(placement, User.createAdministrator("admin", "")),
                new Change.ConfirmRemoval(9, NODE_IDS),
                new Change.ReplaceNodes(replacedIds)));
    ClusterInventory inventory =
        new ClusterInventory(
            Map.of("a", Map.of(), "b", unusedLoads),
            Map.of("a", createReply(9), "b", createReply(5)),
            Map.of(),
            Map.of());
    return new RestoredWorkers(state, inventory, state);
  }

  private static Inventory createReply(long removalVersion) {
    return new Inventory(List.of(), List.of(), CatalogHistory.EMPTY, 0, removalVersion);
  }
}
