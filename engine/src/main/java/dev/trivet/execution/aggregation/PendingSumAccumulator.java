package dev.trivet.execution.aggregation;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Vector;
import java.util.Arrays;

/**
 * An accumulator that sums each group's latest rows in longs, and moves them to its object later.
 */
abstract class PendingSumAccumulator<T> extends ReducingAccumulator<T> {
  private final int fieldCount;

  /** The fields of each group in turn. All are zero if the group has no pending row. */
  long[] pending = new long[0];

  PendingSumAccumulator(CallInput input, DataType resultType, Reducer<T> reducer, int fieldCount) {
    super(input, resultType, reducer);
    this.fieldCount = fieldCount;
  }

  /** Moves the pending rows of {@code group} to its object. */
  abstract void flushGroup(int group);

  @Override
  public void grow(int capacity) {
    super.grow(capacity);
    pending = Arrays.copyOf(pending, capacity * fieldCount);
  }

  @Override
  public void merge(int target, int source) {
    flushGroup(source);
    super.merge(target, source);
  }

  @Override
  public Vector emit(int start, int end) {
    for (int group = start; group < end; group++) {
      flushGroup(group);
    }
    return super.emit(start, end);
  }

  @Override
  public void reset(int start, int end) {
    super.reset(start, end);
    Arrays.fill(pending, start * fieldCount, end * fieldCount, 0);
  }
}
