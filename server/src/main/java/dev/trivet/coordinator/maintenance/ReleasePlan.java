package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableHistory;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.node.SpaceGuard;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableSpace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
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
  static final double MIN_FREE_FRACTION = 2 * SpaceGuard.MIN_FREE_FRACTION;

  /**
   * The limit for a shortage that only substitute copies or merges cause, because it is temporary.
   */
  static final double MIN_FREE_FRACTION_WITH_SUBSTITUTES = 1.25 * SpaceGuard.MIN_FREE_FRACTION;

  /** The expiry of each commit would otherwise be an entry, and cause a round. */
  private static final double EXPIRY_SLACK_FRACTION = 0.01;

  /** What one table's history counts toward a limit, and the time of its oldest removal. */
  private record Share(long tableId, long weight, long oldestMicros) {}

  private final CatalogState state;
  private final Set<Long> pinnedIds;
  private final Map<Long, TableHistory> remaining;
  private final Map<Long, Long> untilMicrosByTable = new TreeMap<>();
  private final Map<Long, String> reasonsByTable = new TreeMap<>();
  private final Map<Long, String> abortReasonsByLoad = new TreeMap<>();
  private final long expiryMicros;
  private final boolean hasExpired;

  /**
   * Open snapshots keep the files of {@code pinnedIds}. {@code workers} has the last status of each
   * worker that the leader knows of, whether or not it is up.
   */
  ReleasePlan(
      CatalogState state,
      long nowMicros,
      Map<String, Inventory> inventories,
      Set<Long> pinnedIds,
      List<WorkerStatus> workers) {
    this.state = state;
    this.pinnedIds = pinnedIds;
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
    limitDroppedTables();
    limitTotal(_ -> 1, MAX_LOAD_COUNT, "loads");
    sumMemberMemory(workers)
        .ifPresent(
            memoryBytes ->
                limitTotal(
                    load -> load.buckets().size(),
                    memoryBytes / MEMORY_BYTES_PER_SECTION / ReplicaMap.REPLICA_COUNT,
                    "sections"));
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

  /** Returns no changes if there is nothing to release or abort. */
  List<Change> createChanges() {
    List<Change> changes = new ArrayList<>();
    if (hasExpired || !untilMicrosByTable.isEmpty()) {
      changes.add(
          new Change.Require(
              List.of(Precondition.SameRetention.of(state, untilMicrosByTable.keySet()))));
      changes.add(new Change.ReleaseHistory(expiryMicros, untilMicrosByTable));
    }
    if (!abortReasonsByLoad.isEmpty()) {
      changes.add(new Change.AbortLoads(List.copyOf(abortReasonsByLoad.keySet())));
    }
    return changes;
  }

  /** Returns, by load id, why each merge is aborted in place of a release. */
  Map<Long, String> getAbortReasons() {
    return abortReasonsByLoad;
  }

  /** Returns, by table id, which times are released before they expire, and why. */
  Map<Long, String> getReasons() {
    return reasonsByTable;
  }

  /** Returns nothing if the memory of a member is unknown. */
  private OptionalLong sumMemberMemory(List<WorkerStatus> workers) {
    Placement placement = Objects.requireNonNull(state.placement());
    List<WorkerStatus> members =
        workers.stream().filter(worker -> placement.isMember(worker.getNodeId())).toList();
    return members.size() == placement.nodes().size()
        ? OptionalLong.of(members.stream().mapToLong(WorkerStatus::memoryBytes).sum())
        : OptionalLong.empty();
  }

  /** An owner's tables without any file go first, because they cost it only a definition. */
  private void limitDroppedTables() {
    Set<Long> idsWithFiles =
        remaining.keySet().stream()
            .filter(id -> streamLoads(id).findAny().isPresent())
            .collect(Collectors.toSet());
    releaseExcess(
        history -> history.dropped() == null ? 0 : 1,
        MAX_DROPPED_TABLE_COUNT,
        Comparator.comparing((Share share) -> idsWithFiles.contains(share.tableId))
            .thenComparingLong(Share::oldestMicros),
        "over " + MAX_DROPPED_TABLE_COUNT + " tables were dropped");
  }

  /** An owner's largest table goes first, so that it cannot displace the others. */
  private void limitTotal(ToLongFunction<StoredLoad> getWeight, long limit, String noun) {
    releaseExcess(
        history -> history.streamStoredLoads().mapToLong(getWeight).sum(),
        limit,
        Comparator.comparingLong(Share::weight).reversed(),
        "over %d %s are retained".formatted(limit, noun));
  }

  /**
   * Files that are neither retained nor {@code isUsed} count as free, because a round deletes them.
   * So do damaged files, and those of unfinished rewrites and of queries. A worker that lacks a
   * disk causes no release: repair fills its other disks, and a mount may end that shortage.
   */
  private void freeSpace(String nodeId, Inventory inventory, LongPredicate isUsed) {
    TableSpace space = inventory.space();
    double missingBytes =
        space.computeShortageBytes(MIN_FREE_FRACTION) - space.damagedBytes() - space.rewriteBytes();
    if (missingBytes <= 0 || !space.hasAllDisks()) {
      return;
    }
    Map<Long, Long> unusedBytes = selectStoredBytes(inventory, isUsed.negate());
    ToLongFunction<TableHistory> getRetainedBytes =
        history ->
            history
                .streamStoredLoads()
                .mapToLong(load -> unusedBytes.getOrDefault(load.loadId(), 0L))
                .sum();
    String reason =
        "worker %s has only %d of %d bytes free"
            .formatted(nodeId, space.freeBytes(), space.capacityBytes());
    long maxTemporaryBytes =
        (long) ((MIN_FREE_FRACTION - MIN_FREE_FRACTION_WITH_SUBSTITUTES) * space.capacityBytes());
    long temporaryBytes =
        Math.min(
            sumSubstituteBytes(state, nodeId, inventory) + sumReplacedBytes(inventory),
            maxTemporaryBytes);
    Map<Long, Long> mergeBytes = selectStoredBytes(inventory, this::isRunningMerge);
    long bytesAfterAbort =
        (long) (sumValues(unusedBytes) + temporaryBytes + sumValues(mergeBytes) - missingBytes);
    long allowedBytes =
        bytesAfterAbort - Math.max(0, temporaryBytes + sumValues(mergeBytes) - maxTemporaryBytes);
    // MergeSpace cannot foresee the removals and loads that follow the start of a merge.
    if (bytesAfterAbort > Math.max(0, allowedBytes)
        && remaining.values().stream().mapToLong(getRetainedBytes).sum()
            > Math.max(0, allowedBytes)) {
      mergeBytes.keySet().forEach(loadId -> abortReasonsByLoad.put(loadId, reason));
      allowedBytes = bytesAfterAbort;
    }
    releaseExcess(
        getRetainedBytes,
        Math.max(0, allowedBytes),
        Comparator.comparingLong(Share::oldestMicros),
        reason);
  }

  private boolean isRunningMerge(long loadId) {
    LoadRecord load = state.runningLoads().get(loadId);
    return load != null && load.compaction();
  }

  /** Returns the space of the replaced loads that snapshots still read. */
  private long sumReplacedBytes(Inventory inventory) {
    Set<Long> replacedIds = new HashSet<>(pinnedIds);
    replacedIds.removeAll(state.getStoredLoads().keySet());
    return sumValues(selectStoredBytes(inventory, replacedIds::contains));
  }

  /** Returns the size of each load of {@code inventory} that {@code isSelected}, by load id. */
  private static Map<Long, Long> selectStoredBytes(Inventory inventory, LongPredicate isSelected) {
    return inventory.loads().stream()
        .filter(load -> isSelected.test(load.loadId()))
        .collect(Collectors.toMap(LoadInventory::loadId, LoadInventory::storedBytes));
  }

  private static long sumValues(Map<Long, Long> bytesByLoad) {
    return bytesByLoad.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the size of the worker's sections whose buckets have their homes on other workers. */
  static long sumSubstituteBytes(CatalogState state, String nodeId, Inventory inventory) {
    Map<Long, StoredLoad> storedLoads = state.getStoredLoads();
    long substituteBytes = 0;
    for (LoadInventory load : inventory.loads()) {
      StoredLoad stored = storedLoads.get(load.loadId());
      if (stored != null) {
        List<List<String>> homes =
            Objects.requireNonNull(state.placement())
                .withCoarserBuckets(state.getReplicaMap(stored).getBucketCount())
                .homes();
        substituteBytes +=
            load.files().stream()
                .flatMap(file -> file.getBytesByBucket().entrySet().stream())
                .filter(section -> stored.buckets().contains(section.getKey()))
                .filter(section -> !homes.get(section.getKey()).contains(nodeId))
                .mapToLong(Map.Entry::getValue)
                .sum();
      }
    }
    return substituteBytes;
  }

  /**
   * Releases removals until the histories weigh at most {@code limit}. Each comes from the owner
   * with the largest total, so that no role can displace the data of one that retains less, and is
   * the oldest of that owner's first table in {@code order}.
   */
  private void releaseExcess(
      ToLongFunction<TableHistory> getWeight, long limit, Comparator<Share> order, String reason) {
    long excess = remaining.values().stream().mapToLong(getWeight).sum() - limit;
    if (excess <= 0) {
      return;
    }
    Map<Long, Long> weightsByOwner = new TreeMap<>();
    Map<Long, Queue<Share>> sharesByOwner = new HashMap<>();
    Map<Long, Long> ownerIds = collectOwnerIds();
    LongUnaryOperator addShare =
        tableId -> {
          TableHistory history = remaining.get(tableId);
          long weight = history == null ? 0 : getWeight.applyAsLong(history);
          if (history != null && weight > 0) {
            long ownerId = ownerIds.getOrDefault(tableId, ObjectIds.NONE);
            weightsByOwner.merge(ownerId, weight, Long::sum);
            sharesByOwner
                .computeIfAbsent(
                    ownerId, _ -> new PriorityQueue<>(order.thenComparingLong(Share::tableId)))
                .add(new Share(tableId, weight, history.streamRemovalMicros().min().orElseThrow()));
          }
          return weight;
        };
    for (long tableId : remaining.keySet()) {
      long _ = addShare.applyAsLong(tableId);
    }
    while (excess > 0) {
      long ownerId =
          Collections.max(weightsByOwner.entrySet(), Map.Entry.comparingByValue()).getKey();
      Share share = Objects.requireNonNull(sharesByOwner.get(ownerId)).remove();
      weightsByOwner.merge(ownerId, -share.weight, Long::sum);
      releaseTable(share.tableId, share.oldestMicros, reason);
      excess -= share.weight - addShare.applyAsLong(share.tableId);
    }
  }

  /** Returns the owner of each live or dropped table, by table id. */
  private Map<Long, Long> collectOwnerIds() {
    return Stream.concat(
            state.tables().values().stream(),
            state.retention().listDroppedTables().stream().map(TableHistory.DroppedTable::table))
        .collect(Collectors.toMap(Table::id, Table::getOwnerId));
  }

  private void releaseTable(long tableId, long micros, String reason) {
    untilMicrosByTable.merge(tableId, micros, Math::max);
    reasonsByTable.put(
        tableId, "before %s, because %s".formatted(Retention.toInstant(micros), reason));
    remaining.computeIfPresent(tableId, (_, history) -> history.releaseUntil(micros).orElse(null));
  }

  private Stream<StoredLoad> streamLoads(long tableId) {
    return Stream.ofNullable(remaining.get(tableId)).flatMap(TableHistory::streamStoredLoads);
  }
}
