package dev.trivet.columnar.encoding;

import org.jspecify.annotations.Nullable;

/** How a page's values become the residuals that are binned. The ordinals are stored. */
enum Transform {
  /** The values themselves. */
  NONE,
  /** The differences from the page's minimum: for clustered values. */
  PAGE_OFFSET,
  /**
   * The differences from the previous non-NULL value: for sorted values, and for runs, whose zeros
   * cost a fraction of a bit each.
   */
  DELTA;

  /** Computes the residuals of the rows from start up to end, and returns the page's base. */
  long apply(long[] values, boolean @Nullable [] nulls, int start, int end, long[] residuals) {
    long base =
        switch (this) {
          case NONE -> 0;
          case PAGE_OFFSET -> findMinimum(values, nulls, start, end);
          case DELTA -> extrapolateBackward(values, nulls, start, end);
        };
    long previous = base;
    for (int row = start; row < end; row++) {
      residuals[row] = values[row] - previous;
      if (this == DELTA && (nulls == null || !nulls[row])) {
        previous = values[row];
      }
    }
    return base;
  }

  /** Turns the first {@code count} residuals, which are 0 at NULL rows, back into values. */
  void invert(long[] values, int count, long base) {
    if (this == DELTA) {
      long sum = base;
      for (int row = 0; row < count; row++) {
        sum += values[row];
        values[row] = sum;
      }
    } else if (base != 0) {
      for (int row = 0; row < count; row++) {
        values[row] += base;
      }
    }
  }

  private static long findMinimum(long[] values, boolean @Nullable [] nulls, int start, int end) {
    long minimum = Long.MAX_VALUE;
    for (int row = start; row < end; row++) {
      minimum = nulls != null && nulls[row] ? minimum : Math.min(minimum, values[row]);
    }
    return minimum == Long.MAX_VALUE ? 0 : minimum;
  }

  /** Makes the first difference equal the second, so that a constant step has a single symbol. */
  private static long extrapolateBackward(
      long[] values, boolean @Nullable [] nulls, int start, int end) {
    if (nulls == null) {
      return end - start < 2 ? values[start] : 2 * values[start] - values[start + 1];
    }
    for (int row = start; row < end; row++) {
      if (!nulls[row]) {
        return values[row];
      }
    }
    return 0;
  }
}
