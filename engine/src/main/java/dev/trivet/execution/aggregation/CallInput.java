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
    if (filterIndex < 0 && strictIndexes.length <= 1) {
      return strictIndexes.length == 0 ? null : getArgument(batch, 0).nulls();
    }
    if (skipped.length < batch.rowCount()) {
      skipped = new boolean[batch.rowCount()];
    }
    for (int row = 0; row < batch.rowCount(); row++) {
      skipped[row] = isSkipped(batch, row);
    }
    return skipped;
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
