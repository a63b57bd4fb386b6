package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.Vector;
import java.math.BigDecimal;
import java.util.Arrays;

/** The sum of NUMERIC values. Each group's latest terms are summed in a long while they fit. */
final class NumericSumAccumulator extends ReducingAccumulator<BigDecimal> {
  /** The unscaled sum, and its scale plus one or 0 if it has no term. */
  private static final int FIELD_COUNT = 2;

  private long[] pending = new long[0];

  NumericSumAccumulator(CallInput input, DataType resultType) {
    super(input, resultType, new Reducers.NumericSum(resultType));
  }

  @Override
  public void grow(int capacity) {
    super.grow(capacity);
    pending = Arrays.copyOf(pending, capacity * FIELD_COUNT);
  }

  @Override
  void accumulate(int group, Batch batch, int row) {
    ByteStringVector values = (ByteStringVector) input.getArgument(batch, 0);
    int start = values.getStart(row);
    int length = values.getEnd(row) - start - 1;
    // A group's first term creates its object, so that the retained bytes include it.
    if (length > Long.BYTES || getState(group) == null) {
      super.accumulate(group, batch, row);
      return;
    }
    long value = Decimals.readLong(values.data(), start + 1, length);
    int scaleCode = Byte.toUnsignedInt(values.data()[start]) + 1;
    int offset = group * FIELD_COUNT;
    long sum = pending[offset] + value;
    if (pending[offset + 1] != scaleCode || ((pending[offset] ^ sum) & (value ^ sum)) < 0) {
      flush(group);
      pending[offset + 1] = scaleCode;
    }
    pending[offset] += value;
  }

  @Override
  public void merge(int target, int source) {
    flush(source);
    super.merge(target, source);
  }

  @Override
  public Vector emit(int start, int end) {
    for (int group = start; group < end; group++) {
      flush(group);
    }
    return super.emit(start, end);
  }

  @Override
  public void reset(int start, int end) {
    super.reset(start, end);
    Arrays.fill(pending, start * FIELD_COUNT, end * FIELD_COUNT, 0);
  }

  @Override
  public long getRetainedBytes() {
    return super.getRetainedBytes() + (long) pending.length * Long.BYTES;
  }

  private void flush(int group) {
    int offset = group * FIELD_COUNT;
    if (pending[offset + 1] != 0) {
      combine(group, BigDecimal.valueOf(pending[offset], (int) pending[offset + 1] - 1));
      pending[offset] = 0;
      pending[offset + 1] = 0;
    }
  }
}
