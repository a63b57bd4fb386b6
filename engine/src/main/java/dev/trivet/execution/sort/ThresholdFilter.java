package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rejects the rows that cannot be among the first N, because N known rows precede or tie them. */
final class ThresholdFilter {
  private final List<DataType> types;
  private final RowOrder order;
  private @Nullable Batch threshold;
  private int[] selection = new int[0];

  ThresholdFilter(List<DataType> types, RowOrder order) {
    this.types = types;
    this.order = order;
  }

  void setThreshold(Batch rows, int row) {
    BatchBuilder copy = new BatchBuilder(types);
    copy.appendRange(rows, row, row + 1);
    threshold = copy.build();
  }

  void appendPrecedingRows(Batch batch, BatchBuilder target) {
    if (threshold == null) {
      target.append(batch);
      return;
    }
    int candidateCount = selectByFirstKey(batch, threshold);
    int count = 0;
    for (int i = 0; i < candidateCount; i++) {
      if (order.compare(batch, selection[i], threshold, 0) < 0) {
        selection[count++] = selection[i];
      }
    }
    target.appendRows(batch, selection, 0, count);
  }

  /** Selects a superset of the preceding rows, with one comparison of longs where possible. */
  private int selectByFirstKey(Batch batch, Batch thresholdRow) {
    int rowCount = batch.rowCount();
    if (selection.length < rowCount) {
      selection = new int[rowCount];
    }
    RowOrder.Key key = order.keys()[0];
    Vector bound = thresholdRow.getColumn(key.index());
    if (!key.type().isOrderedLong() || bound.isNull(0)) {
      for (int row = 0; row < rowCount; row++) {
        selection[row] = row;
      }
      return rowCount;
    }
    LongVector vector = (LongVector) batch.getColumn(key.index());
    long inversion = key.descending() ? -1 : 0;
    long maximum = ((LongVector) bound).values()[0] ^ inversion;
    long[] values = vector.values();
    boolean[] nulls = key.nullsFirst() ? vector.nulls() : null;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      if ((values[row] ^ inversion) <= maximum || (nulls != null && nulls[row])) {
        selection[count++] = row;
      }
    }
    return count;
  }
}
