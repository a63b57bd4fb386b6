package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSplitter;
import dev.trivet.columnar.HeapFootprint;
import dev.trivet.columnar.LongVector;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.PreemptibleSort;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.TopFilter;
import java.util.Arrays;

/** The operator of a {@link TopFilter}. It never spills, because it may emit rows at any time. */
public final class TopFilterOperator implements BatchSink {
  private final TopFilter node;
  private final int keyIndex;
  private final OperatorContext context;
  private final MemoryReservation memory;
  private final BatchSink downstream;
  private BatchBuilder buffer;
  private int[] selection = new int[0];

  /** At least {@code limit} of the rows so far have this rank or a lower one. */
  private long threshold = Long.MAX_VALUE;

  private long compactionRowCount;

  public TopFilterOperator(TopFilter node, OperatorContext context, BatchSink downstream) {
    this.node = node;
    this.context = context;
    this.downstream = downstream;
    keyIndex = node.key().column().findIndex(node.outputs());
    memory = context.createReservation();
    buffer = createBuffer();
    compactionRowCount = 2L * node.limit();
  }

  @Override
  public void accept(Batch batch) {
    appendLeadingRows(batch);
    if (buffer.getRowCount() >= compactionRowCount) {
      compact();
    }
    // A compaction holds a copy of the buffer, and each row's rank.
    long bytes =
        2 * buffer.getRetainedBytes()
            + HeapFootprint.getArrayBytes(buffer.getRowCount(), Long.BYTES);
    if (buffer.getStringBytes() >= context.getMaxBufferStringBytes()
        || (bytes > memory.getBytes() && !memory.tryResize(bytes))) {
      flush();
    }
  }

  @Override
  public void finish() {
    flush();
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  private void appendLeadingRows(Batch batch) {
    if (selection.length < batch.rowCount()) {
      selection = new int[batch.rowCount()];
    }
    LongVector keys = (LongVector) batch.getColumn(keyIndex);
    int count = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      if (getRank(keys, row) <= threshold) {
        selection[count++] = row;
      }
    }
    buffer.appendRows(batch, selection, 0, count);
  }

  /**
   * Ascends with the sort order. NULL shares its rank with an extreme value, which only adds ties.
   */
  private long getRank(LongVector keys, int row) {
    if (keys.isNull(row)) {
      return node.key().nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return node.key().descending() ? ~keys.values()[row] : keys.values()[row];
  }

  private void compact() {
    Batch rows = buffer.build();
    if (rows.rowCount() > node.limit()) {
      long[] ranks = new long[rows.rowCount()];
      Arrays.setAll(ranks, row -> getRank((LongVector) rows.getColumn(keyIndex), row));
      PreemptibleSort.sortLongs(ranks, 0, ranks.length);
      threshold = ranks[node.limit() - 1];
      buffer = createBuffer();
      appendLeadingRows(rows);
    }
    compactionRowCount = 2L * Math.max(node.limit(), buffer.getRowCount());
  }

  private void flush() {
    compact();
    if (buffer.getRowCount() > 0) {
      new BatchSplitter(context.getBatchRowCount(), downstream).accept(buffer.build());
    }
    buffer = createBuffer();
    memory.close();
  }

  private BatchBuilder createBuffer() {
    return new BatchBuilder(Column.getTypes(node.outputs()));
  }
}
