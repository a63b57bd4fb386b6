package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.plan.Column;
import dev.trivet.plan.SortKey;
import java.util.List;

/** An order over the rows of batches. Without keys, all rows are equal. */
public record RowOrder(Key... keys) {
  /** One key: the batch column at {@code index}. */
  public record Key(int index, DataType type, boolean descending, boolean nullsFirst) {
    public int compare(Vector left, int leftRow, Vector right, int rightRow) {
      boolean isLeftNull = left.isNull(leftRow);
      boolean isRightNull = right.isNull(rightRow);
      if (isLeftNull || isRightNull) {
        int order = Boolean.compare(isLeftNull, isRightNull);
        return nullsFirst ? -order : order;
      }
      return descending
          ? Keys.compare(type, right, rightRow, left, leftRow)
          : Keys.compare(type, left, leftRow, right, rightRow);
    }

    /** Sets the first {@code rowCount} of {@code prefixes} to those of {@link #getPrefix}. */
    public void readPrefixes(Vector vector, int rowCount, long[] prefixes) {
      if (type.isOrderedLong() && vector.nulls() == null) {
        long[] values = ((LongVector) vector).values();
        long inversion = descending ? -1 : 0;
        for (int row = 0; row < rowCount; row++) {
          prefixes[row] = values[row] ^ inversion;
        }
        return;
      }
      for (int row = 0; row < rowCount; row++) {
        prefixes[row] = getPrefix(vector, row);
      }
    }

    /** Returns a long whose order never contradicts this key's. NULL ties with an extreme value. */
    public long getPrefix(Vector vector, int row) {
      if (vector.isNull(row)) {
        return nullsFirst ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
      long prefix = KeyPrefixes.getPrefix(type, vector, row, 0);
      return descending ? ~prefix : prefix;
    }
  }

  /** Returns the order of {@code keys} over batches of {@code columns}. */
  public static RowOrder of(List<SortKey> keys, List<Column> columns) {
    return new RowOrder(
        keys.stream()
            .map(
                key ->
                    new Key(
                        key.column().findIndex(columns),
                        key.column().type(),
                        key.descending(),
                        key.nullsFirst()))
            .toArray(Key[]::new));
  }

  public int compare(Batch left, int leftRow, Batch right, int rightRow) {
    return compareFrom(0, left, leftRow, right, rightRow);
  }

  /** Compares by the keys from {@code firstKey} on. */
  int compareFrom(int firstKey, Batch left, int leftRow, Batch right, int rightRow) {
    for (int i = firstKey; i < keys.length; i++) {
      Key key = keys[i];
      int order =
          key.compare(left.getColumn(key.index), leftRow, right.getColumn(key.index), rightRow);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
