package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges readers that are each sorted by one order. Closing it closes them. */
public final class MergingReader implements BatchReader {
  private final List<? extends BatchReader> readers;
  private final RowOrder order;
  private final int batchRowCount;
  private final boolean hasStrings;
  private final BatchBuilder output;

  /** A binary min-heap of the inputs that have rows left. */
  private final Input[] heap;

  private int heapSize = -1;

  private static final class Input {
    final BatchReader reader;
    Batch batch;
    int row;

    Input(BatchReader reader, Batch batch) {
      this.reader = reader;
      this.batch = batch;
    }
  }

  public MergingReader(
      List<? extends BatchReader> readers,
      List<DataType> types,
      RowOrder order,
      int batchRowCount) {
    this.readers = readers;
    this.order = order;
    this.batchRowCount = batchRowCount;
    hasStrings = !types.stream().allMatch(DataType::isLong);
    output = new BatchBuilder(types);
    heap = new Input[readers.size()];
  }

  @Override
  public @Nullable Batch read() {
    if (heapSize < 0) {
      buildHeap();
    }
    output.clear();
    while (heapSize > 0
        && output.getRowCount() < batchRowCount
        && !(hasStrings && output.isFull(batchRowCount))) {
      copyFirstRows(heap[0]);
    }
    return output.getRowCount() == 0 ? null : output.build();
  }

  @Override
  public void close() {
    readers.forEach(BatchReader::close);
  }

  private void buildHeap() {
    heapSize = 0;
    for (BatchReader reader : readers) {
      Batch batch = reader.read();
      if (batch != null) {
        heap[heapSize++] = new Input(reader, batch);
      }
    }
    for (int index = heapSize / 2 - 1; index >= 0; index--) {
      siftDown(index);
    }
  }

  /** Copies rows from the top of the heap for as long as it stays there. */
  private void copyFirstRows(Input input) {
    int start = input.row;
    int end = Math.min(input.batch.rowCount(), start + batchRowCount - output.getRowCount());
    do {
      input.row++;
    } while (input.row < end && siftDown(0) == 0);
    output.appendRange(input.batch, start, input.row);
    if (input.row < end) {
      return;
    }
    if (input.row == input.batch.rowCount()) {
      Batch next = input.reader.read();
      if (next == null) {
        heap[0] = heap[--heapSize];
      } else {
        input.batch = next;
        input.row = 0;
      }
    }
    siftDown(0);
  }

  /** Restores the heap below {@code startIndex}, and returns where its input ends up. */
  private int siftDown(int startIndex) {
    int index = startIndex;
    Input input = heap[index];
    for (int child = 2 * index + 1; child < heapSize; child = 2 * index + 1) {
      if (child + 1 < heapSize && precedes(heap[child + 1], heap[child])) {
        child++;
      }
      if (!precedes(heap[child], input)) {
        break;
      }
      heap[index] = heap[child];
      index = child;
    }
    heap[index] = input;
    return index;
  }

  private boolean precedes(Input left, Input right) {
    return order.compare(left.batch, left.row, right.batch, right.row) < 0;
  }
}
