package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.User;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableSpace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Builds a catalog with one live load, and the workers' replies. Each letter is a node id. */
final class RestoreScenario {
  /** How a reply differs from one with the catalog's history and only its live load. */
  enum Trait {
    UNUSED_LOAD,
    UNKNOWN_LOAD,
    NO_LIVE_LOAD,
    KNOWS_MISSING_LOAD,
    NO_START,
    NEWER_HISTORY,
    SINGLE_RECORD
  }

  private static final long LIVE_LOAD_ID = 1;
  private static final long UNUSED_LOAD_ID = 2;
  private static final long UNKNOWN_VERSION = 1000;
  private static final BucketSet BUCKETS = BucketSet.of(IntStream.of(0));

  private final Map<String, Map<Long, BucketSet>> loadsByNode = new HashMap<>();
  private final Map<String, Inventory> replies = new HashMap<>();
  private CatalogState state;

  RestoreScenario(String memberIds) {
    Placement placement =
        Placement.create(
            splitIds(memberIds).stream().map(id -> new Placement.Node(id, id, 1)).toList());
    Table table = Table.createEmpty(1, "t", Deletions.LAYOUT);
    List<StoredLoad> loads = List.of(new StoredLoad(LIVE_LOAD_ID, 1, BUCKETS, 0, 1));
    state =
        CatalogState.EMPTY
            .applyChanges(
                List.of(new Change.Initialize(placement, User.createAdministrator("admin", ""))))
            .applyChanges(List.of())
            .replaceTables(List.of(table.withLoads(loads, table.statistics())), List.of());
  }

  RestoreScenario applyChange(Change change) {
    state = state.applyChanges(List.of(change));
    return this;
  }

  /** A {@code version} above all earlier ones is that of a removal. */
  RestoreScenario confirmVersion(long version, String nodeIds) {
    return applyChange(new Change.ConfirmRemoval(version, splitIds(nodeIds)));
  }

  RestoreScenario addSubstitutes(String replacedIds) {
    return applyChange(new Change.ReplaceNodes(splitIds(replacedIds)));
  }

  /** Adds a start of the coordinators whose confirmation is the entry {@code version}. */
  RestoreScenario confirmStart(long version) {
    long idOffset = CatalogHistory.MIN_ID_OFFSET;
    while (state.version() < version - 1) {
      state = state.applyEntry(CatalogHistory.toStartOffset(idOffset), List.of());
    }
    state = state.applyEntry(CatalogHistory.toConfirmationOffset(idOffset), List.of());
    return this;
  }

  RestoreScenario addReplies(String nodeIds, long removalVersion, Trait... traits) {
    Map<Long, BucketSet> loads = new HashMap<>(Map.of(LIVE_LOAD_ID, BUCKETS));
    CatalogHistory history = state.history();
    Set<Long> missingLoadIds = Set.of();
    for (Trait trait : traits) {
      switch (trait) {
        case UNUSED_LOAD -> loads.put(UNUSED_LOAD_ID, BUCKETS);
        case UNKNOWN_LOAD -> loads.put(UNKNOWN_VERSION, BUCKETS);
        case NO_LIVE_LOAD -> loads.remove(LIVE_LOAD_ID);
        case KNOWS_MISSING_LOAD -> missingLoadIds = Set.of(LIVE_LOAD_ID);
        case NO_START -> history = CatalogHistory.EMPTY;
        case NEWER_HISTORY -> history = history.withEntry(CatalogHistory.NO_ID, UNKNOWN_VERSION);
        case SINGLE_RECORD -> history = history.withSingleRecord(UNKNOWN_VERSION);
      }
    }
    for (String nodeId : splitIds(nodeIds)) {
      loadsByNode.put(nodeId, loads);
      replies.put(
          nodeId,
          new Inventory(
              List.of(),
              List.of(),
              history,
              0,
              TableSpace.UNKNOWN,
              removalVersion,
              missingLoadIds));
    }
    return this;
  }

  RestoreDetector createDetector() {
    return new RestoreDetector(
        state, new ClusterInventory(loadsByNode, replies, Map.of(), Map.of()), state);
  }

  private static List<String> splitIds(String nodeIds) {
    return nodeIds.chars().mapToObj(Character::toString).toList();
  }
}
