package dev.trivet.execution.window;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.aggregation.Accumulator;
import dev.trivet.execution.aggregation.Accumulators;
import dev.trivet.execution.sort.RowCursor;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.WindowCall;
import java.util.List;

/**
 * An aggregate over a frame, in constant amortized time for each row and without subtraction.
 *
 * <p>This is a queue of two stacks. The frame is split into a front, for which the aggregate of
 * every suffix is known, and a back with one running aggregate. When the frame's start passes the
 * split, the whole frame becomes the front. Only one block of the front has a suffix for each row
 * at a time; the other blocks have one each, so a frame may be far larger than memory.
 *
 * <p>The accumulator's groups are, in order: the batch's results, the loaded block's row suffixes,
 * the back, and the block suffixes.
 */
final class SlidingAggregate implements WindowFunction {
  private final SortedInput input;
  private final Accumulator accumulator;
  private final FrameBound startBound;
  private final FrameBound endBound;
  private final MemoryReservation memory;
  private final RowCursor backCursor;
  private final RowCursor frontCursor;
  private final RowCursor blockCursor;
  private final int blockLength;
  private final int backGroup;
  private int capacity;
  private long frontStart;
  private long split;
  private long backEnd;
  private int loadedBlock;

  SlidingAggregate(WindowCall call, SortedInput input) {
    this.input = input;
    accumulator = createAccumulator(call, input.getColumns());
    startBound = FrameBound.createStart(call.frame(), input);
    endBound = FrameBound.createEnd(call.frame(), input);
    memory = input.createReservation();
    backCursor = input.openCursor();
    frontCursor = input.openCursor();
    blockCursor = input.openCursor();
    blockLength = input.getBatchRowCount();
    backGroup = 2 * blockLength;
    ensureCapacity(backGroup + 1);
  }

  static Accumulator createAccumulator(WindowCall call, List<Column> columns) {
    return Accumulators.create(
        new AggregateCall(
            call.output(), call.function(), call.arguments(), false, call.filter(), List.of()),
        columns);
  }

  @Override
  public void evaluateRow(CurrentRow current) {
    if (current.row == 0) {
      accumulator.reset(0, blockLength);
    }
    long start = startBound.findPosition(current);
    long end = endBound.findPosition(current);
    if (start >= end) {
      return;
    }
    if (start > split) {
      // A frame that overlaps no earlier one, as in a new partition, may never need a front.
      rebuild(start, start >= backEnd ? start : end);
    }
    for (; backEnd < end; backEnd++) {
      addRow(backGroup, backCursor, backEnd);
    }
    if (start < split) {
      merge(current.row, findSuffix(start));
    }
    merge(current.row, backGroup);
  }

  @Override
  public long getResultBytes(int row) {
    return accumulator.getResultBytes(row);
  }

  @Override
  public Vector getResults(int rowCount) {

    return accumulator.emit(0, rowCount);
  }

  /** Makes the rows from {@code start} up to {@code end} the front, and empties the back. */
  private void rebuild(long start, long end) {
    frontStart = start;
    split = end;
    backEnd = end;
    loadedBlock = -1;
    int blockCount = Math.toIntExact(Math.ceilDiv(end - start, blockLength));
    // Block 0 needs no suffix of its own, and the group after the last block stays empty.
    int groupEnd = backGroup + blockCount + 1;
    ensureCapacity(groupEnd);
    accumulator.reset(backGroup, groupEnd);
    for (long position = start + blockLength; position < end; position++) {
      addRow(backGroup + (int) ((position - start) / blockLength), frontCursor, position);
    }
    mergeSuffixes(backGroup + 1, groupEnd);
  }

  /** Returns the group that holds the rows from {@code start} up to the split. */
  private int findSuffix(long start) {
    int block = (int) ((start - frontStart) / blockLength);
    long blockStart = frontStart + (long) block * blockLength;
    if (block != loadedBlock) {
      int rowCount = (int) Math.min(blockLength, split - blockStart);
      accumulator.reset(blockLength, blockLength + rowCount);
      for (int i = 0; i < rowCount; i++) {
        addRow(blockLength + i, blockCursor, blockStart + i);
      }
      accumulator.merge(blockLength + rowCount - 1, backGroup + block + 1);
      mergeSuffixes(blockLength, blockLength + rowCount);
      loadedBlock = block;
    }
    return blockLength + (int) (start - blockStart);
  }

  private void mergeSuffixes(int firstGroup, int groupEnd) {
    for (int group = groupEnd - 2; group >= firstGroup; group--) {
      merge(group, group + 1);
    }
  }

  /** A state can be as large as its frame, so each merge must stay within the memory limit. */
  private void merge(int target, int source) {
    accumulator.merge(target, source);
    if (accumulator.getRetainedBytes() > memory.getBytes()) {
      memory.resize(accumulator.getRetainedBytes());
    }
  }

  private void addRow(int group, RowCursor cursor, long position) {
    if (position % Batch.DEFAULT_ROW_COUNT == 0) {
      input.checkpoint();
    }
    int row = cursor.seek(position);
    accumulator.addRow(group, cursor.getBatch(), row);
  }

  private void ensureCapacity(int groupCount) {
    if (groupCount > capacity) {
      capacity = groupCount + groupCount / 8;
      accumulator.grow(capacity);
    }
  }
}
