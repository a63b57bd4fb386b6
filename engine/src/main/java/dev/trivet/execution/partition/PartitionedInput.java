package dev.trivet.execution.partition;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the whole input of an operator on all lanes of a task, and then passes it to the lanes'
 * operators one partition at a time.
 *
 * <p>Buffering is abandoned if the input is small, if its keys are few, or if memory is short. All
 * rows then reach the fallback sinks, and no partition is read. The operators therefore see either
 * all rows of a key in one partition, or none, and only they need to spill.
 *
 * <p>Unless memory is short, a lane drains an abandoned buffer while it accepts more rows. A lane
 * that accepted none meanwhile would stop every sender of its exchange, and so would each worker in
 * turn.
 */
public final class PartitionedInput {
  /** The {@code groupBytes} of an operator that holds all its input rows. */
  public static final long HOLDS_ALL_ROWS = 0;

  /** With more rows for each group, a hash table's lookups rarely insert, and cost as little. */
  public static final int MAX_ROWS_PER_GROUP = 24;

  /** The runs that leave an abandoned buffer for each new one. More free its memory sooner. */
  static final int DRAINED_RUNS_PER_NEW_RUN = 4;

  private final RowLayout layout;
  private final int[] keyIndexes;
  private final List<Field> fields;
  private final long groupBytes;
  private final int laneCount;
  private final boolean isForced;
  private final OperatorContext context;
  private final AtomicLong rowCount = new AtomicLong();
  private final AtomicLong reservedBytes = new AtomicLong();

  private volatile boolean isAbandoned;
  private volatile boolean isMemoryShort;
  private volatile @Nullable PartitionRanges ranges;

  // Guarded by this.
  private final KeyCounter keyCounter = new KeyCounter();
  private final List<LaneBuffer> finishedBuffers = new ArrayList<>();
  private final List<MemoryReservation> runMemory = new ArrayList<>();

  private int finishedWriterCount;
  private int finishedReaderCount;

  /** {@code groupBytes} is the operator's memory for one key, or {@link #HOLDS_ALL_ROWS}. */
  public PartitionedInput(
      List<Field> fields,
      int[] keyIndexes,
      long groupBytes,
      int laneCount,
      OperatorContext context) {
    this.keyIndexes = keyIndexes;
    this.groupBytes = groupBytes;
    this.laneCount = laneCount;
    this.context = context;
    layout = new RowLayout(fields);
    isForced = context.getChoices().forces(Choice.RADIX_PARTITIONS);
    this.fields = fields;
  }

  /** Opens one lane's input. Every lane must finish one, which then finishes {@code fallback}. */
  public BatchSink openWriter(BatchSink fallback) {
    return new Writer(fallback);
  }

  /** Passes partitions to {@code operator}. Each lane calls it once all writers have finished. */
  public void readPartitions(PartitionSink operator) {
    PartitionRanges bufferedRanges = ranges;
    if (bufferedRanges != null) {
      bufferedRanges.readRanges(new PartitionReader(layout, context, operator));
    }
    synchronized (this) {
      if (++finishedReaderCount == laneCount) {
        ranges = null;
        runMemory.forEach(MemoryReservation::close);
      }
    }
  }

  private boolean isSmall() {
    return !isForced
        && rowCount.get() < (long) RunBuilder.RUN_BATCH_COUNT * context.getBatchRowCount();
  }

  private synchronized long countKeys(LaneBuffer buffer) {
    keyCounter.addKeys(buffer.keyCounter);
    return keyCounter.estimateKeyCount();
  }

  /** Abandons buffering, and returns the buffers that no writer will drain. */
  private synchronized List<LaneBuffer> abandonBuffers() {
    isAbandoned = true;
    List<LaneBuffer> buffers = List.copyOf(finishedBuffers);
    finishedBuffers.clear();
    return buffers;
  }

  /** Ends one writer, and returns the buffers that it must drain. */
  private synchronized List<LaneBuffer> finishWriter(@Nullable LaneBuffer buffer) {
    if (buffer != null) {
      finishedBuffers.add(buffer);
      keyCounter.addKeys(buffer.keyCounter);
    }
    boolean isLast = ++finishedWriterCount == laneCount;
    if (isAbandoned || (isLast && isSmall())) {
      return abandonBuffers();
    }
    if (isLast) {
      List<PartitionRun> runs = new ArrayList<>();
      for (LaneBuffer finished : finishedBuffers) {
        finished.endLastRun();
        runs.addAll(finished.runs);
        runMemory.add(finished.memory);
      }
      finishedBuffers.clear();
      long entryCount =
          groupBytes == HOLDS_ALL_ROWS ? rowCount.get() : keyCounter.estimateKeyCount();
      ranges = new PartitionRanges(runs, entryCount, laneCount, context.getBatchRowCount());
    }
    return List.of();
  }

  private final class Writer implements BatchSink {
    private final BatchSink fallback;
    private @Nullable LaneBuffer buffer;

    /** The memory that the operators would need for the rows so far, as of the last run. */
    private long operatorBytes = Long.MAX_VALUE;

    Writer(BatchSink fallback) {
      this.fallback = fallback;
    }

    @Override
    public void accept(Batch batch) {
      if (!isAbandoned) {
        if (!bufferRows(batch)) {
          List<LaneBuffer> otherBuffers = abandonBuffers();
          shrinkOwnBuffer();
          otherBuffers.forEach(this::drainBuffer);
        }
      } else if (buffer == null) {
        fallback.accept(batch);
      } else if (buffer.addRows(batch) || isMemoryShort || !buffer.tryReserveRequiredBytes()) {
        shrinkOwnBuffer();
      }
    }

    @Override
    public void finish() {
      LaneBuffer lastBuffer = buffer;
      buffer = null;
      if (lastBuffer != null && !isAbandoned && !isSmall()) {
        lastBuffer.endRun();
      }
      finishWriter(lastBuffer).forEach(this::drainBuffer);
      fallback.finish();
    }

    @Override
    public boolean needsInput() {
      return fallback.needsInput();
    }

    /** Buffers {@code batch}, and returns whether buffering should go on. */
    private boolean bufferRows(Batch batch) {
      if (buffer == null) {
        buffer = new LaneBuffer(fields, layout, keyIndexes, context);
      }
      long totalRowCount = rowCount.addAndGet(batch.rowCount());
      if (buffer.addRows(batch)) {
        if (groupBytes != HOLDS_ALL_ROWS && !isForced) {
          long keyCount = countKeys(buffer);
          if (totalRowCount > MAX_ROWS_PER_GROUP * keyCount) {
            return false;
          }
          operatorBytes = keyCount * groupBytes;
        }
        buffer.endRun();
      }
      return tryReserveBytes(buffer.memory, buffer.getRequiredBytes());
    }

    /** The plan has reserved only the operators' memory, so the excess displaces nothing. */
    private boolean tryReserveBytes(MemoryReservation memory, long bytes) {
      long growthBytes = bytes - memory.getBytes();
      if (growthBytes <= 0) {
        return true;
      }
      if (reservedBytes.addAndGet(growthBytes) > operatorBytes) {
        return memory.tryResizeOptional(bytes);
      }
      if (memory.tryResize(bytes)) {
        return true;
      }
      isMemoryShort = true;
      return false;
    }

    /** Drains the oldest rows of the abandoned buffer, or all if the rest cannot be reserved. */
    private void shrinkOwnBuffer() {
      LaneBuffer abandoned = requireNonNull(buffer);
      if (!isMemoryShort && abandoned.runs.size() > DRAINED_RUNS_PER_NEW_RUN) {
        abandoned.drainOldestRuns(DRAINED_RUNS_PER_NEW_RUN, fallback);
        abandoned.endRun();
        if (abandoned.tryReserveRequiredBytes()) {
          return;
        }
      }
      drainBuffer(abandoned);
      buffer = null;
    }

    private void drainBuffer(LaneBuffer abandoned) {
      if (isMemoryShort && groupBytes != HOLDS_ALL_ROWS) {
        abandoned.compactAndDrainRows(fallback);
      } else {
        abandoned.drainRows(fallback);
      }
    }
  }
}
