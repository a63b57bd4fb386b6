package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call's columns in the input, and the rows that it skips for its filter or a NULL argument. */
final class CallInput {
  private final int[] argumentIndexes;
  private final int[] strictIndexes;
  private final int filterIndex;
  private boolean[] skipped = new boolean[0];

  CallInput(AggregateCall call, List<Column> columns) {
    argumentIndexes = Column.findIndexes(call.arguments(), columns);
    // A NULL delimiter stands for an empty one.
    strictIndexes =
        call.function().equals("string_agg") ? new int[] {argumentIndexes[0]} : argumentIndexes;
    filterIndex = call.filter() == null ? -1 : call.filter().findIndex(columns);
  }

  Vector getArgument(Batch batch, int argument) {
    return batch.getColumn(argumentIndexes[argument]);
  }

  long[] getLongs(Batch batch, int argument) {
    return ((LongVector) getArgument(batch, argument)).values();
  }

  /** Returns a flag for each skipped row, or null if there is none. */
  boolean @Nullable [] findSkippedRows(Batch batch) {
    boolean[] flags = null;
    int rowCount = batch.rowCount();
    if (skipped.length < rowCount) {
      skipped = new boolean[rowCount];
    }
    if (filterIndex >= 0) {
      LongVector filter = (LongVector) batch.getColumn(filterIndex);
      long[] values = filter.values();
      for (int row = 0; row < rowCount; row++) {
        // The JIT vectorizes the conversion of an int to a boolean, but not that of a long.
        skipped[row] = (((int) values[row] ^ 1) & 1) != 0;
      }
      flags = unite(skipped, filter.nulls(), rowCount);
    }
    for (int index : strictIndexes) {
      flags = unite(flags, batch.getColumn(index).nulls(), rowCount);
    }
    return flags;
  }

  @SuppressWarnings("ShortCircuitBoolean") // A branch would prevent vectorization.
  private boolean @Nullable [] unite(
      boolean @Nullable [] left, boolean @Nullable [] right, int rowCount) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    boolean[] united = skipped;
    for (int row = 0; row < rowCount; row++) {
      united[row] = left[row] | right[row];
    }
    return united;
  }

  boolean isSkipped(Batch batch, int row) {
    for (int index : strictIndexes) {
      if (batch.getColumn(index).isNull(row)) {
        return true;
      }
    }
    return filterIndex >= 0
        && batch.getColumn(filterIndex) instanceof LongVector filter
        && (filter.isNull(row) || filter.values()[row] == 0);
  }
}
