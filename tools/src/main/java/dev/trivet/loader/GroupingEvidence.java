package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Detects a column of one file that may hold integers with grouped digits, such as 950 and 1.234.
 * Fractions of a varying scale nearly always have a value such as 0.125 or 1.5. Those of a fixed
 * scale have no 950, and need evidence from another column. No other file is evidence for a
 * fraction, because two files may have two locales. All threads share one instance.
 */
final class GroupingEvidence {
  private final AtomicBoolean fileHasDecimalPoint;
  private volatile @Nullable String assumedFraction;
  private volatile @Nullable String shortInteger;
  private volatile boolean hasUngroupedNumber;
  private volatile boolean hasDeclaredScale;
  private volatile boolean isPartitionValue;

  GroupingEvidence(AtomicBoolean fileHasDecimalPoint) {
    this.fileHasDecimalPoint = fileHasDecimalPoint;
  }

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

  /** Records that the user has declared the column with as many decimal places as a group has. */
  void recordDeclaredScale() {
    hasDeclaredScale = true;
  }

  /** Records that the value is from a directory name, whose siblings have the same writer. */
  void recordPartitionValue() {
    isPartitionValue = true;
  }

  /** Throws if the column's points may group digits in one of {@code files}. */
  static void checkUnambiguous(String columnName, Collection<GroupingEvidence> files) {
    boolean hasUngroupedNumber = files.stream().anyMatch(file -> file.hasUngroupedNumber);
    String loadInteger =
        files.stream()
            .map(file -> file.shortInteger)
            .filter(integer -> integer != null && !hasUngroupedNumber)
            .findAny()
            .orElse(null);
    for (GroupingEvidence file : files) {
      if (!file.isPartitionValue || !hasUngroupedNumber) {
        file.checkFraction(columnName, file.shortInteger == null ? loadInteger : file.shortInteger);
      }
    }
  }

  private void checkFraction(String columnName, @Nullable String integer) {
    boolean isFixedScale = integer == null && (fileHasDecimalPoint.get() || hasDeclaredScale);
    if (assumedFraction != null && !hasUngroupedNumber && !isFixedScale) {
      throw new AmbiguousValueException(
          "column \"%s\": the number %s is ambiguous%s, because every point may group digits: use --decimal-separator . or --decimal-separator ,"
              .formatted(columnName, assumedFraction, integer == null ? "" : " beside " + integer));
    }
  }
}
