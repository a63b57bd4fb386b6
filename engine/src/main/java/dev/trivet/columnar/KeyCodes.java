package dev.trivet.columnar;

/** Kernels that combine keys into mixed-radix codes. An invalid code is negative. */
public final class KeyCodes {
  private KeyCodes() {}

  /**
   * Adds each value's distance from {@code minimum}, or invalidates its code beyond {@code range}.
   */
  public static void addDigits(
      long[] codes, long[] values, long minimum, long range, long multiplier, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long offset = values[row] - minimum;
      long sign = (codes[row] | offset | (range - offset)) & Long.MIN_VALUE;
      codes[row] = (codes[row] + offset * multiplier) | sign;
    }
  }

  public static void invalidateCodes(long[] codes, boolean[] nulls, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      codes[row] |= (long) (nulls[row] ? 1 : 0) << (Long.SIZE - 1);
    }
  }
}
