package dev.trivet.columnar.encoding;

import org.jspecify.annotations.Nullable;

/**
 * Finds and removes a common divisor without a division for each value. A multiple of an odd number
 * times that number's inverse modulo 2^64 is the quotient, and any other value gives a product
 * beyond all quotients.
 */
final class CommonDivisor {
  private CommonDivisor() {}

  /**
   * Returns the greatest common divisor of the first {@code count} non-NULL values' differences
   * from {@code origin}; 0 if all are 0.
   */
  static long findDivisor(long[] values, boolean @Nullable [] nulls, int count, long origin) {
    long divisor = 0;
    int shift = 0;
    long inverse = 1;
    long maxQuotient = 0;
    for (int row = 0; row < count; row++) {
      long value = (values[row] - origin) & (nulls == null ? -1 : (nulls[row] ? 1 : 0) - 1);
      long quotient = (value >> shift) * inverse;
      if (value >> shift << shift != value || quotient > maxQuotient || quotient < -maxQuotient) {
        divisor = computeDivisor(value, divisor);
        if (divisor == 1) {
          break;
        }
        shift = Long.numberOfTrailingZeros(divisor);
        inverse = computeInverse(divisor >> shift);
        maxQuotient = Long.MAX_VALUE / (divisor >> shift);
      }
    }
    return divisor;
  }

  /** Stores {@code (values[row] - origin) / divisor}, which is arbitrary unless it is exact. */
  static void divideValues(long[] values, int count, long origin, long divisor, long[] quotients) {
    int shift = Long.numberOfTrailingZeros(divisor);
    long inverse = computeInverse(divisor >> shift);
    for (int row = 0; row < count; row++) {
      quotients[row] = ((values[row] - origin) >> shift) * inverse;
    }
  }

  private static long computeDivisor(long first, long second) {
    long dividend = first;
    for (long remainder = second; remainder != 0; ) {
      long next = dividend % remainder;
      dividend = remainder;
      remainder = next;
    }
    return dividend == Long.MIN_VALUE ? 1 : Math.abs(dividend);
  }

  /** Newton's method: an odd number is its own inverse in 3 bits, and each step doubles those. */
  private static long computeInverse(long odd) {
    long inverse = odd;
    for (int bitCount = 3; bitCount < Long.SIZE; bitCount *= 2) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }
}
