package dev.trivet.columnar;

/**
 * Splits batches that exceed a row count or a number of string bytes, so that a consumer may expand
 * their dictionaries. Other batches pass without a copy.
 */
public final class BatchSplitter implements BatchSink {
  private final int maxRowCount;
  private final BatchSink downstream;

  public BatchSplitter(int maxRowCount, BatchSink downstream) {
    this.maxRowCount = maxRowCount;
    this.downstream = downstream;
  }

  @Override
  public void accept(Batch batch) {
    if (batch.rowCount() == 1
        || (batch.rowCount() <= maxRowCount
            && BatchSizes.getMaxStringBytes(batch) <= Batch.MAX_STRING_BYTES)) {
      downstream.accept(batch);
    } else {
      splitBatch(batch);
    }
  }

  @Override
  public void finish() {
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  private void splitBatch(Batch batch) {
    BatchGatherer gatherer = new BatchGatherer(batch.columns().length);
    for (int start = 0, end; start < batch.rowCount() && needsInput(); start = end) {
      end = Math.min(batch.rowCount(), start + maxRowCount);
      end = BatchSizes.findEnd(row -> BatchSizes.getStringBytes(batch, row), start, end);
      downstream.accept(gatherer.slice(batch, start, end));
    }
  }
}
