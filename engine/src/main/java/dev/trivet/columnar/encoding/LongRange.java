package dev.trivet.columnar.encoding;

import org.jspecify.annotations.Nullable;

/** The lowest and the highest of some values. Without values, the minimum exceeds the maximum. */
public record LongRange(long minimum, long maximum) {
  /** Returns the range of the non-NULL rows from {@code start} up to {@code end}. */
  public static LongRange compute(long[] values, boolean @Nullable [] nulls, int start, int end) {
    return nulls == null
        ? computeDense(values, start, end)
        : computeNullable(values, nulls, start, end);
  }

  public boolean isEmpty() {
    return minimum > maximum;
  }

  /** Returns the unsigned distance from the minimum to the maximum; 0 if the range is empty. */
  public long getSpan() {
    return isEmpty() ? 0 : maximum - minimum;
  }

  /** The compiler vectorizes this loop. */
  private static LongRange computeDense(long[] values, int start, int end) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int row = start; row < end; row++) {
      minimum = Math.min(minimum, values[row]);
      maximum = Math.max(maximum, values[row]);
    }
    return new LongRange(minimum, maximum);
  }

  /** Tests a row's flag last: that branch is unpredictable, and few rows reach it. */
  private static LongRange computeNullable(long[] values, boolean[] nulls, int start, int end) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int row = start; row < end; row++) {
      long value = values[row];
      if ((value < minimum || value > maximum) && !nulls[row]) {
        minimum = Math.min(minimum, value);
        maximum = Math.max(maximum, value);
      }
    }
    return new LongRange(minimum, maximum);
  }
}
