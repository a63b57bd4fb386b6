package dev.trivet.execution.slice;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.storage.scan.ScanFilter;

/** Keeps the rows of one column that are within a closed range, which may be empty. */
record RangeScanFilter(int columnIndex, long minimum, long maximum, Nulls nulls)
    implements ScanFilter {
  /** What happens to the column's NULLs. */
  enum Nulls {
    ABSENT,
    DROPPED,
    KEPT
  }

  @Override
  public int[] getColumnIndexes() {
    return new int[] {columnIndex};
  }

  @Override
  public boolean mayMatch(long[] minimums, long[] maximums) {
    return nulls == Nulls.KEPT || Math.max(minimum, minimums[0]) <= Math.min(maximum, maximums[0]);
  }

  @Override
  public boolean matchesAllRows(long[] minimums, long[] maximums) {
    return nulls != Nulls.DROPPED && minimum <= minimums[0] && maximums[0] <= maximum;
  }

  @Override
  public int select(Batch columns, int[] selection) {
    LongVector column = (LongVector) columns.getColumn(0);
    long[] values = column.values();
    if (column.nulls() == null && containsAll(values, columns.rowCount())) {
      selectAllRows(selection, columns.rowCount());
      return columns.rowCount();
    }
    int count = 0;
    for (int row = 0; row < columns.rowCount(); row++) {
      boolean passes =
          column.isNull(row)
              ? nulls == Nulls.KEPT
              : values[row] >= minimum && values[row] <= maximum;
      selection[count] = row;
      count += passes ? 1 : 0;
    }
    return count;
  }

  private boolean containsAll(long[] values, int rowCount) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      least = Math.min(least, values[row]);
      greatest = Math.max(greatest, values[row]);
    }
    return minimum <= least && greatest <= maximum;
  }

  private static void selectAllRows(int[] selection, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      selection[row] = row;
    }
  }
}
