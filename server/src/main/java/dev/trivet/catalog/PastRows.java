package dev.trivet.catalog;

import dev.trivet.catalog.TableHistory.RetainedLoad;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.OriginFilter;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows that {@code table} had at the retained time {@code micros}.
 *
 * <p>Each row that was ever committed counts in exactly one load: a current one, one that was
 * removed as a whole, or the source of the merge that omitted it. It is visible if its origin was
 * committed by then, and the origin of the word that marks it, if any, was not.
 */
public record PastRows(Table table, TableHistory history, long micros) {
  /**
   * Returns the rows as a table for one query. Its row counts are upper bounds. It has the columns
   * of {@code current}, which have {@code oldIndexes} in {@code table}, with their types of that
   * time.
   */
  public Table createTable(long tableId, TableLayout current, List<Integer> oldIndexes) {
    List<StoredLoad> loads = new ArrayList<>();
    table.loads().forEach(load -> loads.add(selectEarlierDeletions(load)));
    for (RetainedLoad retained : history.loads()) {
      if (retained.endMicros() > micros) {
        loads.add(
            retained.isMerged()
                ? selectLaterDeletedRows(retained.load())
                : selectEarlierDeletions(retained.load()));
      }
    }
    loads.removeIf(load -> !hasEarlierOrigin(load.loadId()));
    loads.replaceAll(this::excludeLaterOrigins);
    loads.replaceAll(load -> load.withColumns(load.columns().selectColumns(oldIndexes)));
    // A column that was added to an empty table may be NOT NULL, and NULL in earlier rows.
    List<TableLayout.ColumnLayout> columns =
        current.columns().stream()
            .map(column -> new TableLayout.ColumnLayout(column.name(), column.type(), false))
            .toList();
    PastLayout past =
        history.getLayout(table, micros).selectColumns(current.withColumns(columns), oldIndexes);
    // Its id also serves as a schema id, which gives it a key of its own.
    return Table.createEmpty(tableId, table.name(), past.layout())
        .withProperties(table.properties().withSchema(tableId))
        .withLoads(
            loads,
            past.statistics()
                .scaleRows(loads.stream().mapToLong(StoredLoad::getLiveRowCount).sum()))
        .withDeletionLoads(
            Stream.concat(table.deletionLoads().stream(), history.deletionLoads().stream())
                .map(this::excludeLaterOrigins)
                .toList());
  }

  private StoredLoad selectEarlierDeletions(StoredLoad load) {
    List<Long> loadIds =
        load.deletions().loadIds().stream().filter(this::hasEarlierOrigin).toList();

    long rowCount =
        load.deletions().loadIds().stream().anyMatch(this::hasLaterOrigin)
            ? 0
            : load.deletions().rowCount();
    return load.withDeletions(new Deletions(rowCount, loadIds));
  }

  private StoredLoad selectLaterDeletedRows(StoredLoad load) {
    List<Long> loadIds = load.deletions().loadIds().stream().filter(this::hasLaterOrigin).toList();
    return load.withDeletions(new Deletions(load.getLiveRowCount(), loadIds, true));
  }

  private StoredLoad excludeLaterOrigins(StoredLoad load) {
    long lastMicros = history.getCommitRange(load.loadId()).lastMicros();
    return hasEarlierOrigin(load.loadId()) && lastMicros > micros
        ? load.withOriginFilter(
            new OriginFilter(history.commits().listLoadIds(micros, lastMicros), false))
        : load;
  }

  private boolean hasEarlierOrigin(long loadId) {
    return history.getCommitRange(loadId).firstMicros() <= micros;
  }

  private boolean hasLaterOrigin(long loadId) {
    return history.getCommitRange(loadId).lastMicros() > micros;
  }
}
