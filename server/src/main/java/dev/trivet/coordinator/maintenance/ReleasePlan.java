package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.TableHistory;
import dev.trivet.node.SpaceGuard;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StoredLoad;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What one round gives up of the past: the expired times, and more if a limit is exceeded. */
final class ReleasePlan {
  /** A table's commit times take 16 bytes each. This is 45 days of a load every 30 s. */
  static final int MAX_COMMIT_COUNT = 1 << 17;

  /** Each has its statistics in the catalog. */
  static final int MAX_DROPPED_TABLE_COUNT = 1024;

  /** Every round compares each load with the inventories, and each has open files. */
  static final int MAX_LOAD_COUNT = 4096;

  /**
   * Keeps the indexes of retained sections, about 1 KB each, within an eighth of a worker's memory.
   */
  private static final long MEMORY_BYTES_PER_SECTION = 8 << 10;

  /** Twice the fraction at which a worker's writes wait, so that they rarely do. */
  private static final double MIN_FREE_FRACTION = 2 * SpaceGuard.MIN_FREE_FRACTION;

  /** The expiry of each commit would otherwise be an entry, and cause a round. */
  private static final double EXPIRY_SLACK_FRACTION = 0.01;

  private final Map<Long, TableHistory> remaining;
  private final Map<Long, Long> untilMicrosByTable = new TreeMap<>();
  private final Map<Long, String> reasonsByTable = new TreeMap<>();
  private final long expiryMicros;
  private final boolean hasExpired;

  /**
   * Open snapshots keep the files of {@code pinnedIds}. {@code memoryBytes} is that of all workers.
   */
  ReleasePlan(
      CatalogState state,
      long nowMicros,
      Map<String, Inventory> inventories,
      Set<Long> pinnedIds,
      long memoryBytes) {
    Retention retention = state.retention();
    expiryMicros = Retention.computeExpiryMicros(state, nowMicros);
    long slackMicros = (long) (EXPIRY_SLACK_FRACTION * (nowMicros - expiryMicros));
    remaining = new TreeMap<>(retention.histories());
    hasExpired =
        retention.findOldestMicros().orElse(Long.MAX_VALUE) <= expiryMicros - slackMicros
            || remaining.values().stream()
                .flatMapToLong(TableHistory::streamRemovalMicros)
                .anyMatch(micros -> micros <= expiryMicros);
    retention
        .findExcessCommits(MAX_COMMIT_COUNT)
        .forEach(
            (tableId, micros) ->
                releaseTable(tableId, micros, "it has over " + MAX_COMMIT_COUNT + " commits"));
    retention.listDroppedTables().stream()
        .skip(MAX_DROPPED_TABLE_COUNT)
        .forEach(
            dropped ->
                releaseTable(
                    dropped.table().id(),
                    dropped.dropMicros(),
                    "over " + MAX_DROPPED_TABLE_COUNT + " tables were dropped"));
    limitTotal(_ -> 1, MAX_LOAD_COUNT, "loads");
    limitTotal(
        load -> load.buckets().size(),
        memoryBytes / MEMORY_BYTES_PER_SECTION / ReplicaMap.REPLICA_COUNT,
        "sections");
    Set<Long> usedIds = new HashSet<>(state.getLiveLoads().keySet());
    usedIds.addAll(state.runningLoads().keySet());
    inventories.forEach(
        (nodeId, inventory) ->
            freeSpace(
                nodeId,
                inventory,
                loadId ->
                    usedIds.contains(loadId)
                        || pinnedIds.contains(loadId)
                        || !state.history().containsEntry(loadId)));
  }

  Optional<Change> createChange() {
    return hasExpired || !untilMicrosByTable.isEmpty()
        ? Optional.of(new Change.ReleaseHistory(expiryMicros, untilMicrosByTable))
        : Optional.empty();
  }

  /** Returns, by table id, which times are released before they expire, and why. */
  Map<Long, String> getReasons() {
    return reasonsByTable;
  }

  /**
   * The table with the largest share gives up its oldest, so that it cannot displace the others.
   */
  private void limitTotal(ToLongFunction<StoredLoad> getWeight, long limit, String noun) {
    Map<Long, Long> weights = new TreeMap<>();
    remaining.keySet().forEach(id -> weights.put(id, streamLoads(id).mapToLong(getWeight).sum()));
    while (weights.values().stream().mapToLong(Long::longValue).sum() > limit) {
      long tableId = Collections.max(weights.entrySet(), Map.Entry.comparingByValue()).getKey();
      releaseTable(
          tableId, findOldestRemoval(tableId), "over %d %s are retained".formatted(limit, noun));
      weights.put(tableId, streamLoads(tableId).mapToLong(getWeight).sum());
    }
  }

  /**
   * Files that are neither retained nor {@code isUsed} count as free, because a round deletes them.
   */
  private void freeSpace(String nodeId, Inventory inventory, LongPredicate isUsed) {
    long capacityBytes = inventory.getCapacityBytes();
    double missingBytes = MIN_FREE_FRACTION * capacityBytes - inventory.freeBytes();
    if (missingBytes <= 0) {
      return;
    }
    Map<Long, Long> unusedBytes =
        inventory.loads().stream()
            .filter(load -> !isUsed.test(load.loadId()))
            .collect(Collectors.toMap(LoadInventory::loadId, LoadInventory::storedBytes));
    double allowedBytes =
        Math.max(0, unusedBytes.values().stream().mapToLong(Long::longValue).sum() - missingBytes);
    ToLongFunction<Long> getBytes =
        tableId ->
            streamLoads(tableId)
                .mapToLong(load -> unusedBytes.getOrDefault(load.loadId(), 0L))
                .sum();
    while (remaining.keySet().stream().mapToLong(getBytes).sum() > allowedBytes) {
      long tableId =
          remaining.keySet().stream()
              .filter(id -> getBytes.applyAsLong(id) > 0)
              .min(Comparator.comparingLong(this::findOldestRemoval))
              .orElseThrow();
      releaseTable(
          tableId,
          findOldestRemoval(tableId),
          "worker %s has only %d of %d bytes free"
              .formatted(nodeId, inventory.freeBytes(), capacityBytes));
    }
  }

  private void releaseTable(long tableId, long micros, String reason) {
    untilMicrosByTable.merge(tableId, micros, Math::max);
    reasonsByTable.put(
        tableId, "before %s, because %s".formatted(Retention.toInstant(micros), reason));
    remaining.computeIfPresent(tableId, (_, history) -> history.releaseUntil(micros).orElse(null));
  }

  private long findOldestRemoval(long tableId) {
    return Objects.requireNonNull(remaining.get(tableId)).streamRemovalMicros().min().orElseThrow();
  }

  private Stream<StoredLoad> streamLoads(long tableId) {
    return Stream.ofNullable(remaining.get(tableId)).flatMap(TableHistory::streamStoredLoads);
  }
}
