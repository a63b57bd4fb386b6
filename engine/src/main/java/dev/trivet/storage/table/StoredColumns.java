package dev.trivet.storage.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a load's sections store the columns that its table has now.
 *
 * @param indexes the stored index of each table column, or {@link #ABSENT} if it is NULL in every
 *     row; null if each column is stored at its own index
 * @param labelIndex the stored index of {@link HiddenColumn#LABEL_ID}, or {@link #ABSENT} if it is
 *     {@code labelId} in every row
 * @param hasOrigins whether {@link HiddenColumn#ORIGIN_ID} is stored after {@code labelIndex};
 *     otherwise it is the load's own id in every row
 */
public record StoredColumns(
    @Nullable List<Integer> indexes, int labelIndex, long labelId, boolean hasOrigins) {
  public static final int ABSENT = -1;
  public static final StoredColumns IDENTITY = new StoredColumns(null, ABSENT, 0, false);

  /** Those of an uncommitted load with a label. Its commit fills in {@code labelId}. */
  public static final StoredColumns LABELED = new StoredColumns(null, ABSENT, -1, false);

  /**
   * Returns the columns of a load that stores each row's label after the columns of {@code table}.
   */
  public static StoredColumns ofStoredLabels(TableLayout table) {
    return new StoredColumns(null, table.columns().size(), 0, false);
  }

  /** Returns the columns of a merged load, which stores each row's label and origin. */
  public static StoredColumns ofStoredOrigins(TableLayout table) {
    return new StoredColumns(null, table.columns().size(), 0, true);
  }

  public StoredColumns withLabelId(long newLabelId) {
    return new StoredColumns(indexes, ABSENT, newLabelId, false);
  }

  /** Returns the mapping for a table whose columns had {@code oldIndexes}, or are new if ABSENT. */
  public StoredColumns selectColumns(List<Integer> oldIndexes) {
    return new StoredColumns(
        oldIndexes.stream()
            .map(old -> old == ABSENT || indexes == null ? old : indexes.get(old))
            .toList(),
        labelIndex,
        labelId,
        hasOrigins);
  }

  /** Returns the stored index of a table column or a hidden column, or {@link #ABSENT}. */
  public int findIndex(int column, int tableColumnCount) {
    if (hasOrigins && column == tableColumnCount + 1) {
      return labelIndex + 1;
    }
    if (column >= tableColumnCount) {
      return column == tableColumnCount ? labelIndex : ABSENT;
    }
    return indexes == null ? column : indexes.get(column);
  }
}
