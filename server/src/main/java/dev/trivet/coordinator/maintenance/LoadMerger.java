package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.raft.RaftCatalog;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.transaction.CompactionBarrier;
import dev.trivet.coordinator.transaction.LoadReplicas;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.io.Clock;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.HiddenColumn;
import dev.trivet.storage.table.StoredColumns;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Rewrites loads as one, and commits that. It gives up in favor of a concurrent DELETE, UPDATE or
 * ALTER TABLE, so that none of them fails.
 */
record LoadMerger(
    RaftCatalog catalog,
    Transactions transactions,
    Membership membership,
    Transport transport,
    Clock clock) {
  /** How long a finished merge waits for the running statement of a long transaction. */
  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Merges those of the loads {@code sourceIds} that the table still has, without their deleted
   * rows.
   *
   * @param unaffectedIds running deletion loads that mark no row of the sources
   * @return whether it committed
   */
  boolean mergeRows(Table table, List<Long> sourceIds, List<Long> unaffectedIds) {
    UnaffectedRowChanges unaffected =
        new UnaffectedRowChanges(unaffectedIds, () -> fetchOpenRowChanges(table), sourceIds, clock);
    CompactionBarrier barrier =
        new CompactionBarrier(catalog, clock, table, unaffected::isUnaffected);
    return !barrier.hasLongRowChange()
        && runAsLoad(
            table,
            loadId ->
                (barrier.awaitRowChanges() || unaffected.areAllUnaffected())
                    && writeRows(table.id(), sourceIds, unaffected, loadId, barrier));
  }

  /** Returns the row changes that a merge must avoid, because it cannot wait for their end. */
  OpenRowChanges findOpenRowChanges(Table table) {
    Set<Long> longIds = transactions.getBarrier(table, List.of()).listLongRowChanges();
    return longIds.isEmpty()
        ? OpenRowChanges.NONE
        : fetchOpenRowChanges(table).addRunningStatements(longIds);
  }

  private OpenRowChanges fetchOpenRowChanges(Table table) {
    return OpenRowChanges.fetch(transport, catalog.getLocalState(), table.id());
  }

  /** Merges the deletion loads {@code sourceIds}, if the table still has them all. */
  void mergeDeletions(Table table, List<Long> sourceIds) {
    try (CatalogSnapshot snapshot = openTableSnapshot(table.id())) {
      if (snapshot.getState().getLiveLoads().keySet().containsAll(sourceIds)) {
        TableVersion source = snapshot.getTableVersion(table.id()).selectDeletionLoads(sourceIds);
        runAsLoad(
            table,
            loadId ->
                new Merge(snapshot, source, Deletions.LAYOUT, loadId).commit(List.of(), List.of()));
      }
    }
  }

  /**
   * Registers a compaction for {@code action}, and aborts it unless that returns true for a commit.
   */
  private boolean runAsLoad(Table table, LongPredicate action) {
    long loadId = transactions.registerLoad(table, null, true, false).loadId();
    boolean isCommitted = false;
    try {
      isCommitted = action.test(loadId);
      return isCommitted;
    } finally {
      if (isCommitted) {
        transactions.releaseLoad(loadId);
      } else {
        transactions.abortLoads(List.of(loadId));
      }
    }
  }

  /** Its other tables are empty, so that their replaced files are deleted during a long merge. */
  private CatalogSnapshot openTableSnapshot(long tableId) {
    return catalog.openTableSnapshot(snapshot -> snapshot.getTable(tableId));
  }

  private boolean writeRows(
      long tableId,
      List<Long> sourceIds,
      UnaffectedRowChanges unaffected,
      long loadId,
      CompactionBarrier barrier) {
    long startNanos = clock.getNanoTime();
    try (CatalogSnapshot snapshot = openTableSnapshot(tableId)) {
      Table table = snapshot.getTable(tableId);
      Map<Long, StoredLoad> loads = snapshot.getState().getLiveLoads();
      List<StoredLoad> sources =
          sourceIds.stream().map(loads::get).filter(Objects::nonNull).toList();
      if (sources.isEmpty()) {
        return false;
      }
      Merge merge =
          new Merge(
              snapshot,
              snapshot.getTableVersion(tableId).withLoads(sources),
              table.layout(),
              loadId);
      if (!unaffected.areAllUnaffected()
          && !barrier.awaitLongRowChanges(Duration.ofNanos(clock.getNanoTime() - startNanos))) {
        return false;
      }
      List<Long> pauseIds = new ArrayList<>();
      try {
        return pauseRowChanges(table, barrier, unaffected, pauseIds)
            && merge.commit(
                unaffected.getDeletionLoadIds(),
                List.of(
                    Precondition.SameDefinition.of(table),
                    Precondition.SameDeletions.of(
                        tableId,
                        sources.stream()
                            .collect(
                                Collectors.toMap(StoredLoad::loadId, StoredLoad::deletions)))));
      } finally {
        transactions.abortLoads(pauseIds);
      }
    }
  }

  /**
   * Adds registrations to {@code pauseIds}, each of which pauses new row changes again so that the
   * running ones can end. Returns whether they have ended.
   */
  private boolean pauseRowChanges(
      Table table,
      CompactionBarrier barrier,
      UnaffectedRowChanges unaffected,
      List<Long> pauseIds) {
    long startNanos = clock.getNanoTime();
    do {
      if (barrier.hasRowChange()) {
        pauseIds.add(transactions.registerLoad(table, null, true, false).loadId());
      }
      if (barrier.awaitRowChanges()) {
        return true;
      }
    } while (unaffected.areAllUnaffected()
        && clock.getSecondsSince(startNanos) < STATEMENT_TIMEOUT.toSeconds());
    return false;
  }

  /** A merged load that is durable on two workers. */
  private final class Merge {
    private final Placement placement;
    private final TableVersion source;
    private final LoadReplicas replicas;
    private final StoredColumns columns;

    Merge(CatalogSnapshot snapshot, TableVersion source, TableLayout layout, long loadId) {
      this.source = source;
      columns = StoredColumns.ofStoredOrigins(layout);
      placement = snapshot.getPlacement();
      replicas =
          new LoadReplicas(
              transport,
              membership,
              Table.createEmpty(
                  source.tableId(),
                  source.tableName(),
                  HiddenColumn.extendLayout(layout, HiddenColumn.STORED_COUNT)),
              loadId,
              placement,
              LoadReplicas.chooseNodes(
                  membership, placement, source.tableName(), membership.getDegradedIds()));
      replicas.compactRows(
          source,
          membership.getUpWorkers().stream()
              .min(
                  Comparator.comparing(WorkerStatus::isDegraded)
                      .thenComparingDouble(MoveThrottle::getBytesPerSecond))
              .map(MoveThrottle::getBytesPerSecond)
              .orElseThrow());
    }

    /** Returns true, or throws. */
    boolean commit(List<Long> unaffectedIds, List<Precondition> preconditions) {
      replicas.confirmCopies(placement);
      StoredLoad merged = replicas.getStoredLoad().withColumns(columns);
      List<Long> sourceIds = source.loads().stream().map(StoredLoad::loadId).toList();
      long version =
          catalog.commitChanges(
              List.of(
                  new Change.RequireEpoch(placement.epoch()),
                  new Change.RequireRunning(merged.loadId()),
                  new Change.Require(preconditions),
                  new Change.CompactLoads(
                      source.tableId(),
                      sourceIds,
                      merged,
                      replicas.getReplicaMap(),
                      unaffectedIds)));
      transactions.recordCommit(version, replicas.streamHolderIds(), true);
      return true;
    }
  }
}
