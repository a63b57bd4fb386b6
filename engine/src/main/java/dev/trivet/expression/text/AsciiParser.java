package dev.trivet.expression.text;

import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;
import static dev.trivet.expression.datetime.DateTimes.MICROSECONDS_PER_SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.expression.value.TypeRanges;
import java.time.LocalDate;
import java.util.Arrays;

/**
 * Allocation-free parsers for the spellings that exported files use. Each returns {@link
 * #UNRECOGNIZED} for any other text, valid or not, and leaves it to the general parser.
 */
final class AsciiParser {
  static final long UNRECOGNIZED = Long.MIN_VALUE;

  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);
  private static final int DATE_LENGTH = "YYYY-MM-DD".length();
  private static final int TIME_LENGTH = "HH:MM:SS".length();
  private static final int FRACTION_DIGITS = 6;

  private AsciiParser() {}

  static long parseBoolean(byte[] data, int start, int end) {
    if (isWordOrInitial(data, start, end, TRUE)) {
      return 1;
    }
    return isWordOrInitial(data, start, end, FALSE) ? 0 : UNRECOGNIZED;
  }

  /** Returns the unscaled value of a number that fits 18 digits and needs no rounding. */
  static long parseNumber(byte[] data, int start, int end, DataType type) {
    boolean negative = start < end && data[start] == '-';
    long value = 0;
    int digitCount = 0;
    int pointIndex = -1;
    for (int index = negative ? start + 1 : start; index < end; index++) {
      int digit = data[index] - '0';
      if (digit >= 0 && digit <= 9) {
        value = value * 10 + digit;
        digitCount++;
      } else if (data[index] == '.' && pointIndex < 0 && !type.isInteger()) {
        pointIndex = index;
      } else {
        return UNRECOGNIZED;
      }
    }
    int padding = type.scale() - (pointIndex < 0 ? 0 : end - pointIndex - 1);
    if (digitCount == 0 || padding < 0 || digitCount + padding > DataType.MAX_LONG_PRECISION) {
      return UNRECOGNIZED;
    }
    value *= NumericMath.getPowerOfTen(padding);
    if (value > TypeRanges.getMaximum(type)) {
      return UNRECOGNIZED;
    }
    return negative ? -value : value;
  }

  /** Parses {@code YYYY-MM-DD}. */
  static long parseDate(byte[] data, int start, int end) {
    if (end - start != DATE_LENGTH || data[start + 4] != '-' || data[start + 7] != '-') {
      return UNRECOGNIZED;
    }
    int year = parseDigits(data, start, 4);
    int month = parseDigits(data, start + 5, 2);
    int day = parseDigits(data, start + 8, 2);
    if (year < 1 || !DateTimes.isValidDate(year, month, day)) {
      return UNRECOGNIZED;
    }
    return LocalDate.of(year, month, day).toEpochDay();
  }

  /** Parses {@code YYYY-MM-DD HH:MM:SS} with up to six fraction digits. */
  static long parseTimestamp(byte[] data, int start, int end) {
    int dateEnd = start + DATE_LENGTH;
    if (end <= dateEnd || (data[dateEnd] != ' ' && data[dateEnd] != 'T')) {
      return UNRECOGNIZED;
    }
    long days = parseDate(data, start, dateEnd);
    long time = parseTime(data, dateEnd + 1, end);
    return days == UNRECOGNIZED || time == UNRECOGNIZED
        ? UNRECOGNIZED
        : days * MICROSECONDS_PER_DAY + time;
  }

  /** Parses {@code HH:MM:SS} with up to six fraction digits. */
  static long parseTime(byte[] data, int start, int end) {
    int fractionStart = start + TIME_LENGTH + 1;
    int fractionLength = Math.max(0, end - fractionStart);
    if (end - start < TIME_LENGTH
        || fractionLength > FRACTION_DIGITS
        || data[start + 2] != ':'
        || data[start + 5] != ':'
        || (end >= fractionStart && data[fractionStart - 1] != '.')) {
      return UNRECOGNIZED;
    }
    int hour = parseDigits(data, start, 2);
    int minute = parseDigits(data, start + 3, 2);
    int second = parseDigits(data, start + 6, 2);
    int fraction = parseDigits(data, fractionStart, fractionLength);
    if ((hour | minute | second | fraction) < 0 || hour > 23 || minute > 59 || second > 59) {
      return UNRECOGNIZED;
    }
    return DateTimes.combineTime(hour, minute, second * MICROSECONDS_PER_SECOND)
        + fraction * NumericMath.getPowerOfTen(FRACTION_DIGITS - fractionLength);
  }

  /** Returns the value of {@code length} digits, or -1 if a byte is not a digit. */
  private static int parseDigits(byte[] data, int start, int length) {
    int value = 0;
    for (int index = start; index < start + length; index++) {
      int digit = data[index] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      value = value * 10 + digit;
    }
    return value;
  }

  private static boolean isWordOrInitial(byte[] data, int start, int end, byte[] word) {
    return Arrays.equals(data, start, end, word, 0, end - start == 1 ? 1 : word.length);
  }
}
