package dev.trivet.storage.table;

import dev.trivet.columnar.DataType;
import java.util.ArrayList;
import java.util.List;

/**
 * What storage needs to know about a table.
 *
 * @param keyIndexes the distribution key's columns; empty unless {@code distribution} is HASH
 * @param sortIndex the column that orders a bucket's rows ahead of the key, or {@link #UNSORTED}
 */
public record TableLayout(
    List<ColumnLayout> columns,
    Distribution distribution,
    List<Integer> keyIndexes,
    int sortIndex) {
  public static final int UNSORTED = -1;

  /** One stored column. The name serves error messages. */
  public record ColumnLayout(String name, DataType type, boolean notNull) {}

  /** How rows are assigned to buckets. */
  public enum Distribution {
    /** By the hash of the key columns. */
    HASH,
    /** Each row independently. */
    RANDOM,
    /** In few buckets, so that few nodes take part in a scan. */
    REPLICATED
  }

  /** Returns the layout that sorts by the first DATE column, or else the first timestamp. */
  public static TableLayout of(
      List<ColumnLayout> columns, Distribution distribution, List<Integer> keyIndexes) {
    List<DataType> types = columns.stream().map(ColumnLayout::type).toList();
    int sortIndex =
        List.of(DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMPTZ).stream()
            .map(types::indexOf)
            .filter(index -> index >= 0)
            .findFirst()
            .orElse(UNSORTED);
    return new TableLayout(columns, distribution, keyIndexes, sortIndex);
  }

  public List<DataType> getTypes() {
    return columns.stream().map(ColumnLayout::type).toList();
  }

  /** Replaces one column. If its new type cannot order the rows, they are no longer sorted. */
  public TableLayout withColumn(int index, ColumnLayout column) {
    List<ColumnLayout> newColumns = new ArrayList<>(columns);
    newColumns.set(index, column);
    boolean losesOrder = index == sortIndex && !column.type().isOrderedLong();
    return new TableLayout(
        List.copyOf(newColumns), distribution, keyIndexes, losesOrder ? UNSORTED : sortIndex);
  }

  /** Returns whether files that were written in {@code other} are valid in this layout. */
  public boolean storesRowsLike(TableLayout other) {
    return getTypes().equals(other.getTypes()) && equals(other.withColumns(columns));
  }

  /** Returns this layout with {@code newColumns}, which keep the indexes of the present ones. */
  public TableLayout withColumns(List<ColumnLayout> newColumns) {
    return new TableLayout(List.copyOf(newColumns), distribution, keyIndexes, sortIndex);
  }
}
