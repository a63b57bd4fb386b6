package dev.trivet.catalog;

import dev.trivet.storage.table.StoredLoad;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The {@link Retention} of {@link CatalogEditor}'s working copy. It must be deterministic too. */
final class RetentionEditor {
  /** The clock reading of an entry of formats 1 to 5, or of uncommitted changes. */
  static final long NO_TIME = 0;

  private final CatalogObjects objects;
  private final long commitMicros;
  private final boolean isRecording;
  private final Map<Long, TableHistory> histories;
  private final Map<Long, HistoryEditor> editors = new HashMap<>();
  private long startMicros;

  RetentionEditor(Retention retention, CatalogObjects objects, long clockMicros) {
    this.objects = objects;
    boolean hasTimes = retention.commitMicros() != NO_TIME;
    commitMicros = hasTimes ? Math.max(retention.commitMicros() + 1, clockMicros) : clockMicros;
    isRecording = hasTimes && SystemSetting.RETENTION.getValue(objects) > 0;
    histories = new HashMap<>(retention.histories());
    startMicros = retention.startMicros();
  }

  /** Returns the editor of the table's history. It has no effect if the table keeps none. */
  HistoryEditor editHistory(Table table) {
    return isRecording && Retention.coversTable(table, objects.database())
        ? getEditor(table.id())
        : new HistoryEditor(TableHistory.EMPTY, commitMicros);
  }

  /** Returns a dropped table, which must then enter the catalog. */
  Table undropTable(long tableId) {
    return getEditor(tableId)
        .recordUndrop()
        .orElseThrow(
            () ->
                CatalogEditor.createConflict(
                    "dropped table %d was released, or restored by another transaction", tableId));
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
    for (long tableId : List.copyOf(histories.keySet())) {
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

  Retention buildRetention() {
    if (!isRecording || SystemSetting.RETENTION.getValue(objects) == 0) {
      return new Retention(commitMicros, commitMicros, Map.of());
    }
    finishEditors();
    // Map.copyOf probes linearly, which is quadratic for consecutive ids.
    return new Retention(commitMicros, startMicros, Collections.unmodifiableMap(histories));
  }

  private HistoryEditor getEditor(long tableId) {
    return editors.computeIfAbsent(
        tableId,
        id -> new HistoryEditor(histories.getOrDefault(id, TableHistory.EMPTY), commitMicros));
  }

  private void finishEditors() {
    if (editors.isEmpty()) {
      return;
    }
    Map<Long, Table> tablesById =
        objects.tables().values().stream()
            .filter(table -> editors.containsKey(table.id()))
            .collect(Collectors.toMap(Table::id, table -> table));
    editors.forEach(
        (tableId, editor) ->
            histories.compute(
                tableId,
                (_, _) ->
                    editor
                        .buildHistory(
                            Stream.ofNullable(tablesById.get(tableId))
                                .flatMap(Table::streamStoredLoads))
                        .orElse(null)));
    editors.clear();
  }
}
