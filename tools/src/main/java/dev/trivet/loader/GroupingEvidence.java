package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Detects a column that may hold integers with grouped digits, such as 950 and 1.234. Fractions of
 * a varying scale nearly always have a value such as 0.125 or 1.5. Those of a fixed scale have no
 * 950, and need evidence from another column of the same file, because two files may have two
 * locales. All threads share one instance.
 */
final class GroupingEvidence {
  /** One for each file that has any, by its {@link FieldParsers#fileHasDecimalPoint}. */
  private final Map<AtomicBoolean, String> assumedFractions = new ConcurrentHashMap<>();

  private volatile @Nullable String shortInteger;
  private volatile boolean hasUngroupedNumber;
  private volatile boolean hasDeclaredScale;

  void recordAssumedFraction(byte[] data, int start, int end, AtomicBoolean fileHasDecimalPoint) {
    assumedFractions.putIfAbsent(fileHasDecimalPoint, new String(data, start, end - start, UTF_8));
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

  /** Throws if the column's points may group digits. */
  void checkUnambiguous(String columnName) {
    assumedFractions.forEach(
        (fileHasDecimalPoint, fraction) ->
            checkFraction(columnName, fraction, fileHasDecimalPoint.get()));
  }

  private void checkFraction(String columnName, String assumedFraction, boolean hasDecimalPoint) {
    boolean isFixedScale = shortInteger == null && (hasDecimalPoint || hasDeclaredScale);
    if (!hasUngroupedNumber && !isFixedScale) {
      throw new AmbiguousValueException(
          "column \"%s\": the number %s is ambiguous%s, because every point may group digits: use --decimal-separator . or --decimal-separator ,"
              .formatted(
                  columnName,
                  assumedFraction,
                  shortInteger == null ? "" : " beside " + shortInteger));
    }
  }
}
