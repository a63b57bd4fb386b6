package dev.trivet.execution.window;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.sort.RowCursor;
import dev.trivet.expression.value.TypeRanges;
import dev.trivet.plan.WindowCall;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * {@code count}, or a {@code sum} that cannot overflow, over rows in memory. It adds the rows that
 * enter the frame, and subtracts those that leave it.
 */
final class RunningTotal implements WindowFunction {
  private final SortedInput input;
  private final int[] sortedRows;

  /** Null for {@code count}. */
  private final long @Nullable [] values;

  private final boolean @Nullable [] nulls;
  private final FrameBound startBound;
  private final FrameBound endBound;
  private final long[] results;
  private final boolean[] resultNulls;
  private boolean hasNullResults;
  private int frameStart;
  private int frameEnd;
  private long valueCount;
  private long total;

  private RunningTotal(
      WindowCall call,
      SortedInput input,
      int[] sortedRows,
      long @Nullable [] values,
      boolean @Nullable [] nulls) {
    this.input = input;
    this.sortedRows = sortedRows;
    this.values = values;
    this.nulls = nulls;
    startBound = FrameBound.createStart(call.frame(), input);
    endBound = FrameBound.createEnd(call.frame(), input);
    results = new long[input.getBatchRowCount()];
    resultNulls = new boolean[results.length];
  }

  static Optional<WindowFunction> tryCreate(WindowCall call, SortedInput input) {
    RowCursor.InMemory rows = input.findResidentRows();
    if (rows == null || call.filter() != null) {
      return Optional.empty();
    }
    int[] sortedRows = rows.sortedRows();
    Vector argument =
        call.arguments().isEmpty()
            ? null
            : rows.rows().getColumn(call.arguments().getFirst().findIndex(input.getColumns()));
    boolean[] nulls = argument == null ? null : argument.nulls();
    if (call.function().equals("count")) {
      return Optional.of(new RunningTotal(call, input, sortedRows, null, nulls));
    }
    DataType type = call.output().type();
    return call.function().equals("sum")
            && type.isOrderedLong()
            && argument instanceof LongVector longs
            && TypeRanges.getMagnitudeBound(longs.values(), sortedRows.length) * sortedRows.length
                < (double) TypeRanges.getMaximum(type) / 2
        ? Optional.of(new RunningTotal(call, input, sortedRows, longs.values(), nulls))
        : Optional.empty();
  }

  @Override
  public void evaluateRow(CurrentRow current) {
    long start = startBound.findPosition(current);
    long end = Math.max(start, endBound.findPosition(current));
    for (; frameEnd < end; frameEnd++) {
      addRow(frameEnd, 1);
    }
    for (; frameStart < start; frameStart++) {
      addRow(frameStart, -1);
    }
    boolean isNull = values != null && valueCount == 0;
    results[current.row] = values == null ? valueCount : total;
    resultNulls[current.row] = isNull;
    hasNullResults = isNull || (hasNullResults && current.row > 0);
  }

  @Override
  public Vector getResults(int rowCount) {
    return new LongVector(results, hasNullResults ? resultNulls : null);
  }

  private void addRow(int position, int sign) {
    if (position % Batch.DEFAULT_ROW_COUNT == 0) {
      input.checkpoint();
    }
    int row = sortedRows[position];
    if (nulls == null || !nulls[row]) {
      valueCount += sign;
      total += values == null ? 0 : sign * values[row];
    }
  }
}
