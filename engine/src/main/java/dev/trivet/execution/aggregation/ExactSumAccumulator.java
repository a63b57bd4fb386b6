package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.NumericMath;
import dev.trivet.expression.TypeRanges;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sum of integers or DECIMALs. A group's sum is its long state plus its carry, which takes
 * whatever does not fit a long. Carries are allocated when the first one occurs.
 */
final class ExactSumAccumulator extends LongStateAccumulator {
  private static final int CARRY_BYTES = 80;

  private final DataType type;
  private final DataType resultType;
  private final VectorBuilder results;
  private @Nullable BigInteger[] carries = new BigInteger[0];

  ExactSumAccumulator(CallInput input, DataType type, DataType resultType) {
    super(input, 0);
    this.type = type;
    this.resultType = resultType;
    results = VectorBuilder.create(resultType);
  }

  @Override
  public void add(Batch batch, int[] groups) {
    if (!type.isLong()) {
      super.add(batch, groups);
      return;
    }
    long[] values = input.getLongs(batch, 0);
    boolean[] skipped = input.findSkippedRows(batch);
    int rowCount = batch.rowCount();
    for (int row = addUntilOverflow(values, skipped, groups, 0, rowCount);
        row < rowCount;
        row = addUntilOverflow(values, skipped, groups, row + 1, rowCount)) {
      combine(groups[row], values[row]);
    }
  }

  /** Returns the first row that needs a carry. The loop makes no call, so it stays in registers. */
  private int addUntilOverflow(
      long[] values, boolean @Nullable [] skipped, int[] groups, int start, int end) {
    long[] sums = states;

    for (int row = start; row < end; row++) {
      boolean isIncluded = skipped == null || !skipped[row];
      int group = groups[row];
      long value = values[row] & (isIncluded ? -1 : 0);
      long sum = sums[group] + value;
      if (overflows(sums[group], value, sum)) {
        return row;
      }
      sums[group] = sum;
      if (sum == 0) {
        hasIdentityValue[group] |= isIncluded;
      }
    }
    return end;
  }

  @Override
  void accumulate(int group, Batch batch, int row) {
    if (type.isLong()) {
      combine(group, input.getLongs(batch, 0)[row]);
      return;
    }
    ByteStringVector values = (ByteStringVector) input.getArgument(batch, 0);
    int start = values.getStart(row);
    int length = values.getEnd(row) - start;
    if (length <= Long.BYTES) {
      combine(group, Decimals.readLong(values.data(), start, length));
    } else {
      addCarry(group, new BigInteger(values.data(), start, length));
    }
  }

  @Override
  void combine(int group, long value) {
    long sum = states[group] + value;
    if (overflows(states[group], value, sum)) {
      addCarry(group, BigInteger.valueOf(states[group]));
      sum = value;
    }
    setState(group, sum);
  }

  @Override
  public void merge(int target, int source) {
    super.merge(target, source);
    BigInteger carry = getCarry(source);
    if (carry != null) {
      addCarry(target, carry);
    }
  }

  @Override
  public void reset(int start, int end) {
    super.reset(start, end);
    if (start < carries.length) {
      Arrays.fill(carries, start, Math.min(end, carries.length), null);
    }
  }

  @Override
  public long getRetainedBytes() {
    return super.getRetainedBytes() + (long) carries.length * CARRY_BYTES;
  }

  @Override
  public Vector emit(int start, int end) {
    boolean fitsLongs = fitsResultType(start, end);
    LongVector sums = copyStates(start, end);
    if (fitsLongs && resultType.isLong()) {
      return sums;
    }
    results.clear();
    for (int group = start; group < end; group++) {
      if (!hasValue(group)) {
        results.appendNull();
      } else if (fitsLongs) {
        ((BytesVectorBuilder) results).appendTwosComplement(states[group]);
      } else {
        BigInteger carry = getCarry(group);
        BigInteger sum =
            BigInteger.valueOf(states[group]).add(carry == null ? BigInteger.ZERO : carry);
        NumericMath.append(resultType, new BigDecimal(sum, type.scale()), results);
      }
    }
    return results.build();
  }

  /** Returns whether the states are the results, within the range of a fixed-point type. */
  private boolean fitsResultType(int start, int end) {
    if (carries.length > 0 || resultType.kind() == DataType.Kind.NUMERIC) {
      return false;
    }
    long maximum = TypeRanges.getMaximum(resultType);
    boolean fits = true;
    for (int group = start; group < end; group++) {
      fits &= states[group] <= maximum && states[group] >= -maximum;
    }
    return fits;
  }

  private @Nullable BigInteger getCarry(int group) {
    return group < carries.length ? carries[group] : null;
  }

  private void addCarry(int group, BigInteger value) {
    if (group >= carries.length) {
      carries = Arrays.copyOf(carries, states.length);
    }
    BigInteger carry = carries[group];
    carries[group] = carry == null ? value : carry.add(value);
    hasIdentityValue[group] = true;
  }

  private static boolean overflows(long left, long right, long sum) {
    return ((left ^ sum) & (right ^ sum)) < 0;
  }
}
