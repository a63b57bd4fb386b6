package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The sum of NUMERIC values. Each group's terms of up to 64 bits are summed in 128. */
final class NumericSumAccumulator extends PendingSumAccumulator<BigDecimal> {
  /** The unscaled sum's low and high word, and its scale plus one or 0 if it has no term. */
  private static final int FIELD_COUNT = 3;

  /** The factors of terms with a lower scale than their sum's. A product has at most 94 bits. */
  private static final long[] POWERS_OF_TEN =
      IntStream.range(0, 10).mapToLong(exponent -> Math.powExact(10L, exponent)).toArray();

  private static final long MAX_HIGH_WORD = 1L << 62;

  NumericSumAccumulator(CallInput input, DataType resultType) {
    super(input, resultType, new Reducers.NumericSum(resultType), FIELD_COUNT);
  }

  @Override
  public void add(Batch batch, int[] groups) {
    ByteStringVector values = (ByteStringVector) input.getArgument(batch, 0);
    boolean[] skipped = input.findSkippedRows(batch);
    byte[] data = values.data();
    for (int row = 0; row < batch.rowCount(); row++) {
      if ((skipped == null || !skipped[row])
          && !tryAddTerm(groups[row], data, values.getStart(row), values.getEnd(row))) {
        restartSum(groups[row], batch, row);
      }
    }
  }

  @Override
  void accumulate(int group, Batch batch, int row) {
    ByteStringVector values = (ByteStringVector) input.getArgument(batch, 0);
    if (!tryAddTerm(group, values.data(), values.getStart(row), values.getEnd(row))) {
      restartSum(group, batch, row);
    }
  }

  @Override
  public long getRetainedBytes() {
    return super.getRetainedBytes() + (long) pending.length * Long.BYTES;
  }

  @Override
  void flushGroup(int group) {
    int offset = group * FIELD_COUNT;
    long low = pending[offset];
    long high = pending[offset + 1];
    if ((low | high) != 0) {
      // The low word is unsigned.
      BigInteger carry = BigInteger.valueOf(high + (low >>> 63)).shiftLeft(Long.SIZE);
      combine(
          group, new BigDecimal(carry.add(BigInteger.valueOf(low)), (int) pending[offset + 2] - 1));
    }
    Arrays.fill(pending, offset, offset + FIELD_COUNT, 0);
  }

  private boolean tryAddTerm(int group, byte[] data, int start, int end) {
    long[] fields = pending;
    int offset = group * FIELD_COUNT;
    int exponent = (int) fields[offset + 2] - 1 - Byte.toUnsignedInt(data[start]);
    if (end - start - 1 > Long.BYTES
        || exponent < 0
        || exponent >= POWERS_OF_TEN.length
        || Math.abs(fields[offset + 1]) > MAX_HIGH_WORD) {
      return false;
    }
    long value = Decimals.readLong(data, start + 1, end - start - 1);
    long term = value * POWERS_OF_TEN[exponent];
    long low = fields[offset];
    long carry = ((low & term) | ((low | term) & ~(low + term))) >>> 63;
    fields[offset] = low + term;
    fields[offset + 1] += Math.multiplyHigh(value, POWERS_OF_TEN[exponent]) + carry;
    return true;
  }

  /**
   * Adds a term to the group's object, which thus has at least its scale and counts as retained,
   * and starts a pending sum of that scale.
   */
  private void restartSum(int group, Batch batch, int row) {
    flushGroup(group);
    super.accumulate(group, batch, row);
    ByteStringVector values = (ByteStringVector) input.getArgument(batch, 0);
    pending[group * FIELD_COUNT + 2] = Byte.toUnsignedInt(values.data()[values.getStart(row)]) + 1L;
  }
}
