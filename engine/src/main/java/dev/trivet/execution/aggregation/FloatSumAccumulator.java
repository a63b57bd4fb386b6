package dev.trivet.execution.aggregation;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;

/** The sum of REAL or DOUBLE PRECISION values. Both are added as doubles. */
final class FloatSumAccumulator extends LongStateAccumulator {
  private final DataType resultType;

  FloatSumAccumulator(CallInput input, DataType resultType) {
    super(input, doubleToRawLongBits(-0.0));
    this.resultType = resultType;
  }

  /** Returns {@code result}, unless it is infinite although its operands were finite. */
  static double checkOverflow(double result, double left, double right) {
    if (Double.isInfinite(result) && Double.isFinite(left) && Double.isFinite(right)) {
      throw new TrivetException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
    return result;
  }

  @Override
  public void add(Batch batch, int[] groups) {
    long[] values = input.getLongs(batch, 0);
    boolean[] skipped = input.findSkippedRows(batch);
    for (int row = 0; row < batch.rowCount(); row++) {
      if (skipped == null || !skipped[row]) {
        combine(groups[row], values[row]);
      }
    }
  }

  @Override
  void accumulate(int group, Batch batch, int row) {
    combine(group, input.getLongs(batch, 0)[row]);
  }

  @Override
  void combine(int group, long state) {
    double sum = longBitsToDouble(states[group]);
    double value = longBitsToDouble(state);
    setState(group, doubleToRawLongBits(checkOverflow(sum + value, sum, value)));
  }

  @Override
  public Vector emit(int start, int end) {
    LongVector sums = copyStates(start, end);
    for (int i = 0; resultType.equals(DataType.REAL) && i < end - start; i++) {
      double sum = longBitsToDouble(sums.values()[i]);
      sums.values()[i] = doubleToRawLongBits(checkOverflow((float) sum, sum, 0));
    }
    return sums;
  }
}
