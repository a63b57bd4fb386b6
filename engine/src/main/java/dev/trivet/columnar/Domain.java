package dev.trivet.columnar;

import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A guarantee, not an estimate, of the values that a column can hold. Packed rows take their field
 * widths from it.
 *
 * @param minimum the lower bound of a type for which {@link DataType#isOrderedLong} holds, and
 *     otherwise {@code Long.MIN_VALUE}
 * @param maximum the matching upper bound, never below {@code minimum}
 * @param values for a byte string type, all possible values in ascending order, or null if they are
 *     unknown or exceed {@link #MAX_VALUE_COUNT} or {@link #MAX_VALUE_BYTES}
 * @param digits for a stored NUMERIC, the bounds of its digit counts, or null if they are unknown
 * @param pattern for short byte strings without {@code values}, a bound of their bytes, or null
 */
public record Domain(
    boolean nullable,
    long minimum,
    long maximum,
    @Nullable List<Bytes> values,
    @Nullable Digits digits,
    @Nullable StringPattern pattern) {
  public static final int MAX_VALUE_COUNT = 256;
  public static final int MAX_VALUE_BYTES = 8192;
  private static final long VALUE_OVERHEAD_BYTES = 40;
  public static final Domain ANY =
      new Domain(true, Long.MIN_VALUE, Long.MAX_VALUE, null, null, null);

  /** The most digits before the decimal point, and the range of the digit counts after it. */
  public record Digits(int integerDigits, int minScale, int maxScale) {
    Digits union(Digits other) {
      return new Digits(
          Math.max(integerDigits, other.integerDigits),
          Math.min(minScale, other.minScale),
          Math.max(maxScale, other.maxScale));
    }
  }

  public Domain {
    if (minimum > maximum) {
      throw new IllegalArgumentException("minimum " + minimum + " exceeds maximum " + maximum);
    }
  }

  public static Domain ofRange(boolean nullable, long minimum, long maximum) {
    return new Domain(nullable, minimum, maximum, null, null, null);
  }

  /** Returns the domain of distinct, ascending {@code values}: a pattern if there are too many. */
  public static Domain ofValues(boolean nullable, List<Bytes> values) {
    boolean fits =
        values.size() <= MAX_VALUE_COUNT
            && values.stream().mapToLong(value -> value.data().length).sum() <= MAX_VALUE_BYTES;
    return fits
        ? new Domain(nullable, Long.MIN_VALUE, Long.MAX_VALUE, values, null, null)
        : ofPattern(nullable, findPattern(values));
  }

  /** Returns the domain of the strings of {@code pattern}, or of all strings if it is null. */
  public static Domain ofPattern(boolean nullable, @Nullable StringPattern pattern) {
    return new Domain(nullable, Long.MIN_VALUE, Long.MAX_VALUE, null, null, pattern);
  }

  public Domain withNullable(boolean newNullable) {
    return new Domain(newNullable, minimum, maximum, values, digits, pattern);
  }

  public Domain withDigits(Digits newDigits) {
    return new Domain(nullable, minimum, maximum, values, newDigits, pattern);
  }

  /** Returns a domain that contains this one and {@code other}. */
  public Domain union(Domain other) {
    Domain union = mergeValues(other);
    return digits == null || other.digits == null
        ? union
        : union.withDigits(digits.union(other.digits));
  }

  /** Returns the approximate heap size of {@code values} or {@code pattern}. */
  public long getDetailBytes() {
    if (values == null) {
      return pattern == null ? 0 : pattern.getRetainedBytes();
    }
    long bytes = 0;
    for (Bytes value : values) {
      bytes += VALUE_OVERHEAD_BYTES + value.data().length;
    }
    return bytes;
  }

  /** Returns a domain that contains this one: with a pattern for values, if that is smaller. */
  public Domain coarsen() {
    Domain wider =
        new Domain(
            nullable, minimum, maximum, null, digits, values == null ? null : findPattern(values));
    return wider.getDetailBytes() < getDetailBytes()
        ? wider
        : new Domain(nullable, minimum, maximum, null, digits, null);
  }

  private Domain mergeValues(Domain other) {
    boolean anyNullable = nullable || other.nullable;
    if (values != null && other.values != null) {
      TreeSet<Bytes> merged = new TreeSet<>(values);
      merged.addAll(other.values);
      return ofValues(anyNullable, List.copyOf(merged));
    }
    StringPattern first = values == null ? pattern : findPattern(values);
    StringPattern second = other.values == null ? other.pattern : findPattern(other.values);
    if (first != null && second != null) {
      return ofPattern(anyNullable, first.union(second));
    }
    return ofRange(anyNullable, Math.min(minimum, other.minimum), Math.max(maximum, other.maximum));
  }

  private static @Nullable StringPattern findPattern(List<Bytes> values) {
    return StringPattern.find(Dictionary.of(values).entries(), values.size());
  }
}
