package dev.trivet.columnar.encoding;

/** How a page's values become the residuals that are binned. The ordinals are stored. */
enum Transform {
  /** The values themselves. */
  NONE,
  /** The differences from the page's minimum: for clustered values. */
  PAGE_OFFSET,
  /** The differences from the previous non-NULL value: for sorted or slowly changing values. */
  DELTA;

  /** Returns what {@link #invert} needs beside the residuals of {@code page}. */
  long computeBase(PagedLongs input, int page) {
    int start = input.pageStarts()[page];
    int end = input.pageStarts()[page + 1];
    return switch (this) {
      case NONE -> 0;
      case PAGE_OFFSET -> findMinimum(input, start, end);
      case DELTA -> extrapolateBackward(input, start, end);
    };
  }

  /** Returns the residual of one non-NULL row of the page that starts at {@code pageStart}. */
  long computeResidual(PagedLongs input, int row, int pageStart, long base) {
    int previous = row - 1;
    while (this == DELTA && previous >= pageStart && input.isNull(previous)) {
      previous--;
    }
    return input.values()[row]
        - (this == DELTA && previous >= pageStart ? input.values()[previous] : base);
  }

  /** Replaces the values of {@code page} with their residuals. */
  void apply(PagedLongs input, int page, long base) {
    long[] values = input.values();
    int start = input.pageStarts()[page];
    int end = input.pageStarts()[page + 1];
    if (this == DELTA) {
      long previous = base;
      for (int row = start; row < end; row++) {
        values[row] -= previous;
        previous += values[row] & ((input.isNull(row) ? 1 : 0) - 1);
      }
    } else if (base != 0) {
      for (int row = start; row < end; row++) {
        values[row] -= base;
      }
    }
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

  private static long findMinimum(PagedLongs input, int start, int end) {
    LongRange range = LongRange.compute(input.values(), input.nulls(), start, end);
    return range.isEmpty() ? 0 : range.minimum();
  }

  /** Makes the first difference equal the second, so that a constant step has a single symbol. */
  private static long extrapolateBackward(PagedLongs input, int start, int end) {
    long[] values = input.values();
    if (input.nulls() == null) {
      return end - start < 2 ? values[start] : 2 * values[start] - values[start + 1];
    }
    for (int row = start; row < end; row++) {
      if (!input.isNull(row)) {
        return values[row];
      }
    }
    return 0;
  }
}
