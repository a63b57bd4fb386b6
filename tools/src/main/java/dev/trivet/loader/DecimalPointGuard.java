package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Fails a load that reads a number such as 2.500 as a fraction and also has a decimal comma. All
 * threads share one guard. Each writes its field before it reads the other, so one sees both.
 */
final class DecimalPointGuard {
  private volatile @Nullable String assumedFraction;
  private volatile @Nullable String commaNumber;

  /**
   * By column name, and then by {@link FieldParsers#fileHasDecimalPoint}, which identifies a file.
   */
  private final Map<String, Map<AtomicBoolean, GroupingEvidence>> evidenceByColumn =
      new ConcurrentHashMap<>();

  GroupingEvidence getEvidence(String columnName, AtomicBoolean fileHasDecimalPoint) {
    return evidenceByColumn
        .computeIfAbsent(columnName, _ -> new ConcurrentHashMap<>())
        .computeIfAbsent(fileHasDecimalPoint, GroupingEvidence::new);
  }

  /** Throws if the points of a column may group digits. All values must have been recorded. */
  void checkColumns() {
    evidenceByColumn.forEach(
        (name, files) -> GroupingEvidence.checkUnambiguous(name, files.values()));
  }

  void recordAssumedFraction(byte[] data, int start, int end) {
    if (assumedFraction == null) {
      assumedFraction = new String(data, start, end - start, UTF_8);
    }
    checkConsistent();
  }

  void recordDecimalComma(String text) {
    if (commaNumber == null) {
      commaNumber = text;
    }
    checkConsistent();
  }

  private void checkConsistent() {
    if (assumedFraction != null && commaNumber != null) {
      throw new AmbiguousValueException(
          "the number %s is ambiguous in a load that also has %s: use --decimal-separator"
              .formatted(assumedFraction, commaNumber));
    }
  }
}
