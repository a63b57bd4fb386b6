package dev.trivet.execution.partition;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSplitter;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.RowUnpacker;
import dev.trivet.execution.OperatorContext;

/** Concatenates slices of packed rows into batches, and unpacks them for a sink. */
final class RunReader {
  private final OperatorContext context;
  private final BatchBuilder buffer;
  private final RowUnpacker unpacker;
  private final BatchSink sink;

  RunReader(RowLayout layout, OperatorContext context, BatchSink sink) {
    this.context = context;
    this.sink = new BatchSplitter(context.getBatchRowCount(), sink);
    buffer = new BatchBuilder(layout.getPackedTypes());
    unpacker = new RowUnpacker(layout);
  }

  /** Reads the rows of {@code packed} from {@code start} up to {@code end}. */
  void readRows(Batch packed, int start, int end) {
    int batchRowCount = context.getBatchRowCount();
    for (int row = start; row < end; ) {
      int sliceEnd = Math.min(end, row + batchRowCount - buffer.getRowCount());
      buffer.appendRange(packed, row, sliceEnd);
      row = sliceEnd;
      if (buffer.isFull(batchRowCount)) {
        flushRows();
      }
    }
  }

  void flushRows() {
    context.checkpoint();
    if (buffer.getRowCount() > 0 && sink.needsInput()) {
      sink.accept(unpacker.unpack(buffer.build()));
    }
    buffer.clear();
  }
}
