package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.HeapFootprint;
import java.math.BigDecimal;

/** The sum of NUMERIC values. Each group's latest terms are summed in a long while they fit. */
final class NumericSumAccumulator extends PendingSumAccumulator<BigDecimal> {
  /** The unscaled sum, and its scale plus one or 0 if it has no term. */
  private static final int FIELD_COUNT = 2;

  NumericSumAccumulator(CallInput input, DataType resultType) {
    super(input, resultType, new Reducers.NumericSum(resultType), FIELD_COUNT);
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
      flushGroup(group);
      pending[offset + 1] = scaleCode;
    }
    pending[offset] += value;
  }

  @Override
  public long getRetainedBytes() {
    return super.getRetainedBytes() + HeapFootprint.getArrayBytes(pending);
  }

  @Override
  void flushGroup(int group) {
    int offset = group * FIELD_COUNT;
    if (pending[offset + 1] != 0) {
      combine(group, BigDecimal.valueOf(pending[offset], (int) pending[offset + 1] - 1));
      pending[offset] = 0;
      pending[offset + 1] = 0;
    }
  }
}
