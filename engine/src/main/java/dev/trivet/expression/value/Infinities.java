package dev.trivet.expression.value;

import dev.trivet.columnar.DataType;

/**
 * The values {@code infinity} and {@code -infinity} of DATE, TIMESTAMP and TIMESTAMPTZ. They are a
 * long beyond {@code TypeRanges} and its negation, so comparisons, keys and storage treat them like
 * any value, and no checked computation on finite values yields one (journal/infinite-dates.md).
 */
public final class Infinities {
  private Infinities() {}

  public static long getValue(DataType type, boolean isPositive) {
    long magnitude = type.kind() == DataType.Kind.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE;
    return isPositive ? magnitude : -magnitude;
  }

  public static boolean isInfinite(DataType type, long value) {
    return switch (type.kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> Math.abs(value) == getValue(type, true);
      default -> false;
    };
  }
}
