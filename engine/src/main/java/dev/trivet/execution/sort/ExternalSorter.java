package dev.trivet.execution.sort;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.DataType;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.SpillFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An external merge sort. Add all rows, then call either {@link #openReader} or {@link
 * #materialize}, once.
 */
public final class ExternalSorter implements AutoCloseable {
  /** Keeps every array of the buffer far below the JVM's size limit. */
  private static final long MAX_BUFFER_BYTES = 1L << 30;

  private static final int MIN_FAN_IN = 4;
  private static final int MAX_RUN_COUNT = 128;
  private static final int MIN_RUN_ROW_COUNT = 64;

  /** A smaller buffer stays in the processor's cache. */
  private static final long MAX_CACHED_BYTES = 2 << 20;

  private final List<DataType> types;
  private final RowOrder order;
  private final long limit;
  private final OperatorContext context;
  private final MemoryReservation memory;
  private final ThresholdFilter threshold;
  private final List<SpillFile> runs = new ArrayList<>();
  private BatchBuilder buffer;

  /** Only the first {@code limit} rows of the output are guaranteed; the rest may be missing. */
  public ExternalSorter(List<DataType> types, RowOrder order, long limit, OperatorContext context) {
    this.types = types;
    this.order = order;
    this.limit = limit;
    this.context = context;
    memory = context.createReservation();
    threshold = new ThresholdFilter(types, order);
    buffer = new BatchBuilder(types);
  }

  public void add(Batch batch) {
    threshold.appendPrecedingRows(batch, buffer);
    if (buffer.getRowCount() / 2 >= limit) {
      keepRows(sortAndTruncate(buffer.build()));
    }
    // Columns of longs double one at a time, which an extra half mostly covers.
    long growthBytes = Math.max(buffer.getRetainedBytes() / 2, buffer.getGrowthBytes());
    long bytes =
        buffer.getRetainedBytes()
            + growthBytes
            + (long) buffer.getRowCount() * RowSorter.BYTES_PER_ROW;
    if (buffer.getRowCount() < MIN_RUN_ROW_COUNT && bytes <= SpillFile.BUFFER_BYTES) {
      // A spill needs as much memory, and small batches would otherwise get a file each.
      memory.resize(Math.max(bytes, memory.getBytes()));
    } else if (bytes > MAX_BUFFER_BYTES
        || (bytes > memory.getBytes() && !memory.tryResize(bytes))) {
      spillBuffer();
      mergeRunsDownTo(MAX_RUN_COUNT);
      memory.close();
    }
  }

  /** Returns the sorted rows. */
  public BatchReader openReader() {
    if (runs.isEmpty()) {
      return readBuffer(reorderBuffer());
    }
    spillBuffer();
    mergeRunsDownTo(reserveFanIn());
    return openMerge(runs);
  }

  /** Returns a source of independent cursors over the sorted rows. */
  public Supplier<RowCursor> materialize() {
    if (runs.isEmpty()) {
      int[] sortedRows = reorderBuffer();
      return new RowCursor.InMemory(buffer.build(), sortedRows);
    }
    spillBuffer();
    mergeRunsDownTo(1);
    memory.close();
    SpillFile file = runs.getFirst();
    return SpilledRowCursor.createFactory(file, context);
  }

  /** Removes all rows, so that the sorter can be used again. A small buffer keeps its memory. */
  public void clearRows() {
    if (runs.isEmpty() && buffer.getRetainedBytes() <= MAX_CACHED_BYTES) {
      buffer.clear();
    } else {
      close();
    }
  }

  @Override
  public void close() {
    runs.forEach(SpillFile::close);
    runs.clear();
    buffer = new BatchBuilder(types);
    memory.close();
  }

  /**
   * Returns the sorted row numbers. If memory allows, the rows move, so that readers miss no cache.
   */
  private int[] reorderBuffer() {
    int[] sortedRows = sortAndTruncate(buffer.build());
    long reservedBytes = memory.getBytes();
    if (buffer.getRetainedBytes() > MAX_CACHED_BYTES
        && memory.tryResize(reservedBytes + buffer.getRetainedBytes())) {
      keepRows(sortedRows);
      Arrays.setAll(sortedRows, position -> position);
      memory.resize(reservedBytes);
    }
    return sortedRows;
  }

  private void keepRows(int[] rowNumbers) {
    Batch rows = buffer.build();
    buffer = new BatchBuilder(types);
    buffer.appendRows(rows, rowNumbers, 0, rowNumbers.length);
  }

  private int[] sortAndTruncate(Batch rows) {
    int[] sortedRows = new RowSorter(rows, order, context::checkpoint).sort();
    if (sortedRows.length < limit) {
      return sortedRows;
    }
    threshold.setThreshold(rows, sortedRows[(int) limit - 1]);
    return Arrays.copyOf(sortedRows, (int) limit);
  }

  private BatchReader readBuffer(int[] sortedRows) {
    Batch rows = buffer.build();
    BatchGatherer gatherer = new BatchGatherer(types.size());
    return new BatchReader() {
      private int position;

      @Override
      public @Nullable Batch read() {
        context.checkpoint();
        int start = position;
        position = Math.min(sortedRows.length, start + context.getBatchRowCount());
        position = BatchSizes.findEnd(rows, sortedRows, start, position);
        return position == start
            ? null
            : gatherer.gather(
                rows, Arrays.copyOfRange(sortedRows, start, position), position - start);
      }
    };
  }

  private void spillBuffer() {
    if (buffer.getRowCount() > 0) {
      memory.resize(memory.getBytes() + SpillFile.BUFFER_BYTES);
      runs.add(writeRun(readBuffer(sortAndTruncate(buffer.build()))));
      buffer = new BatchBuilder(types);
    }
  }

  /** Merges the smallest runs first, which rewrites the fewest rows. */
  private void mergeRunsDownTo(int runCount) {
    while (runs.size() > runCount) {
      int fanIn = reserveFanIn();
      runs.sort(Comparator.comparingLong(SpillFile::getRowCount));
      boolean isStillAdding = runCount == MAX_RUN_COUNT;
      List<SpillFile> inputs =
          runs.subList(0, isStillAdding ? fanIn : Math.min(fanIn, runs.size() - runCount + 1));
      SpillFile merged = writeRun(openMerge(inputs));
      inputs.forEach(SpillFile::close);
      inputs.clear();
      runs.add(merged);
    }
  }

  /** Reserves the buffers of one merge, and returns the number of runs that it may read. */
  private int reserveFanIn() {
    for (int fanIn = Math.min(runs.size(), MAX_RUN_COUNT / 2); fanIn > MIN_FAN_IN; fanIn /= 2) {
      if (memory.tryResize((fanIn + 1L) * SpillFile.BUFFER_BYTES)) {
        return fanIn;
      }
    }
    memory.resize((Math.min(runs.size(), MIN_FAN_IN) + 1L) * SpillFile.BUFFER_BYTES);
    return MIN_FAN_IN;
  }

  private BatchReader openMerge(List<SpillFile> inputs) {
    List<BatchReader> readers = inputs.stream().map(SpillFile::openReader).toList();
    return new MergingReader(readers, types, order, context.getBatchRowCount());
  }

  private SpillFile writeRun(BatchReader rows) {
    SpillFile run = context.createSpillFile(types);
    try (rows) {
      rows.transferTo(new LimitSink(0, limit, run));
    }
    run.finish();
    return run;
  }
}
