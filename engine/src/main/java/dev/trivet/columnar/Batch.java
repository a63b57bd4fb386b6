package dev.trivet.columnar;

import java.util.Arrays;

/**
 * Rows in columnar form. A batch may have no columns.
 *
 * <p>Batches are borrowed: a producer reuses the arrays after {@link BatchSink#accept} returns, and
 * a consumer never writes to them. To keep rows, copy them with a {@link BatchBuilder}.
 */
public record Batch(int rowCount, Vector... columns) {
  public static final int DEFAULT_ROW_COUNT = 2048;

  /** The most string bytes, with dictionaries expanded, of several rows that enter an operator. */
  public static final int MAX_STRING_BYTES = 512 << 10;

  public Vector getColumn(int index) {
    return columns[index];
  }

  /** Returns a view of the columns at {@code indexes}. */
  public Batch selectColumns(int[] indexes) {
    Vector[] selected = new Vector[indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      selected[i] = columns[indexes[i]];
    }
    return new Batch(rowCount, selected);
  }

  /** Returns a view of the columns, followed by {@code column}. */
  public Batch appendColumn(Vector column) {
    Vector[] all = Arrays.copyOf(columns, columns.length + 1);
    all[columns.length] = column;
    return new Batch(rowCount, all);
  }
}
