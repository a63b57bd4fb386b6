package dev.trivet.expression.value;

import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;

import dev.trivet.columnar.DataType;

/** The physical values that an ordered long type, or the long part of a wide DECIMAL, can hold. */
public final class TypeRanges {
  /** 4714-11-24 BC, Julian day 0, as in PostgreSQL. */
  private static final long FIRST_DAY = -2_440_588;

  /** 5874897-12-31, as in PostgreSQL. */
  private static final long LAST_DAY = 2_145_042_905;

  /** 294247-01-01. PostgreSQL counts from 2000 and so reaches 30 years further. */
  private static final long TIMESTAMP_END_DAY = 106_751_982;

  private TypeRanges() {}

  /** Returns a bound, at most twice too high, of the absolute values of the first {@code count}. */
  public static double getMagnitudeBound(long[] values, int count) {
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= values[i] ^ (values[i] >> 63);
    }
    return (double) bits + 1;
  }

  public static long getMinimum(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN, TIME -> 0;
      case DATE -> FIRST_DAY;
      case TIMESTAMP, TIMESTAMPTZ -> FIRST_DAY * MICROSECONDS_PER_DAY;
      case DECIMAL -> type.isLong() ? -getMaximum(type) : Long.MIN_VALUE;
      default -> ~getMaximum(type);
    };
  }

  public static long getMaximum(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> 1;
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      case DATE -> LAST_DAY;
      case TIME -> MICROSECONDS_PER_DAY;
      case TIMESTAMP, TIMESTAMPTZ -> TIMESTAMP_END_DAY * MICROSECONDS_PER_DAY - 1;
      case DECIMAL ->
          type.isLong() ? NumericMath.getPowerOfTen(type.precision()) - 1 : Long.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }

  /**
   * Returns the midnight of {@code day}, or the first value after the last timestamp if earlier.
   */
  public static long saturateToTimestamp(long day) {
    return Math.min(day, TIMESTAMP_END_DAY) * MICROSECONDS_PER_DAY;
  }

  public static boolean contains(DataType type, long value) {
    return value >= getMinimum(type) && value <= getMaximum(type);
  }

  /** Returns {@code value}, or throws PostgreSQL's range error for {@code type}. */
  public static long check(DataType type, long value) {
    if (!contains(type, value)) {
      throw Errors.createOutOfRange(type);
    }
    return value;
  }
}
