package dev.trivet.execution.window;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.execution.sort.RowCursor;
import dev.trivet.execution.sort.RowOrder;
import dev.trivet.plan.Column;
import org.jspecify.annotations.Nullable;

/** Finds the runs of rows that are equal in an order: partitions, or groups of peers. */
final class RunScanner {
  private final RowOrder order;
  private final RowCursor cursor;
  private final long rowCount;
  private final BatchBuilder savedRow;
  private final @Nullable RunStarts runStarts;
  private long runIndex;
  private long runStart;

  RunScanner(SortedInput input, RowOrder order) {
    this.order = order;
    cursor = input.openCursor();
    rowCount = input.getRowCount();
    runStarts =
        cursor instanceof RowCursor.InMemory rows
            ? RunStarts.tryCreate(rows, order, input.getBatchRowCount())
            : null;
    savedRow = new BatchBuilder(Column.getTypes(input.getColumns()));
  }

  /**
   * Returns the position of the run with {@code index}, counted over all partitions, or the row
   * count if there are fewer runs. The index must not decrease from one call to the next.
   */
  long findRunStart(long index) {
    for (; runIndex < index && runStart < rowCount; runIndex++) {
      runStart = runStarts == null ? findNextStart() : runStarts.findNextStart();
    }
    return runStart;
  }

  private long findNextStart() {
    if (order.keys().length == 0) {
      return rowCount;
    }
    return cursor instanceof RowCursor.InMemory rows ? searchRunEnd(rows) : findRunEnd();
  }

  /** Doubles its step and then halves it, so that a long run takes few comparisons. */
  private long searchRunEnd(RowCursor.InMemory rows) {
    long last = runStart;
    long step = 1;
    for (; isInRun(rows, last + step); step *= 2) {
      last += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      last += isInRun(rows, last + step) ? step : 0;
    }
    return last + 1;
  }

  private boolean isInRun(RowCursor.InMemory rows, long position) {
    return position < rowCount
        && order.compare(rows.getBatch(), rows.seek(runStart), rows.getBatch(), rows.seek(position))
            == 0;
  }

  private long findRunEnd() {
    int firstRow = cursor.seek(runStart);
    Batch first = cursor.getBatch();
    boolean isSaved = false;
    long position = runStart + 1;
    for (; position < rowCount; position++) {
      if (!isSaved && !cursor.isBuffered(position)) {
        savedRow.clear();
        savedRow.appendRange(first, firstRow, firstRow + 1);
        first = savedRow.build();
        firstRow = 0;
        isSaved = true;
      }
      int row = cursor.seek(position);
      if (order.compare(first, firstRow, cursor.getBatch(), row) != 0) {
        break;
      }
    }
    return position;
  }
}
