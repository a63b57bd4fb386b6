package dev.trivet.columnar;

/**
 * Splits batches that exceed a row count or a number of string bytes, so that a consumer may expand
 * their dictionaries. Other batches pass without a copy.
 */
public final class BatchSplitter implements BatchSink {
  /** A row cannot be split, so every operator and message on its way holds a whole copy. */
  private static final long MAX_ROW_BYTES =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 24);

  private final int maxRowCount;
  private final BatchSink downstream;

  public BatchSplitter(int maxRowCount, BatchSink downstream) {
    this.maxRowCount = maxRowCount;
    this.downstream = downstream;
  }

  @Override
  public void accept(Batch batch) {
    if (batch.rowCount() <= maxRowCount
        && BatchSizes.getMaxStringBytes(batch) <= Batch.MAX_STRING_BYTES) {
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
    boolean hasLongStrings = BatchSizes.getMaxStringBytes(batch) > Batch.MAX_STRING_BYTES;
    for (int start = 0, end; start < batch.rowCount() && needsInput(); start = end) {
      end = Math.min(batch.rowCount(), start + maxRowCount);
      if (hasLongStrings) {
        end = BatchSizes.findEnd(row -> BatchSizes.getStringBytes(batch, row), start, end);
      }
      checkRowBytes(BatchSizes.getStringBytes(batch, start));
      downstream.accept(gatherer.slice(batch, start, end));
    }
  }

  /** Throws OUT_OF_MEMORY if no operator of this node can take a row of {@code bytes}. */
  public static void checkRowBytes(long bytes) {
    if (bytes > MAX_ROW_BYTES) {
      throw new TrivetException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: a row has %d bytes, and this node has room for rows of %d"
              .formatted(bytes, MAX_ROW_BYTES));
    }
  }
}
