package dev.trivet.catalog;

import dev.trivet.storage.StoredLoad;
import dev.trivet.storage.TableLayout;
import dev.trivet.storage.TableStatistics;
import java.util.List;

/**
 * A table at one catalog version.
 *
 * @param id never reused, so a table that is dropped and created again is another table
 * @param statistics merged over {@code loads}; its domains are exact bounds for their rows
 * @param rowsVersion the version that last added or deleted rows, which compaction and repair do
 *     not; 0 in a snapshot of format 1 or 2
 */
public record Table(
    long id,
    String name,
    TableLayout layout,
    List<StoredLoad> loads,
    TableStatistics statistics,
    long rowsVersion) {
  public static Table createEmpty(long id, String name, TableLayout layout) {
    return new Table(
        id, name, layout, List.of(), TableStatistics.createEmpty(layout.getTypes()), 0);
  }

  public List<String> getColumnNames() {
    return layout.columns().stream().map(TableLayout.ColumnLayout::name).toList();
  }

  public long getRowCount() {
    return loads.stream().mapToLong(StoredLoad::rowCount).sum();
  }

  public Table withLoads(List<StoredLoad> newLoads, TableStatistics newStatistics) {
    return new Table(id, name, layout, List.copyOf(newLoads), newStatistics, rowsVersion);
  }

  Table withRowsVersion(long version) {
    return new Table(id, name, layout, loads, statistics, version);
  }
}
