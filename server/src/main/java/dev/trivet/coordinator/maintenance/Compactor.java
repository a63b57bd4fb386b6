package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.storage.table.StoredLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges a table's loads of one {@link CompactionTier}, since a scan pays seeks for each. It also
 * rewrites each load that has many deleted rows, or predates a split or file format 2.
 */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  /** A large rewrite that keeps failing, as on a full disk, takes at most a tenth of the time. */
  private static final int RETRY_DELAY_RATIO = 9;

  /**
   * Bounds the wasted space and scan time. A rewrite then copies nine rows for each deleted one.
   */
  private static final double MAX_DELETED_FRACTION = 0.1;

  /** Every worker syncs a file for each merge, and an internal table gets loads without end. */
  private static final int MIN_INTERNAL_LOAD_COUNT = 48;

  private static final Duration QUIET_PERIOD = Duration.ofSeconds(10);

  private static final Duration MIN_DISK_FULL_DELAY = Duration.ofSeconds(30);

  /** A table's loads, and when this compactor first saw them. */
  private record Observation(List<StoredLoad> loads, long sinceNanos) {}

  private record RewriteWait(boolean isSplit, String message) {}

  private final Map<Long, Observation> observations = new HashMap<>();
  private final Map<Long, BulkLoadDetector> bulkLoadDetectors = new HashMap<>();
  private final Map<Long, Long> retryNanosByTable = new HashMap<>();

  /** The tables whose last merge of rows has failed beside a long row change. */
  private final Set<Long> failedTableIds = new HashSet<>();

  /** The sources of merges that lacked space. Other loads of their tables go first. */
  private final Map<Long, Long> retryNanosByLoad = new HashMap<>();

  /** For each table that has a load whose required rewrite lacks space. */
  private final Map<Long, RewriteWait> waitsByTable = new ConcurrentHashMap<>();

  private final CompactionTier tier;
  private final Clock clock;
  private final LoadMerger merger;
  private final Supplier<MergeSpace> getSpace;

  Compactor(CompactionTier tier, LoadMerger merger, Supplier<MergeSpace> getSpace) {
    this.tier = tier;
    this.merger = merger;
    this.getSpace = getSpace;
    clock = merger.clock();
  }

  /**
   * Compacts each table once. The large tier stops after one table, and goes on in the round that
   * its commit causes.
   */
  void compactTables(CatalogSnapshot snapshot, Set<Long> format1LoadIds) {
    Set<Long> tableIds = snapshot.getTables().stream().map(Table::id).collect(Collectors.toSet());
    observations.keySet().retainAll(tableIds);
    bulkLoadDetectors.keySet().retainAll(tableIds);
    waitsByTable.keySet().retainAll(tableIds);
    failedTableIds.retainAll(tableIds);
    retryNanosByTable.values().removeIf(retryNanos -> retryNanos - clock.getNanoTime() <= 0);
    retryNanosByLoad.values().removeIf(retryNanos -> retryNanos - clock.getNanoTime() <= 0);
    TrivetException failure = null;
    for (Table table : snapshot.getTables()) {
      long startNanos = clock.getNanoTime();
      try {
        if (!retryNanosByTable.containsKey(table.id())
            && compactTable(snapshot, table, format1LoadIds)
            && tier == CompactionTier.LARGE) {
          break;
        }
      } catch (TrivetException e) {
        if (tier == CompactionTier.LARGE) {
          delayRetry(table, startNanos);
        }
        // A table whose statements keep defeating its merges must not starve the others.
        failure = e;
        Futures.checkInterrupted();
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Returns why the split or rewrite of each table waits. Thread-safe. */
  Stream<String> streamSpaceWarnings() {
    return waitsByTable.values().stream().map(RewriteWait::message);
  }

  /**
   * For rows and for deletions, runs at most one merge and rewrites at most one outdated load.
   * Returns whether it did any.
   */
  private boolean compactTable(CatalogSnapshot snapshot, Table table, Set<Long> format1LoadIds) {
    boolean isQuiet = isQuiet(table) && !table.isInternal();
    boolean defersMerge = table.isInternal() && table.loads().size() < MIN_INTERNAL_LOAD_COUNT;
    int bucketCount = snapshot.getPlacement().getBucketCount();
    Predicate<StoredLoad> needsSplit =
        load -> snapshot.getState().getReplicaMap(load).getBucketCount() < bucketCount;
    Predicate<StoredLoad> needsRewrite =
        needsSplit.or(
            load ->
                load.deletions().rowCount()
                    > (isQuiet && load.isTiny() ? 0 : MAX_DELETED_FRACTION * load.rowCount()));
    Predicate<List<StoredLoad>> reserveMerge =
        sources ->
            sources.stream().noneMatch(load -> retryNanosByLoad.containsKey(load.loadId()))
                && getSpace.get().tryReserve(snapshot, sources, MergeSpace.OPTIONAL_FRACTION);
    List<RewriteWait> waits = new ArrayList<>();
    Predicate<StoredLoad> reserveRewrite =
        load -> {
          if (!needsRewrite.test(load)) {
            return format1LoadIds.contains(load.loadId()) && reserveMerge.test(List.of(load));
          }
          Optional<String> shortage = reserveRewriteSpace(snapshot, load);
          shortage.ifPresentOrElse(
              cause -> waits.add(describeWait(table, needsSplit.test(load), cause)),
              () -> recordWaits(table, waits));
          return shortage.isEmpty();
        };
    // Deletions come first, so that a rewrite of rows reads few of them.
    boolean mergedDeletions =
        compactLoads(
            table.deletionLoads(),
            limitSources(chooseDeletionSources(table, isQuiet), reserveMerge),
            reserveRewrite,
            sources -> merger.mergeDeletions(table, sources));
    OpenRowChanges openChanges = merger.findOpenRowChanges(table);
    List<StoredLoad> loads = openChanges.selectMovableLoads(table.loads());
    List<StoredLoad> mergeCandidates =
        isBulkLoading(snapshot, table) ? loads.stream().filter(StoredLoad::isTiny).toList() : loads;
    boolean mergedRows =
        compactLoads(
            loads,
            defersMerge
                ? List.of()
                : limitSources(tier.chooseSources(mergeCandidates, isQuiet), reserveMerge),
            reserveRewrite,
            sources -> mergeRows(table, sources, openChanges.getDeletionLoadIds()));
    recordWaits(table, waits);
    return mergedRows || mergedDeletions;
  }

  private static RewriteWait describeWait(Table table, boolean isSplit, String cause) {
    return new RewriteWait(
        isSplit,
        "the %s of a load of table \"%s\" waits: %s"
            .formatted(isSplit ? "bucket split" : "rewrite", table.name(), cause));
  }

  /** Logs only the start of a wait, because every round repeats the attempt. */
  private void recordWaits(Table table, List<RewriteWait> waits) {
    RewriteWait wait = waits.stream().max(Comparator.comparing(RewriteWait::isSplit)).orElse(null);
    if (wait == null) {
      waitsByTable.remove(table.id());
      return;
    }
    RewriteWait previous = waitsByTable.put(table.id(), wait);
    if (previous == null || previous.isSplit != wait.isSplit) {
      LOG.warn(wait.message);
    }
  }

  /**
   * Each new statement of an open transaction defeats a merge, so failed attempts must not take the
   * time of other tables. The first failure causes no delay: the next attempt can avoid the loads
   * of the statement that caused it.
   */
  private void mergeRows(Table table, List<Long> sourceIds, List<Long> unaffectedIds) {
    long startNanos = clock.getNanoTime();
    boolean isCommitted = false;
    try {
      isCommitted = merger.mergeRows(table, sourceIds, unaffectedIds);
    } finally {
      if (isCommitted || unaffectedIds.isEmpty()) {
        failedTableIds.remove(table.id());
      } else if (!failedTableIds.add(table.id())) {
        delayRetry(table, startNanos);
      }
    }
  }

  private void delayRetry(Table table, long startNanos) {
    retryNanosByTable.put(table.id(), computeRetryNanos(startNanos));
  }

  private long computeRetryNanos(long startNanos) {
    long endNanos = clock.getNanoTime();
    return endNanos + RETRY_DELAY_RATIO * (endNanos - startNanos);
  }

  /** Returns {@code sources}, or a merge of their smaller ones for which space is reserved. */
  private List<StoredLoad> limitSources(
      List<StoredLoad> sources, Predicate<List<StoredLoad>> reserveMerge) {
    return sources.isEmpty() || reserveMerge.test(sources)
        ? sources
        : limitSources(
            tier.chooseSources(sources.subList(0, sources.size() * 7 / 8), false), reserveMerge);
  }

  /** Returns the shortage that prevents the reservation, if any. */
  private Optional<String> reserveRewriteSpace(CatalogSnapshot snapshot, StoredLoad load) {
    return retryNanosByLoad.containsKey(load.loadId())
        ? Optional.of("its last attempt found a disk full")
        : getSpace.get().reserveSpace(snapshot, List.of(load), MergeSpace.REQUIRED_FRACTION);
  }

  private void runMerge(List<StoredLoad> sources, Consumer<List<Long>> merge) {
    long startNanos = clock.getNanoTime();
    try {
      merge.accept(sources.stream().map(StoredLoad::loadId).toList());
    } catch (TrivetException e) {
      if (e.getSqlState() == SqlState.DISK_FULL) {
        // This outlasts the delay of the whole table.
        long retryNanos = computeRetryNanos(startNanos) + MIN_DISK_FULL_DELAY.toNanos();
        sources.stream()
            .filter(load -> !load.isTiny())
            .forEach(load -> retryNanosByLoad.put(load.loadId(), retryNanos));
      }
      throw e;
    }
  }

  private boolean compactLoads(
      List<StoredLoad> loads,
      List<StoredLoad> sources,
      Predicate<StoredLoad> reserveRewrite,
      Consumer<List<Long>> merge) {
    if (!sources.isEmpty()) {
      runMerge(sources, merge);
    }
    for (StoredLoad load :
        loads.stream().sorted(Comparator.comparingLong(StoredLoad::rowCount).reversed()).toList()) {
      if (CompactionTier.findTier(load) == tier
          && !sources.contains(load)
          && reserveRewrite.test(load)) {
        runMerge(List.of(load), merge);
        return true;
      }
    }
    return !sources.isEmpty();
  }

  /**
   * Chooses among those of one load, so that a merge keeps no unrelated words for as long as that
   * lives.
   */
  private List<StoredLoad> chooseDeletionSources(Table table, boolean isQuiet) {
    return table.loads().stream()
        .map(load -> Set.copyOf(load.deletions().loadIds()))
        .filter(ids -> ids.size() > 1)
        .distinct()
        .map(
            ids ->
                tier.chooseSources(
                    table.deletionLoads().stream()
                        .filter(load -> ids.contains(load.loadId()))
                        .toList(),
                    isQuiet))
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  private boolean isBulkLoading(CatalogSnapshot snapshot, Table table) {
    Set<Long> runningIds =
        snapshot.getState().runningLoads().values().stream()
            .filter(load -> load.tableId() == table.id() && !load.compaction() && !load.deletion())
            .map(LoadRecord::loadId)
            .collect(Collectors.toSet());
    return bulkLoadDetectors
        .computeIfAbsent(table.id(), _ -> new BulkLoadDetector())
        .observeTable(
            table.loads(),
            runningIds,
            snapshot.getPlacement().getBucketCount(),
            clock.getNanoTime());
  }

  private boolean isQuiet(Table table) {
    Observation observation =
        observations.merge(
            table.id(),
            new Observation(table.loads(), clock.getNanoTime()),
            (old, current) -> old.loads.equals(current.loads) ? old : current);
    return clock.getSecondsSince(observation.sinceNanos) >= QUIET_PERIOD.toSeconds();
  }
}
