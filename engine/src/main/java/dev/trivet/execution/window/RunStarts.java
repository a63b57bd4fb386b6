package dev.trivet.execution.window;

import dev.trivet.columnar.LongVector;
import dev.trivet.execution.sort.RowCursor;
import dev.trivet.execution.sort.RowOrder;
import dev.trivet.io.cpu.TimeSlice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds where sorted rows in memory change their keys, a block of rows and a column at a time. */
final class RunStarts {
  private final LongVector[] keys;
  private final int[] sortedRows;
  private final long[] differences;
  private final int[] starts;
  private int startCount;
  private int nextIndex;
  private int blockStart = 1;

  private RunStarts(LongVector[] keys, int[] sortedRows, int blockLength) {
    this.keys = keys;
    this.sortedRows = sortedRows;
    differences = new long[blockLength];
    starts = new int[blockLength];
  }

  /** Returns null unless all keys of {@code order} are equal exactly if their longs are. */
  static @Nullable RunStarts tryCreate(RowCursor.InMemory rows, RowOrder order, int blockLength) {
    if (!Arrays.stream(order.keys()).allMatch(key -> key.type().isOrderedLong())) {
      return null;
    }
    LongVector[] keys = new LongVector[order.keys().length];
    Arrays.setAll(keys, index -> (LongVector) rows.rows().getColumn(order.keys()[index].index()));
    return new RunStarts(keys, rows.sortedRows(), blockLength);
  }

  /** Returns the position of the second run, then of the third, and at last the row count. */
  int findNextStart() {
    while (nextIndex == startCount) {
      if (blockStart >= sortedRows.length) {
        return sortedRows.length;
      }
      scanBlock();
    }
    return starts[nextIndex++];
  }

  private void scanBlock() {
    TimeSlice.checkpoint();
    int length = Math.min(differences.length, sortedRows.length - blockStart);
    Arrays.fill(differences, 0);
    for (LongVector key : keys) {
      boolean[] nulls = key.nulls();
      if (nulls == null) {
        compareValues(key.values(), length);
      } else {
        compareNullableValues(key.values(), nulls, length);
      }
    }
    int count = 0;
    for (int i = 0; i < length; i++) {
      starts[count] = blockStart + i;
      count += (int) ((differences[i] | -differences[i]) >>> 63);
    }
    startCount = count;
    nextIndex = 0;
    blockStart += length;
  }

  private void compareValues(long[] values, int length) {
    for (int i = 0; i < length; i++) {
      differences[i] |= values[sortedRows[blockStart + i]] ^ values[sortedRows[blockStart + i - 1]];
    }
  }

  private void compareNullableValues(long[] values, boolean[] nulls, int length) {
    for (int i = 0; i < length; i++) {
      int row = sortedRows[blockStart + i];
      int previousRow = sortedRows[blockStart + i - 1];
      if (nulls[row] != nulls[previousRow]) {
        differences[i] = 1;
      } else if (!nulls[row]) {
        differences[i] |= values[row] ^ values[previousRow];
      }
    }
  }
}
