package dev.trivet.execution.partition;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.execution.OperatorContext;
import java.util.List;

/** Buffers some rows of one lane, for an operator that may emit a key several times. */
public final class PartialInput {
  /** Beyond this, the buffer takes only memory that nothing else needs. */
  private static final long MAX_PLANNED_BYTES = 8 << 20;

  private static final long MAX_BYTES = 128 << 20;

  /** The operator's output then costs far less than its input. */
  private static final int MAX_ROWS_PER_KEY = 32;

  private final RowLayout layout;
  private final OperatorContext context;
  private final LaneBuffer buffer;
  private long rowCount;

  public PartialInput(List<Field> fields, int[] keyIndexes, OperatorContext context) {
    this.context = context;
    layout = new RowLayout(fields);
    buffer = new LaneBuffer(fields, layout, keyIndexes, context);
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Buffers {@code batch}, and returns whether there is room for another. */
  public boolean addRows(Batch batch) {
    rowCount += batch.rowCount();
    if (buffer.addRows(batch)) {
      buffer.endRun();
      if (rowCount > MAX_ROWS_PER_KEY * buffer.keyCounter.estimateKeyCount()) {
        return false;
      }
    }
    long bytes = buffer.getRequiredBytes();
    return bytes <= buffer.memory.getBytes()
        || (bytes <= MAX_PLANNED_BYTES
            ? buffer.memory.tryResize(bytes)
            : bytes <= MAX_BYTES && buffer.memory.tryResizeOptional(bytes));
  }

  /** Passes all rows to {@code operator} by partition, and releases them. Call it once. */
  public void readPartitions(PartitionSink operator) {
    buffer.endLastRun();
    new PartitionRanges(
            List.copyOf(buffer.runs),
            buffer.keyCounter.estimateKeyCount(),
            1,
            context.getBatchRowCount())
        .readRanges(new PartitionReader(layout, context, operator));
    buffer.memory.close();
  }
}
