package dev.trivet.storage.format;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.encoding.LongRange;
import dev.trivet.storage.table.TableLayout;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The keys that order the rows of a batch within a section: the table's sort column, then its
 * distribution key. The order only serves compression and page skipping, so strings are left out.
 *
 * @param columns the values of each key column, most significant first
 */
public record SortKeys(long[][] columns) {
  private static final int MAX_COLUMN_COUNT = 16;

  /** Returns the indexes of the key columns, most significant first. */
  public static int[] findColumns(TableLayout layout) {
    return Stream.concat(Stream.of(layout.sortIndex()), layout.keyIndexes().stream())
        .filter(
            index -> index != TableLayout.UNSORTED && layout.columns().get(index).type().isLong())
        .distinct()
        .limit(MAX_COLUMN_COUNT)
        .mapToInt(Integer::intValue)
        .toArray();
  }

  public static SortKeys extract(Batch batch, int[] columnIndexes) {
    long[][] columns = new long[columnIndexes.length][];
    Arrays.setAll(
        columns,
        i -> getSortValues((LongVector) batch.getColumn(columnIndexes[i]), batch.rowCount()));
    return new SortKeys(columns);
  }

  /** Returns the values of a key column, with the lowest value in place of NULL. */
  static long[] getSortValues(LongVector vector, int rowCount) {
    if (vector.nulls() == null) {
      return vector.values();
    }
    long[] values = new long[rowCount];
    Arrays.setAll(values, row -> vector.isNull(row) ? Long.MIN_VALUE : vector.values()[row]);
    return values;
  }

  /**
   * Returns three concatenated keys: a lower and an upper bound of the first {@code rowCount} rows,
   * and the key of {@code sampleRow}.
   */
  public long[] summarizeRows(int rowCount, int sampleRow) {
    long[] keys = new long[3 * columns.length];
    for (int i = 0; i < columns.length; i++) {
      LongRange range = LongRange.compute(columns[i], null, 0, rowCount);
      keys[i] = range.minimum();
      keys[columns.length + i] = range.maximum();
      keys[2 * columns.length + i] = columns[i][sampleRow];
    }
    return keys;
  }

  /** Compares as {@link Arrays#compare} does, so a row precedes a longer key that it starts. */
  public boolean precedesKey(int row, long[] key) {
    for (int i = 0; i < columns.length; i++) {
      if (columns[i][row] != key[i]) {
        return columns[i][row] < key[i];
      }
    }
    return key.length > columns.length;
  }
}
