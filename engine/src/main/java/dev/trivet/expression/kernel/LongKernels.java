package dev.trivet.expression.kernel;

import dev.trivet.columnar.FlagSelector;
import dev.trivet.expression.value.Comparison;

/**
 * Comparisons and choices of longs, in loops that the JIT vectorizes. They use bit arithmetic,
 * because it compiles a conditional to a branch if the first queries have predictable outcomes.
 */
public final class LongKernels {
  private LongKernels() {}

  /** Returns 1 if {@code left} equals {@code right}, and otherwise 0. */
  public static long testEqual(long left, long right) {
    long difference = left ^ right;
    return ((difference - 1) & ~difference) >>> 63;
  }

  /** Returns 1 if {@code left} is below {@code right}, and otherwise 0. */
  public static long testLess(long left, long right) {
    long difference = left - right;
    // The sign of the difference, inverted if the subtraction overflowed.
    return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
  }

  /** Sets each row of {@code output} to 1 if {@code comparison} holds, and otherwise to 0. */
  public static void compareRows(
      Comparison comparison, long[] left, long[] right, long[] output, int rowCount) {
    switch (comparison) {
      case EQUAL -> flagEqualRows(left, right, 0, output, rowCount);
      case NOT_EQUAL -> flagEqualRows(left, right, 1, output, rowCount);
      case LESS -> flagLesserRows(left, right, 0, output, rowCount);
      case GREATER_OR_EQUAL -> flagLesserRows(left, right, 1, output, rowCount);
      case GREATER -> flagLesserRows(right, left, 0, output, rowCount);
      case LESS_OR_EQUAL -> flagLesserRows(right, left, 1, output, rowCount);
    }
  }

  /** Narrows a {@code selection} of all rows to those whose flag is 1, and returns their count. */
  public static int retainFlaggedRows(
      long[] flags, int[] selection, int rowCount, FlagSelector selector) {
    long commonBits = 1;
    for (int row = 0; row < rowCount; row++) {
      commonBits &= flags[row];
    }
    if (commonBits == 1) {
      return rowCount;
    }
    byte[] narrowFlags = selector.getFlags(rowCount);
    for (int row = 0; row < rowCount; row++) {
      narrowFlags[row] = (byte) flags[row];
    }
    return selector.selectRows(rowCount, selection);
  }

  /** Takes each row from {@code values} if its flag is 1, and from {@code others} if it is 0. */
  public static void blendRows(
      long[] flags, long[] values, long[] others, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = others[row] ^ ((others[row] ^ values[row]) & -flags[row]);
    }
  }

  private static void flagEqualRows(
      long[] first, long[] second, long negation, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = testEqual(first[row], second[row]) ^ negation;
    }
  }

  private static void flagLesserRows(
      long[] first, long[] second, long negation, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = testLess(first[row], second[row]) ^ negation;
    }
  }
}
