package dev.trivet.session.monitoring;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.expression.value.Constants;
import dev.trivet.io.Futures;
import dev.trivet.pgcatalog.CatalogRow;
import dev.trivet.pgcatalog.PgCatalog;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.Services;
import dev.trivet.storage.table.Groups;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.ListInventory;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.WriteSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the entries of a {@link HistoryBuffer} exactly once each. One thread uses it. */
final class HistoryWriter {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryWriter.class);
  private static final int MAX_LOOKUP_COUNT = 1000;

  /** How long one batch waits for the recovery, within the time that a reader waits for it. */
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(3);

  private static final int LOAD_BUFFER_BYTES = 1 << 20;
  private static final long MIN_FREE_BYTES = 64 << 20;
  private static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(2);

  /** A commit of the buffer's oldest {@code entries}, with a load for each series. */
  private record WrittenBatch(List<Long> loadIds, List<HistoryEntry> entries) {}

  private final Services services;
  private final HistoryBuffer buffer;
  private final HistoryJournal journal;
  private final Function<String, List<String>> readColumn;
  private final ExecutorService lookupExecutor =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("history-recovery").factory());

  /** Set from the start of a commit until its outcome is known. */
  private @Nullable WrittenBatch unresolvedBatch;

  /** The search of the stored history for the journal's entries. */
  private @Nullable CompletableFuture<List<HistoryEntry>> runningLookup;

  HistoryWriter(
      Services services,
      HistoryBuffer buffer,
      HistoryJournal journal,
      Function<String, List<String>> readColumn) {
    this.readColumn = readColumn;
    this.services = services;
    this.buffer = buffer;
    this.journal = journal;
  }

  /**
   * Drops expired tables, and stores all entries in one commit. If it throws, they stay buffered.
   */
  void writeBatch() {
    recoverEntries();
    resolveBatch();
    dropExpiredTables();
    List<HistoryEntry> entries = buffer.peekEntries();
    if (!entries.isEmpty()) {
      HistoryTables tables = readTables();
      if (!tables.settings().retention().isZero()) {
        loadEntries(tables, entries);
      }
      removeEntries(entries);
    }
  }

  /** A history that cannot be read, as after the loss of rows, must still take new entries. */
  private void recoverEntries() {
    try {
      journal
          .recoverEntries(this::findStoredEntries)
          .forEach(entry -> buffer.addEntry(entry, true));
    } catch (TrivetException error) {
      Futures.checkInterrupted();
      LOG.warn("The history's journal will be recovered later: {}", error.getMessage());
    }
  }

  /**
   * After the abort, no batch of an earlier process can still commit. The query can wait for
   * admission or for a worker, so it has its own thread, and a later call takes its result.
   */
  private Optional<List<HistoryEntry>> findStoredEntries(List<HistoryEntry> entries) {
    CompletableFuture<List<HistoryEntry>> lookup = runningLookup;
    if (lookup == null) {
      services.catalog().commitChanges(List.of(new Change.AbortLoads(listRunningBatches())));
      lookup = CompletableFuture.supplyAsync(() -> queryStoredEntries(entries), lookupExecutor);
      runningLookup = lookup;
      Futures.awaitQuietly(List.of(lookup), LOOKUP_TIMEOUT);
    }
    if (!lookup.isDone()) {
      return Optional.empty();
    }
    runningLookup = null;
    return Optional.of(Futures.await(lookup));
  }

  /** Returns whether the next {@link #writeBatch} can finish the journal's recovery. */
  boolean hasLookupResult() {
    return runningLookup != null && runningLookup.isDone();
  }

  /** Any thread may call this. */
  void cancelLookup() {
    lookupExecutor.shutdownNow();
  }

  private List<HistoryEntry> queryStoredEntries(List<HistoryEntry> entries) {
    // An id alone can repeat after the clock was set back.
    Set<String> storedKeys = new HashSet<>();
    for (List<HistoryEntry> group : Groups.cutByWeight(entries, _ -> 1, MAX_LOOKUP_COUNT)) {
      storedKeys.addAll(
          readColumn.apply(
              """
      SELECT query_id || ' ' || (extract(epoch FROM start_time) * 1000000)::bigint
      FROM system.query_history WHERE query_id IN (%s)
      """
                  .formatted(
                      group.stream()
                          .map(entry -> Long.toString(entry.status().id()))
                          .collect(Collectors.joining(", ")))));
    }
    return entries.stream()
        .filter(
            entry -> storedKeys.contains(entry.status().id() + " " + entry.status().startMicros()))
        .toList();
  }

  private List<Long> listRunningBatches() {
    try (CatalogSnapshot snapshot = services.catalog().openSnapshot()) {
      CatalogState state = snapshot.getState();
      List<Long> tableIds = getTables(state).tables().stream().map(Table::id).toList();
      return state.runningLoads().values().stream()
          .filter(load -> load.coordinatorId().equals(services.transport().getNodeId()))
          .filter(load -> tableIds.contains(load.tableId()) && !load.compaction())
          .map(LoadRecord::loadId)
          .toList();
    }
  }

  private void removeEntries(List<HistoryEntry> entries) {
    buffer.removeEntries(entries.size());
    journal.deleteEntries(entries);
  }

  private void resolveBatch() {
    WrittenBatch batch = unresolvedBatch;
    if (batch != null && resolveLoads(batch.loadIds)) {
      removeEntries(batch.entries);
    }
    unresolvedBatch = null;
  }

  /**
   * Returns whether the loads have committed. After the abort, they either have or never will. A
   * load's record is dropped with its table, so any one is the evidence.
   */
  private boolean resolveLoads(List<Long> loadIds) {
    services.catalog().commitChanges(List.of(new Change.AbortLoads(loadIds)));
    try (CatalogSnapshot snapshot = services.catalog().openSnapshot()) {
      return snapshot.getState().loadHistory().stream()
          .anyMatch(
              load ->
                  loadIds.contains(load.loadId()) && load.state() == LoadRecord.State.COMMITTED);
    }
  }

  private void dropExpiredTables() {
    if (getTables(services.catalog().getLocalState()).findExpiredTables().isEmpty()) {
      return;
    }
    try (Transaction transaction = services.transactions().begin(false)) {
      transaction.includeConcurrentRows(true);
      readTables().findExpiredTables().forEach(table -> transaction.dropTable(table.id(), false));
      transaction.commit();
    } catch (TrivetException error) {
      // A conflict means that another coordinator has dropped one of them.
      if (error.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
        throw error;
      }
    }
  }

  private Table createTable(HistoryTables tables, HistorySeries series) {
    try (Transaction transaction = services.transactions().begin(false)) {
      Table table =
          transaction.createTable(
              tables.getNextName(series), HistoryTables.createLayout(), ObjectProperties.INTERNAL);
      transaction.commit();
      return table;
    } catch (TrivetException error) {
      return readTables().findOpenTable(series).orElseThrow(() -> error);
    }
  }

  private HistoryTables readTables() {
    try (CatalogSnapshot snapshot = services.catalog().openSnapshot()) {
      snapshot.checkNotBehind();
      return getTables(snapshot.getState());
    }
  }

  private HistoryTables getTables(CatalogState state) {
    return HistoryTables.of(state, services.catalog().getClock());
  }

  private void loadEntries(HistoryTables tables, List<HistoryEntry> entries) {
    Map<HistorySeries, List<HistoryEntry>> entriesBySeries =
        entries.stream()
            .collect(
                Collectors.groupingBy(HistoryEntry::series, TreeMap::new, Collectors.toList()));
    Map<Long, List<HistoryEntry>> entriesByTable = new LinkedHashMap<>();
    entriesBySeries.forEach(
        (series, members) ->
            entriesByTable.put(
                tables.findOpenTable(series).orElseGet(() -> createTable(tables, series)).id(),
                members));
    // A refusal at the commit would follow a load of the whole buffer.
    services.catalog().getClock().checkLocalClock();
    long storedBytes = tables.tables().stream().mapToLong(Table::getStoredBytes).sum();
    try (Transaction transaction = services.transactions().begin(false)) {
      List<Long> loadIds = new ArrayList<>();
      entriesByTable.forEach(
          (tableId, members) -> {
            Load load = transaction.beginLoad(tableId, null);
            WriteSummary summary = sendRows(load.getTarget(), members);
            checkFreeSpace(load.getTarget(), summary, storedBytes);
            load.finish(summary);
            loadIds.add(load.getTarget().loadId());
          });
      unresolvedBatch = new WrittenBatch(loadIds, entries);
      transaction.commit();
      unresolvedBatch = null;
    }
  }

  /** The summary has no sample, which would take from the budget for the samples of user tables. */
  private WriteSummary sendRows(LoadTarget target, List<HistoryEntry> entries) {
    LoadWriter writer =
        LoadWriter.createOnCoordinator(services.transport(), target, LOAD_BUFFER_BYTES);
    BatchBuilder builder = new BatchBuilder(target.layout().getTypes());
    for (int index = 0; index < entries.size(); index++) {
      CatalogRow row = entries.get(index).createRow();
      List<Expression> values =
          PgCatalog.createHistoryTable(() -> Stream.of(row)).rows().get().findFirst().orElseThrow();
      for (int column = 0; column < values.size(); column++) {
        Constants.append((Constant) values.get(column), builder.getColumn(column));
      }
      builder.endRow();
      if (builder.isFull(Batch.DEFAULT_ROW_COUNT) || index == entries.size() - 1) {
        writer.accept(builder.build());
        builder.clear();
      }
    }
    writer.finish();
    WriteSummary summary = writer.getSummary();
    return new WriteSummary(
        summary.bucketRowCounts(), summary.failedNodes(), summary.statistics().shrinkSample(0));
  }

  /** Throws unless each replica has room for another {@code storedBytes}, as a merge may need. */
  private void checkFreeSpace(LoadTarget target, WriteSummary summary, long storedBytes) {
    List<String> nodeIds =
        target.replicaMap().getReplicas(summary.getBuckets().stream().findFirst().orElseThrow());
    Map<String, CompletableFuture<Inventory>> calls =
        services.transport().callAll(nodeIds, new ListInventory());
    Futures.awaitQuietly(calls.values(), INVENTORY_TIMEOUT);
    Futures.getResults(calls)
        .forEach(
            (nodeId, inventory) -> {
              if (inventory.freeBytes() < MIN_FREE_BYTES + storedBytes) {
                throw new TrivetException(
                    SqlState.DISK_FULL,
                    "%s has %d free bytes, and the query history needs %d"
                        .formatted(nodeId, inventory.freeBytes(), MIN_FREE_BYTES + storedBytes));
              }
            });
  }
}
