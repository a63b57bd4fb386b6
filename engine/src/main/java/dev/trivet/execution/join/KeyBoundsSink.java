package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.LongVector;

/** Reduces one lane's values of an ordered long key to two rows: its minimum and its maximum. */
public final class KeyBoundsSink implements BatchSink {
  private final BatchSink downstream;
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;

  public KeyBoundsSink(BatchSink downstream) {
    this.downstream = downstream;
  }

  @Override
  public void accept(Batch batch) {
    LongVector keys = (LongVector) batch.getColumn(0);
    for (int row = 0; row < batch.rowCount(); row++) {
      if (!keys.isNull(row)) {
        minimum = Math.min(minimum, keys.values()[row]);
        maximum = Math.max(maximum, keys.values()[row]);
      }
    }
  }

  @Override
  public void finish() {
    if (minimum <= maximum) {
      downstream.accept(new Batch(2, new LongVector(new long[] {minimum, maximum}, null)));
    }
    downstream.finish();
  }
}
