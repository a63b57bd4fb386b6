package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.HeapFootprint;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.expression.value.TypeRanges;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sum of integers or DECIMALs. A group's state is twice its sum, plus one once it has a value,
 * so a row updates one word without a branch on the data. Whatever does not fit moves to the
 * group's carry. Carries are allocated when the first one occurs.
 */
final class ExactSumAccumulator extends Accumulator {
  private static final int CARRY_BYTES = 80;
  private static final double MAX_UNCHECKED_STATE = 0x1p62;
  private static final int MAX_CACHED_STATE_COUNT = 1 << 15;

  private final DataType type;
  private final DataType resultType;
  private final VectorBuilder results;
  private long[] states = new long[0];
  private @Nullable BigInteger[] carries = new BigInteger[0];
  private long[] loadedStates = new long[0];

  /** A bound of the absolute values of all states. */
  private double stateBound;

  /** The rows since {@link #stateBound} was last derived from the states themselves. */
  private long boundedRowCount;

  private long[] output = new long[0];
  private boolean[] outputNulls = new boolean[0];

  ExactSumAccumulator(CallInput input, DataType type, DataType resultType) {
    super(input);
    this.type = type;
    this.resultType = resultType;
    results = VectorBuilder.create(resultType);
  }

  @Override
  public void grow(int capacity) {
    states = Arrays.copyOf(states, capacity);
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
    if (states.length > MAX_CACHED_STATE_COUNT) {
      loadStates(groups, rowCount);
    }
    if (mayOverflow(values, rowCount)) {
      addCheckedValues(values, skipped, groups, rowCount);
    } else if (skipped == null) {
      addValues(values, groups, states, rowCount);
    } else {
      addValues(values, skipped, groups, states, rowCount);
    }
  }

  /** Adds {@code values} to the bound of the states, as if all belonged to the largest. */
  private boolean mayOverflow(long[] values, int rowCount) {
    double growth = 2.0 * rowCount * TypeRanges.getMagnitudeBound(values, rowCount);
    if (stateBound + growth > MAX_UNCHECKED_STATE && boundedRowCount >= states.length) {
      stateBound = TypeRanges.getMagnitudeBound(states, states.length);
      boundedRowCount = 0;
    }
    boundedRowCount += rowCount;
    stateBound += growth;
    return stateBound > MAX_UNCHECKED_STATE;
  }

  /** Brings states into the cache with a loop short enough for many misses to overlap. */
  private void loadStates(int[] groups, int rowCount) {
    if (loadedStates.length < rowCount) {
      loadedStates = new long[rowCount];
    }
    long[] sums = states;
    long[] loaded = loadedStates;
    for (int row = 0; row < rowCount; row++) {
      loaded[row] = sums[groups[row]];
    }
  }

  private void addCheckedValues(
      long[] values, boolean @Nullable [] skipped, int[] groups, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      if (skipped == null || !skipped[row]) {
        addValue(groups[row], values[row]);
      }
    }
  }

  private static void addValues(long[] values, int[] groups, long[] sums, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      sums[groups[row]] = (sums[groups[row]] + 2 * values[row]) | 1;
    }
  }

  private static void addValues(
      long[] values, boolean[] skipped, int[] groups, long[] sums, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long inclusion = (skipped[row] ? 1 : 0) ^ 1;
      sums[groups[row]] = (sums[groups[row]] + 2 * (values[row] & -inclusion)) | inclusion;
    }
  }

  @Override
  void accumulate(int group, Batch batch, int row) {
    if (type.isLong()) {
      addValue(group, input.getLongs(batch, 0)[row]);
      return;
    }
    ByteStringVector values = (ByteStringVector) input.getArgument(batch, 0);
    int start = values.getStart(row);
    int length = values.getEnd(row) - start;
    if (length <= Long.BYTES) {
      addValue(group, Decimals.readLong(values.data(), start, length));
    } else {
      addCarry(group, new BigInteger(values.data(), start, length));
    }
  }

  @Override
  public void merge(int target, int source) {
    if (states[source] != 0) {
      addValue(target, states[source] >> 1);
    }
    BigInteger carry = getCarry(source);
    if (carry != null) {
      addCarry(target, carry);
    }
  }

  @Override
  public void reset(int start, int end) {
    Arrays.fill(states, start, end, 0);

    if (start < carries.length) {
      Arrays.fill(carries, start, Math.min(end, carries.length), null);
    }
  }

  @Override
  public long getRetainedBytes() {
    return HeapFootprint.getArrayBytes(states) + (long) carries.length * CARRY_BYTES;
  }

  @Override
  public Vector emit(int start, int end) {
    boolean fitsLongs = fitsResultType(start, end);
    if (fitsLongs && resultType.isLong()) {
      return copySums(start, end - start);
    }
    results.clear();
    for (int group = start; group < end; group++) {
      if (states[group] == 0) {
        results.appendNull();
      } else if (fitsLongs) {
        ((BytesVectorBuilder) results).appendTwosComplement(states[group] >> 1);
      } else {
        BigInteger carry = getCarry(group);
        BigInteger sum =
            BigInteger.valueOf(states[group] >> 1).add(carry == null ? BigInteger.ZERO : carry);
        NumericMath.append(resultType, new BigDecimal(sum, type.scale()), results);
      }
    }
    return results.build();
  }

  private LongVector copySums(int start, int count) {
    if (output.length < count) {
      output = new long[count];
      outputNulls = new boolean[count];
    }
    long commonBits = 1;
    for (int i = 0; i < count; i++) {
      output[i] = states[start + i] >> 1;
      commonBits &= states[start + i];
    }
    for (int i = 0; commonBits == 0 && i < count; i++) {
      outputNulls[i] = states[start + i] == 0;
    }
    return new LongVector(output, commonBits == 0 ? outputNulls : null);
  }

  /** Returns true only if the states hold the results, within the range of a fixed-point type. */
  private boolean fitsResultType(int start, int end) {
    if (carries.length > 0 || resultType.kind() == DataType.Kind.NUMERIC) {
      return false;
    }
    long magnitudeBits = 0;
    for (int group = start; group < end; group++) {
      magnitudeBits |= states[group] ^ (states[group] >> 63);
    }
    return magnitudeBits >> 1 < TypeRanges.getMaximum(resultType);
  }

  private void addValue(int group, long value) {
    stateBound = Double.POSITIVE_INFINITY;
    if (overflows(states[group], value)) {
      addCarry(group, BigInteger.valueOf(states[group] >> 1).add(BigInteger.valueOf(value)));
      states[group] = 1;
    } else {
      states[group] = (states[group] + 2 * value) | 1;
    }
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
    states[group] |= 1;
  }

  /** Returns whether {@code 2 * value} or its sum with {@code state} does not fit a long. */
  private static boolean overflows(long state, long value) {
    long doubled = 2 * value;
    long sum = state + doubled;
    return ((value ^ doubled) | ((state ^ sum) & (doubled ^ sum))) < 0;
  }
}
