package dev.trivet.execution.window;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.sort.RowCursor;
import dev.trivet.execution.sort.RowOrder;
import dev.trivet.plan.Column;
import java.util.Arrays;

/** Finds the runs of rows that are equal in an order: partitions, or groups of peers. */
final class RunScanner {
  private final RowOrder order;
  private final RowCursor cursor;
  private final long rowCount;

  /** The row before {@link #tileEnd}. */
  private final BatchBuilder lastRow;

  private final int[] rows;

  /** The offsets of the runs that start in the tile. A flag for each row while it is scanned. */
  private final int[] offsets;

  private int offsetCount;
  private int nextOffsetIndex;
  private long tileStart;
  private long tileEnd;
  private long runIndex;
  private long runStart;

  RunScanner(SortedInput input, RowOrder order) {
    this.order = order;
    cursor = input.openCursor();
    rowCount = input.getRowCount();
    lastRow = new BatchBuilder(Column.getTypes(input.getColumns()));
    rows = new int[input.getBatchRowCount()];
    offsets = new int[rows.length];
    tileEnd = order.keys().length == 0 ? rowCount : 0;
  }

  /**
   * Returns the position of the run with {@code index}, counted over all partitions, or the row
   * count if there are fewer runs. The index must not decrease from one call to the next.
   */
  long findRunStart(long index) {
    for (; runIndex < index && runStart < rowCount; runIndex++) {
      while (nextOffsetIndex == offsetCount && tileEnd < rowCount) {
        scanTile();
      }
      runStart = nextOffsetIndex < offsetCount ? tileStart + offsets[nextOffsetIndex++] : rowCount;
    }
    return runStart;
  }

  private void scanTile() {
    tileStart = tileEnd;
    int count = cursor.listRows(tileStart, rows);
    tileEnd += count;
    Batch batch = cursor.getBatch();
    int comparedCount = order.compare(batch, rows[0], batch, rows[count - 1]) == 0 ? 1 : count;
    Arrays.fill(offsets, 0, comparedCount, 0);
    offsets[0] = tileStart == 0 || order.compare(lastRow.build(), 0, batch, rows[0]) == 0 ? 0 : 1;
    for (RowOrder.Key key : order.keys()) {
      flagChanges(key, batch.getColumn(key.index()), comparedCount);
    }
    offsetCount = 0;
    nextOffsetIndex = 0;
    for (int i = 0; i < comparedCount; i++) {
      int flag = offsets[i];
      offsets[offsetCount] = i;
      offsetCount += flag;
    }
    lastRow.clear();
    lastRow.appendRows(batch, rows, count - 1, count);
  }

  private void flagChanges(RowOrder.Key key, Vector vector, int count) {
    if (key.type().isOrderedLong() && vector.nulls() == null) {
      long[] values = ((LongVector) vector).values();
      for (int i = 1; i < count; i++) {
        offsets[i] |= Long.signum(values[rows[i]] ^ values[rows[i - 1]]) & 1;
      }
      return;
    }
    for (int i = 1; i < count; i++) {
      if (offsets[i] == 0 && key.compare(vector, rows[i - 1], vector, rows[i]) != 0) {
        offsets[i] = 1;
      }
    }
  }
}
