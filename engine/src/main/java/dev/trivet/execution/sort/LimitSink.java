package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchSink;
import java.util.stream.IntStream;

/** Skips {@code offset} rows and passes on up to {@code limit}. */
public final class LimitSink implements BatchSink {
  private final BatchSink downstream;
  private long remainingOffset;
  private long remainingLimit;

  public LimitSink(long offset, long limit, BatchSink downstream) {
    this.downstream = downstream;
    remainingOffset = offset;
    remainingLimit = limit;
  }

  @Override
  public void accept(Batch batch) {
    int start = (int) Math.min(remainingOffset, batch.rowCount());
    int count = (int) Math.min(remainingLimit, batch.rowCount() - start);
    remainingOffset -= start;
    remainingLimit -= count;
    if (count == 0) {
      return;
    }
    if (start == 0) {
      downstream.accept(new Batch(count, batch.columns()));
    } else {
      int[] rows = IntStream.range(start, start + count).toArray();
      downstream.accept(new BatchGatherer(batch.columns().length).gather(batch, rows, count));
    }
  }

  @Override
  public void finish() {
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return remainingLimit > 0 && downstream.needsInput();
  }
}
