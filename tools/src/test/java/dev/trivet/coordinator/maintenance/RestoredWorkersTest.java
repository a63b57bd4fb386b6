package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.User;
import dev.trivet.storage.BucketSet;
import dev.trivet.storage.CatalogHistory;
import dev.trivet.storage.StorageMessages.Inventory;
import java.util.HashMap;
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
    RestoredWorkers restored = compareAfterStart(5, Map.of());

    assertThat(restored.findForeignWorkers()).isEmpty();
    assertThat(restored.findSuspectedWorkers()).containsExactly("b");
    assertThat(restored.findLaggingWorkers()).isEmpty();
  }

  @Test
  void lossOfAnEarlierConfirmationIsForeignWhetherAnotherIsDownOrEmpty() {
    assertThat(compareAfterStart(9, Map.of()).findForeignWorkers()).containsExactly("b");
    RestoredWorkers restored =
        compareAfterStart(9, Map.of("a", createReply(0), "c", createReply(0)));

    assertThat(restored.findForeignWorkers()).containsExactly("b");
    assertThat(restored.findLaggingWorkers()).doesNotContain("b");
  }

  /** "b" reports version 5, lacks a confirmed start, and has confirmed {@code confirmedVersion}. */
  private static RestoredWorkers compareAfterStart(
      long confirmedVersion, Map<String, Inventory> otherReplies) {
    long idOffset = CatalogHistory.MIN_ID_OFFSET;
    CatalogState state =
        createState(confirmedVersion, List.of())
            .applyEntry(CatalogHistory.toStartOffset(idOffset), List.of())
            .applyEntry(CatalogHistory.toConfirmationOffset(idOffset), List.of())
            .applyEntry(idOffset, List.of(new Change.ConfirmRemoval(10, List.of("a", "c"))));
    Map<String, Inventory> replies = new HashMap<>(otherReplies);
    replies.putIfAbsent("a", new Inventory(List.of(), List.of(), state.history(), 0, 10));
    replies.put("b", createReply(5));
    ClusterInventory inventory =
        new ClusterInventory(
            Map.of("b", Map.of(1L, BucketSet.of(IntStream.of(0)))), replies, Map.of(), Map.of());
    return new RestoredWorkers(state, inventory, state);
  }

  private static CatalogState createState(long confirmedVersion, List<String> replacedIds) {
    Placement placement =
        Placement.create(NODE_IDS.stream().map(id -> new Placement.Node(id, id, 1)).toList());
    return CatalogState.EMPTY.applyChanges(
        List.of(
            new Change.Initialize(placement, User.createAdministrator("admin", "")),
            new Change.ConfirmRemoval(confirmedVersion, NODE_IDS),
            new Change.ReplaceNodes(replacedIds)));
  }

  private static RestoredWorkers compareWorkers(
      Map<Long, BucketSet> unusedLoads, List<String> replacedIds) {
    CatalogState state = createState(9, replacedIds);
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
