package dev.trivet.session.monitoring;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogClock;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.pgcatalog.PgCatalog;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.binder.VirtualTables.RowCondition;
import dev.trivet.sql.binder.VirtualTables.StoredRows;
import dev.trivet.sql.binder.VirtualTables.VirtualTable;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The internal tables of {@code system.query_history}, oldest first. In each {@link HistorySeries}
 * only the last with this release's columns takes rows, so old rows are removed by a drop, which
 * reads and writes no file.
 *
 * @param nowMicros the time at which the retention ends
 */
record HistoryTables(List<Table> tables, HistorySettings settings, long nowMicros) {
  private static final String NAME_PREFIX = "query_history_";
  private static final String END_TIME = "end_time";

  /** This many full tables span the retention time, or reach the size limit. */
  private static final int FULL_TABLE_COUNT = 4;

  static HistoryTables of(CatalogState state, CatalogClock clock) {
    HistorySettings settings = HistorySettings.of(state);
    return new HistoryTables(
        state.tables().values().stream()
            .filter(table -> table.isInternal() && table.name().startsWith(NAME_PREFIX))
            .sorted(Comparator.comparingLong(HistoryTables::getNumber))
            .toList(),
        settings,
        clock.getRetentionMicros(settings.retention(), state.retention()));
  }

  /** A batch has one coordinator, so it has one bucket, and only two workers store a file. */
  static TableLayout createLayout() {
    VirtualTable definition = PgCatalog.createHistoryTable(Stream::empty);
    List<String> names = definition.columnNames();
    return TableLayout.of(
        IntStream.range(0, names.size())
            .mapToObj(
                i ->
                    new TableLayout.ColumnLayout(
                        names.get(i), definition.columnTypes().get(i), false))
            .toList(),
        TableLayout.Distribution.HASH,
        List.of(names.indexOf("coordinator_id")));
  }

  StoredRows selectRows(AccessControl access) {
    List<RowCondition> conditions = new ArrayList<>();
    conditions.add(
        new RowCondition(
            END_TIME,
            ">",
            Constant.ofLong(DataType.TIMESTAMPTZ, nowMicros - getRetentionMicros())));
    access
        .findVisibleUserId()
        .ifPresent(
            id ->
                conditions.add(
                    new RowCondition("user_id", "=", Constant.ofLong(DataType.BIGINT, id))));
    return new StoredRows(tables, conditions);
  }

  /** Returns the table for the next batch, or nothing if that needs a new one. */
  Optional<Table> findOpenTable(HistorySeries series) {
    return listTables(series).reversed().stream()
        .filter(table -> table.layout().equals(createLayout()))
        .findFirst()
        .filter(table -> !isFull(table));
  }

  /** Coordinators that need a new table at the same time choose the same name, so one succeeds. */
  String getNextName(HistorySeries series) {
    List<Table> members = listTables(series);
    return series.formatTableName(members.isEmpty() ? 1 : getNumber(members.getLast()) + 1);
  }

  /**
   * Returns the tables whose rows are all too old, and the oldest ones beyond the size limit. That
   * spares the newest table of each series.
   */
  List<Table> findExpiredTables() {
    List<Table> expired = new ArrayList<>();
    long keptBytes = 0;
    for (HistorySeries series : HistorySeries.values()) {
      boolean hasNewerRows = false;
      boolean isOverLimit = false;
      for (Table table : listTables(series).reversed()) {
        long bytes = series == HistorySeries.AUDIT ? 0 : table.getStoredBytes();
        isOverLimit |= hasNewerRows && keptBytes + bytes > settings.maxBytes();
        if (isOverLimit || isTooOld(table)) {
          expired.add(table);
        } else {
          keptBytes += bytes;
        }
        hasNewerRows |= bytes > 0;
      }
    }
    return expired;
  }

  private List<Table> listTables(HistorySeries series) {
    return tables.stream().filter(table -> series.containsTable(table.name())).toList();
  }

  private boolean isTooOld(Table table) {
    return settings.retention().isZero()
        || (table.getRowCount() > 0
            && getEndTimes(table).maximum() <= nowMicros - getRetentionMicros());
  }

  private boolean isFull(Table table) {
    return table.getRowCount() > 0
        && ((table.getStoredBytes() >= settings.maxBytes() / FULL_TABLE_COUNT
                && !HistorySeries.AUDIT.containsTable(table.name()))
            || getEndTimes(table).minimum() <= nowMicros - getRetentionMicros() / FULL_TABLE_COUNT);
  }

  private long getRetentionMicros() {
    return TimeUnit.MICROSECONDS.convert(settings.retention());
  }

  private static Domain getEndTimes(Table table) {
    return table.statistics().columns().get(table.getColumnNames().indexOf(END_TIME)).domain();
  }

  private static long getNumber(Table table) {
    return Long.parseLong(table.name().substring(table.name().lastIndexOf('_') + 1));
  }
}
