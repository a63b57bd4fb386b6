package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;

/** An aggregator whose groups each have a running state, so that they can be combined. */
public abstract class Accumulator implements Aggregator {
  final CallInput input;

  Accumulator(CallInput input) {
    this.input = input;
  }

  @Override
  public void add(Batch batch, int[] groups) {
    boolean[] skipped = input.findSkippedRows(batch);
    for (int row = 0; row < batch.rowCount(); row++) {
      if (skipped == null || !skipped[row]) {
        accumulate(groups[row], batch, row);
      }
    }
  }

  /** Adds one row to {@code group}, if it passes the call's filter. */
  public final void addRow(int group, Batch batch, int row) {
    if (!input.isSkipped(batch, row)) {
      accumulate(group, batch, row);
    }
  }

  /** Adds the rows of group {@code source} after those of group {@code target}. */
  public abstract void merge(int target, int source);

  /** Adds a row that is not skipped. */
  abstract void accumulate(int group, Batch batch, int row);
}
