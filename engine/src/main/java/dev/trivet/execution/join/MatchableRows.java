package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;

/** Removes the rows to which {@link KeyCoder} gave a negative code. */
final class MatchableRows {
  private final BatchGatherer gatherer;
  private int[] selection = new int[0];

  MatchableRows(int columnCount) {
    gatherer = new BatchGatherer(columnCount);
  }

  /** Returns a batch that is valid until the next call, and no longer than {@code batch}. */
  Batch selectRows(Batch batch, long[] codes) {
    if (selection.length < batch.rowCount()) {
      selection = new int[codes.length];
    }
    int[] rows = selection;
    int count = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      rows[count] = row;
      count += (int) (~codes[row] >>> (Long.SIZE - 1));
    }
    return gatherer.filter(batch, rows, count);
  }
}
