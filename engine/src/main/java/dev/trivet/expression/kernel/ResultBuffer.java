package dev.trivet.expression.kernel;

import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.Vector;
import org.jspecify.annotations.Nullable;

/** The reused arrays of one evaluator. Growing an array discards its contents. */
public final class ResultBuffer {
  private long[] values = new long[0];
  private boolean[] nulls = new boolean[0];
  private int[] rows = new int[0];

  public long[] getValues(int rowCount) {
    if (values.length < rowCount) {
      values = HeapAccount.allocateLongs(Math.max(rowCount, values.length * 2));
    }
    return values;
  }

  public boolean[] getNulls(int rowCount) {
    if (nulls.length < rowCount) {
      nulls = new boolean[Math.max(rowCount, nulls.length * 2)];
    }
    return nulls;
  }

  public int[] getRows(int rowCount) {
    if (rows.length < rowCount) {
      rows = new int[Math.max(rowCount, rows.length * 2)];
    }
    return rows;
  }

  /** Returns the flags of the rows that are NULL in either vector. */
  @SuppressWarnings("ShortCircuitBoolean") // A branch would prevent vectorization.
  boolean @Nullable [] mergeNulls(Vector left, Vector right, int rowCount) {
    boolean[] leftNulls = left.nulls();
    boolean[] rightNulls = right.nulls();
    if (leftNulls == null || rightNulls == null) {
      return leftNulls == null ? rightNulls : leftNulls;
    }
    boolean[] merged = getNulls(rowCount);
    for (int row = 0; row < rowCount; row++) {
      merged[row] = leftNulls[row] | rightNulls[row];
    }
    return merged;
  }
}
