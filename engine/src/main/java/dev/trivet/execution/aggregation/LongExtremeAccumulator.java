package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.NullMasks;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.kernel.LongKernels;
import dev.trivet.expression.value.TypeRanges;

/**
 * The minimum or maximum of longs. States are encoded so that the result is always the smallest.
 */
final class LongExtremeAccumulator extends LongStateAccumulator {
  /** With more groups, too many rows are a new extreme. */
  private static final int MAX_BRANCHING_GROUP_COUNT = 4096;

  private final boolean isFloatingPoint;
  private final long inversion;
  private final NullMasks nullMasks = new NullMasks();

  LongExtremeAccumulator(CallInput input, DataType type, boolean isMaximum) {
    super(input, Long.MAX_VALUE);
    isFloatingPoint = type.isFloatingPoint();
    inversion = isMaximum ? -1 : 0;
  }

  @Override
  public void add(Batch batch, int[] groups) {
    long[] values = input.getLongs(batch, 0);
    boolean[] skipped = input.findSkippedRows(batch);
    if (skipped == null && !isFloatingPoint && states.length <= MAX_BRANCHING_GROUP_COUNT) {
      addIntegers(values, groups, batch.rowCount());
      return;
    }
    if (skipped != null
        && !isFloatingPoint
        && TypeRanges.getMagnitudeBound(values, batch.rowCount()) < 0x1p62) {
      // A skipped row becomes the identity, which no value equals.
      addWithoutBranches(
          nullMasks.replaceNulls(values, skipped, Long.MAX_VALUE ^ inversion, batch.rowCount()),
          groups,
          batch.rowCount());
      return;
    }
    for (int row = 0; row < batch.rowCount(); row++) {
      if (skipped == null || !skipped[row]) {
        combine(groups[row], encode(values[row]));
      }
    }
  }

  private void addWithoutBranches(long[] values, int[] groups, int rowCount) {
    long[] extremes = states;
    for (int row = 0; row < rowCount; row++) {
      long state = values[row] ^ inversion;
      long extreme = extremes[groups[row]];
      extremes[groups[row]] = extreme ^ ((extreme ^ state) & -LongKernels.testLess(state, extreme));
    }
  }

  /** Few rows are a new extreme, so the branch is predictable. */
  private void addIntegers(long[] values, int[] groups, int rowCount) {
    long[] extremes = states;
    for (int row = 0; row < rowCount; row++) {
      long state = values[row] ^ inversion;
      if (state < extremes[groups[row]] || state == Long.MAX_VALUE) {
        combine(groups[row], state);
      }
    }
  }

  @Override
  void accumulate(int group, Batch batch, int row) {
    combine(group, encode(input.getLongs(batch, 0)[row]));
  }

  @Override
  void combine(int group, long state) {
    setState(group, Math.min(states[group], state));
  }

  @Override
  public Vector emit(int start, int end) {
    LongVector results = copyStates(start, end);
    long[] values = results.values();
    for (int i = 0; i < end - start; i++) {
      values[i] = isFloatingPoint ? flipNegative(values[i] ^ inversion) : values[i] ^ inversion;
    }
    return results;
  }

  private long encode(long value) {
    // doubleToLongBits gives every NaN the positive form, which sorts above infinity.
    return inversion
        ^ (isFloatingPoint
            ? flipNegative(Double.doubleToLongBits(Double.longBitsToDouble(value)))
            : value);
  }

  /** Converts between a double's bits and a long with the same order, in either direction. */
  private static long flipNegative(long bits) {
    return bits ^ ((bits >> 63) & Long.MAX_VALUE);
  }
}
