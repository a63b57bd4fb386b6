package dev.trivet.catalog;

import dev.trivet.storage.table.StoredLoad;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** The {@link Retention} of {@link CatalogEditor}'s working copy. It must be deterministic too. */
final class RetentionEditor {
  /** The clock reading of an entry of formats 1 to 5, or of uncommitted changes. */
  static final long NO_TIME = 0;

  private final CatalogObjects objects;
  private final long commitMicros;
  private final boolean isRecording;
  private final Retention initial;
  private final WorkingMap<Long, TableHistory> histories;
  private final Map<Long, HistoryEditor> editors = new HashMap<>();
  private long startMicros;
  private ClockAnomalies anomalies;
  private int dropCount;

  RetentionEditor(Retention retention, CatalogObjects objects, long clockMicros) {
    this.objects = objects;
    boolean hasTimes = retention.commitMicros() != NO_TIME;
    commitMicros = hasTimes ? Math.max(retention.commitMicros() + 1, clockMicros) : clockMicros;
    isRecording = hasTimes && SystemSetting.RETENTION.getValue(objects) > 0;
    initial = retention;
    histories = new WorkingMap<>(retention.histories(), Indexer.HISTORIES);
    startMicros = retention.startMicros();
    anomalies =
        hasTimes
            ? retention.anomalies().addEntry(retention.commitMicros(), clockMicros)
            : retention.anomalies();
  }

  /** Returns the editor of the table's history. It has no effect if the table keeps none. */
  HistoryEditor editHistory(Table table) {
    return isRecording && Retention.coversTable(table, objects.database())
        ? getEditor(table.id())
        : new HistoryEditor(TableHistory.EMPTY, commitMicros);
  }

  void dropTable(Table table, String schemaName) {
    editHistory(table).recordDrop(table, schemaName, dropCount++);
  }

  void withdrawLabel(Change.WithdrawLabel withdrawal) {
    long tableId = withdrawal.tableId();
    if (objects.findRelation(tableId).isPresent()) {
      throw CatalogEditor.createConflict("another transaction has restored table %d", tableId);
    }
    // A released table has no rows left.
    if (editors.containsKey(tableId) || histories.containsKey(tableId)) {
      getEditor(tableId).recordWithdrawal(withdrawal.labelId());
    }
  }

  /** Returns a dropped table, which must then enter the catalog. */
  Table undropTable(Change.UndropTable undrop) {
    long tableId = undrop.tableId();
    return getEditor(tableId)
        .recordUndrop()
        .filter(dropped -> dropped.withdrawnLabelIds().size() == undrop.withdrawnLabelCount())
        .map(TableHistory.DroppedTable::table)
        .orElseThrow(
            () ->
                CatalogEditor.createConflict(
                    "dropped table %d was released, or restored or changed by another transaction",
                    tableId));
  }

  /** Returns whether the table is dropped, and thus has no other loads. */
  boolean mapStoredLoads(long tableId, UnaryOperator<StoredLoad> mapper) {
    finishEditors();
    TableHistory mapped =
        histories.computeIfPresent(tableId, (_, history) -> history.mapStoredLoads(mapper));
    return mapped != null && mapped.dropped() != null;
  }

  void releaseHistory(Change.ReleaseHistory release) {
    finishEditors();
    startMicros = Math.max(startMicros, Math.min(release.untilMicros(), commitMicros));
    Set<Long> tableIds = new TreeSet<>(release.untilMicrosByTable().keySet());
    histories
        .getContents()
        .findKeysUpTo(IndexKey.Kind.EXPIRY.createKey(startMicros))
        .forEach(tableIds::add);
    for (long tableId : tableIds) {
      long micros = Math.max(startMicros, release.untilMicrosByTable().getOrDefault(tableId, 0L));
      histories.computeIfPresent(
          tableId,
          (_, history) ->
              history
                  .releaseUntil(micros)
                  .filter(
                      rest ->
                          rest.startMicros() > startMicros || rest.findOldestMicros().isPresent())
                  .orElse(null));
    }
  }

  void markFutureCommits(Change.MarkFutureCommits mark) {
    if (mark.clockMicros() < commitMicros) {
      anomalies =
          anomalies.addFutureRange(new TableHistory.TimeRange(mark.clockMicros(), commitMicros));
    }
  }

  Retention buildRetention() {
    if (!keepsHistories()) {
      return new Retention(
          commitMicros, commitMicros, Map.of(), anomalies.releaseUntil(commitMicros));
    }
    finishEditors();
    return new Retention(
        commitMicros,
        startMicros,
        histories.getContents().limitStatistics(),
        anomalies.releaseUntil(startMicros));
  }

  /** Returns whether the result of {@link #buildRetention} has fewer loads than before. */
  boolean hasReleasedLoads() {
    if (!keepsHistories()) {
      return initial.streamStoredLoads().findAny().isPresent();
    }
    Set<Long> tableIds = histories.getContents().getChangedKeys();
    return countLoads(histories, tableIds) < countLoads(initial.histories(), tableIds);
  }

  private static long countLoads(Map<Long, TableHistory> histories, Set<Long> tableIds) {
    return tableIds.stream()
        .map(tableId -> histories.getOrDefault(tableId, TableHistory.EMPTY))
        .flatMap(TableHistory::streamStoredLoads)
        .count();
  }

  private boolean keepsHistories() {
    return isRecording && SystemSetting.RETENTION.getValue(objects) > 0;
  }

  private HistoryEditor getEditor(long tableId) {
    return editors.computeIfAbsent(
        tableId,
        id -> new HistoryEditor(histories.getOrDefault(id, TableHistory.EMPTY), commitMicros));
  }

  private void finishEditors() {
    editors.forEach(
        (tableId, editor) ->
            histories.compute(
                tableId,
                (_, _) ->
                    editor
                        .buildHistory(
                            CatalogEditor.findTable(objects.tables(), tableId).stream()
                                .flatMap(Table::streamStoredLoads))
                        .orElse(null)));
    editors.clear();
  }
}
