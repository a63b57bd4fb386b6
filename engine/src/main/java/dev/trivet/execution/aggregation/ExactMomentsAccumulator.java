package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.HeapFootprint;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * A variance of integers or long DECIMALs. Each group's latest moments are kept in longs, and move
 * into its {@link ExactMoments} before they could overflow.
 */
final class ExactMomentsAccumulator extends PendingSumAccumulator<ExactMoments> {
  /** The count, the sum and the sum of squares. No value's magnitude exceeds its square. */
  private static final int FIELD_COUNT = 3;

  private static final long MAX_SQUARE_SUM = 1L << 62;

  private final int scale;

  ExactMomentsAccumulator(CallInput input, String function, DataType type, DataType resultType) {
    super(input, resultType, new ExactMoments.MomentReducer(function, type), FIELD_COUNT);
    scale = type.scale();
  }

  @Override
  public void add(Batch batch, int[] groups) {
    long[] values = input.getLongs(batch, 0);
    boolean[] skipped = input.findSkippedRows(batch);
    for (int row = 0; row < batch.rowCount(); row++) {
      if (skipped == null || !skipped[row]) {
        addValue(groups[row], values[row], batch, row);
      }
    }
  }

  @Override
  void accumulate(int group, Batch batch, int row) {
    addValue(group, input.getLongs(batch, 0)[row], batch, row);
  }

  private void addValue(int group, long value, Batch batch, int row) {
    if (value != (int) value) {
      super.accumulate(group, batch, row);
      return;
    }
    int offset = group * FIELD_COUNT;
    pending[offset]++;
    pending[offset + 1] += value;
    pending[offset + 2] += value * value;
    if (pending[offset + 2] >= MAX_SQUARE_SUM) {
      flushGroup(group);
    }
  }

  /** Counts the object that each group becomes when it is emitted. */
  @Override
  public long getRetainedBytes() {
    long momentBytes = (long) (pending.length / FIELD_COUNT) * ExactMoments.SIZE_BYTES;
    return Math.max(super.getRetainedBytes(), HeapFootprint.getArrayBytes(pending) + momentBytes);
  }

  @Override
  void flushGroup(int group) {
    int offset = group * FIELD_COUNT;
    if (pending[offset] > 0) {
      BigDecimal sum = BigDecimal.valueOf(pending[offset + 1], scale);
      combine(
          group,
          new ExactMoments(
              pending[offset], sum, BigDecimal.valueOf(pending[offset + 2], 2 * scale)));
      Arrays.fill(pending, offset, offset + FIELD_COUNT, 0);
    }
  }
}
