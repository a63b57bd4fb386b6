package dev.trivet.catalog;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.StoredColumns;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import dev.trivet.storage.table.TableLayout.Distribution;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  static Table dropColumn(Table table, int columnIndex, RetentionEditor retention) {
    TableLayout layout = table.layout();
    List<ColumnLayout> columns = new ArrayList<>(layout.columns());
    List<Integer> oldIndexes = listIndexes(table);
    columns.remove(columnIndex);
    oldIndexes.remove(/* index */ columnIndex);
    String name = table.getColumnNames().get(columnIndex);
    return selectColumns(
        table
            .withProperties(table.properties().withComment(name, null))
            .withConstraints(table.getConstraints().dropColumn(name)),
        selectLayout(layout, columns, oldIndexes),
        oldIndexes,
        retention);
  }

  /**
   * Returns {@code layout} with {@code columns}, which had {@code oldIndexes} in it and keep those
   * types. Without a key column the rows stay in their buckets, which is a random distribution.
   */
  static TableLayout selectLayout(
      TableLayout layout, List<ColumnLayout> columns, List<Integer> oldIndexes) {
    List<ColumnLayout> selected = new ArrayList<>(columns);
    for (int index = 0; index < columns.size(); index++) {
      ColumnLayout column = columns.get(index);
      if (oldIndexes.get(index) != StoredColumns.ABSENT) {
        DataType type = layout.columns().get(oldIndexes.get(index)).type();
        selected.set(index, new ColumnLayout(column.name(), type, column.notNull()));
      }
    }
    boolean hasKey = oldIndexes.containsAll(layout.keyIndexes());
    return new TableLayout(
        List.copyOf(selected),
        hasKey ? layout.distribution() : Distribution.RANDOM,
        hasKey ? layout.keyIndexes().stream().map(oldIndexes::indexOf).toList() : List.of(),
        layout.sortIndex() != TableLayout.UNSORTED && oldIndexes.contains(layout.sortIndex())
            ? oldIndexes.indexOf(layout.sortIndex())
            : TableLayout.UNSORTED);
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
                .withComment(newName, properties.columnComments().get(column.name())))
        .withConstraints(table.getConstraints().renameColumn(column.name(), newName));
  }

  static Table redefineTable(Table table, Change.RedefineTable change, RetentionEditor retention) {
    TableLayout layout = change.layout();
    Table changed =
        table.withDefinition(table.name(), layout).withConstraints(change.constraints());
    if (layout.storesRowsLike(table.layout())) {
      return changed;
    }
    if (!table.loads().isEmpty()) {
      throw CatalogEditor.createConflict(
          "another transaction has changed the rows of table \"%s\"", table.name());
    }
    if (change.keepsHistory()) {
      retention.editHistory(table).recordLayoutEnd(table);
    } else {
      retention.editHistory(table).releaseHistory();
    }
    return changed.withLoads(List.of(), TableStatistics.createEmpty(layout.getTypes()));
  }

  /** Removes each foreign key whose table or key no longer exists. */
  static void removeDanglingKeys(WorkingMap<String, Table> tables, Map<String, Table> initial) {
    Map<String, Table> referrers = new TreeMap<>();
    for (String key : tables.getContents().getChangedKeys()) {
      Table table = tables.get(key);
      Table previous = initial.get(key);
      if (table != null && table.getConstraints().hasForeignKey()) {
        referrers.put(key, table);
      }
      if (previous != null
          && (table == null
              || table.id() != previous.id()
              || !table.getConstraints().entries().equals(previous.getConstraints().entries()))) {
        Indexer.TABLES
            .findValues(tables, IndexKey.Kind.REFERENCED_TABLE.createKey(previous.id()))
            .forEach(referrer -> referrers.put(referrer.getKey(), referrer));
      }
    }
    for (Table table : referrers.values()) {
      TableConstraints remaining =
          table
              .getConstraints()
              .removeEntries(
                  key ->
                      key.reference() != null
                          && CatalogEditor.findTable(tables, key.reference().tableId())
                              .flatMap(key.reference()::findKey)
                              .isEmpty());
      if (!remaining.equals(table.getConstraints())) {
        tables.put(table.getKey(), table.withConstraints(remaining));
      }
    }
  }

  /** Loads that share their stored indexes also share the selection, which is computed once. */
  static UnaryOperator<StoredLoad> createLoadMapper(List<Integer> oldIndexes) {
    IdentityHashMap<@Nullable List<Integer>, List<Integer>> selections = new IdentityHashMap<>();
    return load -> {
      StoredColumns old = load.columns();
      List<Integer> indexes =
          selections.computeIfAbsent(
              old.indexes(), _ -> Objects.requireNonNull(old.selectColumns(oldIndexes).indexes()));
      return load.withColumns(
          new StoredColumns(indexes, old.labelIndex(), old.labelId(), old.hasOrigins()));
    };
  }

  private static Table selectColumns(
      Table table, TableLayout layout, List<Integer> oldIndexes, RetentionEditor retention) {
    retention.editHistory(table).selectColumns(layout, oldIndexes);
    return table
        .withDefinition(table.name(), layout)
        .withLoads(
            table.loads().stream().map(createLoadMapper(oldIndexes)).toList(),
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
