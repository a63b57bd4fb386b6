package dev.trivet.catalog;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.table.StoredColumns;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import dev.trivet.storage.table.TableLayout.Distribution;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The changes of a table's columns. No file changes: each load gets a new {@link StoredColumns}.
 */
final class ColumnEdits {
  private ColumnEdits() {}

  static Table addColumn(Table table, ColumnLayout column, RetentionEditor retention) {
    requireUnusedName(table, column.name());
    if (column.notNull() && !table.loads().isEmpty()) {
      throw new TrivetException(
          SqlState.NOT_NULL_VIOLATION,
          "column \"%s\" of relation \"%s\" contains null values"
              .formatted(column.name(), table.name()));
    }
    List<ColumnLayout> columns = new ArrayList<>(table.layout().columns());
    List<Integer> oldIndexes = listIndexes(table);
    columns.add(column);
    oldIndexes.add(StoredColumns.ABSENT);
    return selectColumns(table, table.layout().withColumns(columns), oldIndexes, retention);
  }

  /** Without a key column the rows stay in their buckets, which is a random distribution. */
  static Table dropColumn(Table table, int columnIndex, RetentionEditor retention) {
    TableLayout layout = table.layout();
    List<ColumnLayout> columns = new ArrayList<>(layout.columns());
    List<Integer> oldIndexes = listIndexes(table);
    columns.remove(columnIndex);
    oldIndexes.remove(/* index */ columnIndex);
    boolean isKey = layout.keyIndexes().contains(columnIndex);
    return selectColumns(
        table.withProperties(
            table.properties().withComment(table.getColumnNames().get(columnIndex), null)),
        new TableLayout(
            List.copyOf(columns),
            isKey ? Distribution.RANDOM : layout.distribution(),
            isKey ? List.of() : layout.keyIndexes().stream().map(oldIndexes::indexOf).toList(),
            oldIndexes.contains(layout.sortIndex())
                ? oldIndexes.indexOf(layout.sortIndex())
                : TableLayout.UNSORTED),
        oldIndexes,
        retention);
  }

  static Table renameColumn(Table table, int columnIndex, String newName) {
    requireUnusedName(table, newName);
    List<ColumnLayout> columns = new ArrayList<>(table.layout().columns());
    ColumnLayout column = columns.get(columnIndex);
    columns.set(columnIndex, new ColumnLayout(newName, column.type(), column.notNull()));
    ObjectProperties properties = table.properties();
    return table
        .withDefinition(table.name(), table.layout().withColumns(columns))
        .withProperties(
            properties
                .withComment(column.name(), null)
                .withComment(newName, properties.columnComments().get(column.name())));
  }

  private static Table selectColumns(
      Table table, TableLayout layout, List<Integer> oldIndexes, RetentionEditor retention) {
    retention.editHistory(table).selectColumns(layout, oldIndexes);
    return table
        .withDefinition(table.name(), layout)
        .withLoads(
            table.loads().stream()
                .map(load -> load.withColumns(load.columns().selectColumns(oldIndexes)))
                .toList(),
            table.statistics().selectColumns(layout.getTypes(), oldIndexes));
  }

  private static List<Integer> listIndexes(Table table) {
    return new ArrayList<>(IntStream.range(0, table.layout().columns().size()).boxed().toList());
  }

  private static void requireUnusedName(Table table, String name) {
    if (table.getColumnNames().contains(name)) {
      throw new TrivetException(
          SqlState.DUPLICATE_COLUMN,
          "column \"%s\" of relation \"%s\" already exists".formatted(name, table.name()));
    }
  }
}
