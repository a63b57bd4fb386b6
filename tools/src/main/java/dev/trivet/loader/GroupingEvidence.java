package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/**
 * Detects a column of integers with grouped digits, such as 950 and 1.234. Fractions of a fixed
 * scale have no 950, and those of a varying scale nearly always have a value such as 0.125 or 1.5.
 * All threads share one instance, and write each field only once.
 */
final class GroupingEvidence {
  private volatile @Nullable String assumedFraction;
  private volatile @Nullable String shortInteger;
  private volatile boolean hasUngroupedNumber;

  void recordAssumedFraction(byte[] data, int start, int end) {
    if (assumedFraction == null) {
      assumedFraction = new String(data, start, end - start, UTF_8);
    }
  }

  void recordShortInteger(byte[] data, int start, int end) {
    if (shortInteger == null) {
      shortInteger = new String(data, start, end - start, UTF_8);
    }
  }

  /** Records a number that a writer who groups digits with points would not write. */
  void recordUngroupedNumber() {
    if (!hasUngroupedNumber) {
      hasUngroupedNumber = true;
    }
  }

  void checkUnambiguous(String columnName) {
    if (assumedFraction != null && shortInteger != null && !hasUngroupedNumber) {
      throw new AmbiguousValueException(
          "column \"%s\": the number %s is ambiguous beside %s, because every point may group digits: use --decimal-separator . or --decimal-separator ,"
              .formatted(columnName, assumedFraction, shortInteger));
    }
  }
}
