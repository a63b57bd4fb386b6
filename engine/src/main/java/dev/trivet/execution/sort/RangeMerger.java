package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.DataType;
import dev.trivet.io.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted readers on several threads. The threads take turns to cut the next key range from
 * all inputs, order their ranges at the same time, and publish them in the order of the cuts.
 */
public final class RangeMerger {
  /** A range fits in a core's cache. It can have up to twice these batches or bytes. */
  private static final int RANGE_BATCH_COUNT = 16;

  private static final long RANGE_BYTES = 1 << 20;

  private final List<DataType> types;
  private final RowOrder order;
  private final long offset;
  private final long endRow;
  private final int batchRowCount;
  private final int inputCount;
  private final List<Input> unstartedInputs = new ArrayList<>();

  /** The inputs that have rows left, by the last row of their next slice. */
  private final PriorityQueue<Input> inputs;

  private long cutRowCount;
  private boolean isExhausted;
  private CompletableFuture<Void> lastPublication = CompletableFuture.completedFuture(null);
  private volatile boolean isStopped;

  private record Range(
      Batch rows,
      long firstRow,
      CompletableFuture<Void> previous,
      CompletableFuture<Void> publication) {}

  /** Creates a merger that skips {@code offset} rows and emits up to {@code limit}. */
  public RangeMerger(
      List<? extends BatchReader> readers,
      List<DataType> types,
      RowOrder order,
      long offset,
      long limit,
      int batchRowCount) {
    this.types = types;
    this.order = order;
    this.offset = offset;
    this.batchRowCount = batchRowCount;
    endRow = offset + Math.min(limit, Long.MAX_VALUE - offset);
    inputCount = readers.size();
    readers.forEach(reader -> unstartedInputs.add(new Input(reader)));
    inputs =
        new PriorityQueue<>(
            (left, right) ->
                order.compare(left.batch, left.sliceEnd - 1, right.batch, right.sliceEnd - 1));
  }

  /** Returns whether so many rows have enough ranges for several threads. */
  public static boolean isWorthwhile(long rowCount, int batchRowCount) {
    return rowCount > 2L * RANGE_BATCH_COUNT * batchRowCount;
  }

  /**
   * Merges ranges until none is left. If one calling thread fails, the others must be interrupted.
   *
   * @param preparer takes ownership of a range's sorted batches, and returns the step that
   *     publishes them. Those steps run one at a time and in order, until one returns false.
   */
  public void mergeRanges(Runnable checkpoint, Function<List<Batch>, BooleanSupplier> preparer) {
    for (Range range; (range = takeRange()) != null; ) {
      checkpoint.run();
      BooleanSupplier publisher = preparer.apply(sortRange(range, checkpoint));
      Futures.await(range.previous);
      if (!isStopped && !publisher.getAsBoolean()) {
        isStopped = true;
      }
      range.publication.complete(null);
    }
  }

  /** A reader that fails leaves the inputs inconsistent, so no other thread may cut after it. */
  private synchronized @Nullable Range takeRange() {
    Range range = null;
    try {
      range = isExhausted ? null : cutRange();
      return range;
    } finally {
      isExhausted = range == null;
    }
  }

  private @Nullable Range cutRange() {
    unstartedInputs.stream().filter(Input::findNextSlice).forEach(inputs::add);
    unstartedInputs.clear();
    if (inputs.isEmpty() || isStopped || cutRowCount >= endRow) {
      return null;
    }
    BatchBuilder rows = new BatchBuilder(types);
    while (!inputs.isEmpty()) {
      Input first = inputs.remove();
      first.moveRows(first.sliceEnd, rows);
      if (rows.getRowCount() >= RANGE_BATCH_COUNT * batchRowCount
          || getBytes(rows.getRowCount(), rows.getStringBytes()) >= RANGE_BYTES) {
        completeRange(first, rows);
        break;
      }
      if (first.findNextSlice()) {
        inputs.add(first);
      }
    }
    Range range = new Range(rows.build(), cutRowCount, lastPublication, new CompletableFuture<>());
    cutRowCount += rows.getRowCount();
    lastPublication = range.publication;
    return range;
  }

  /** Adds the other inputs' rows that precede the last row that {@code bound} has moved. */
  private void completeRange(Input bound, BatchBuilder rows) {
    for (Input input : inputs) {
      int low = input.row;
      int high = input.sliceEnd;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (order.compare(input.batch, middle, bound.batch, bound.row - 1) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      input.moveRows(low, rows);
    }
    unstartedInputs.addAll(inputs);
    unstartedInputs.add(bound);
    inputs.clear();
  }

  private List<Batch> sortRange(Range range, Runnable checkpoint) {
    int first = Math.clamp(offset - range.firstRow, 0, range.rows.rowCount());
    int last = Math.clamp(endRow - range.firstRow, 0, range.rows.rowCount());
    if (first == last) {
      return List.of();
    }
    int[] sortedRows = new RowSorter(range.rows, order, checkpoint).sort();
    List<Batch> batches = new ArrayList<>();
    for (int start = first, end; start < last; start = end) {
      end =
          BatchSizes.findEnd(range.rows, sortedRows, start, Math.min(last, start + batchRowCount));
      BatchBuilder batch = new BatchBuilder(types);
      batch.appendRows(range.rows, sortedRows, start, end);
      batches.add(batch.build());
    }
    return batches;
  }

  private long getBytes(int rowCount, long stringBytes) {
    return (long) rowCount * types.size() * Long.BYTES + stringBytes;
  }

  /** A reader whose rows from {@code row} up to {@code sliceEnd} are its share of one range. */
  private final class Input {
    private final BatchReader reader;
    Batch batch = new Batch(0);
    int row;
    int sliceEnd;

    Input(BatchReader reader) {
      this.reader = reader;
    }

    /** Returns false at the end of the reader. */
    boolean findNextSlice() {
      if (row == batch.rowCount()) {
        Batch next = reader.read();
        if (next == null) {
          return false;
        }
        batch = next;
        row = 0;
      }
      long rowBytes = getBytes(1, BatchSizes.getMaxStringBytes(batch) / batch.rowCount());
      long rangeRowCount =
          Math.min((long) RANGE_BATCH_COUNT * batchRowCount, RANGE_BYTES / rowBytes);
      sliceEnd = row + Math.clamp(rangeRowCount / inputCount, 1, batch.rowCount() - row);
      return true;
    }

    void moveRows(int end, BatchBuilder target) {
      target.appendRange(batch, row, end);
      row = end;
    }
  }
}
