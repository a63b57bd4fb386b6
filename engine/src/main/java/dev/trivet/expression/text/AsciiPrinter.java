package dev.trivet.expression.text;

import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;
import static dev.trivet.expression.datetime.DateTimes.MICROSECONDS_PER_SECOND;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.value.NumericMath;
import java.time.LocalDate;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Prints the most common values without creating a String. The counterpart of {@link AsciiParser}.
 */
final class AsciiPrinter {
  private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final byte[] TIMESTAMP_TEMPLATE = "0000-00-00 00:00:00".getBytes(US_ASCII);
  private static final int DATE_LENGTH = 10;

  private AsciiPrinter() {}

  /** Returns the text of a value of {@code type}, or null if it needs the general printer. */
  static byte @Nullable [] print(DataType type, long value) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, DECIMAL -> printNumber(value, type.scale());
      case DATE -> printDate(value, DATE_LENGTH);
      case TIMESTAMP -> printTimestamp(value);
      default -> null;
    };
  }

  private static byte @Nullable [] printNumber(long unscaled, int scale) {
    if (unscaled == Long.MIN_VALUE) {
      return null;
    }
    long magnitude = Math.abs(unscaled);
    int digitCount = scale + 1;
    while (digitCount <= DataType.MAX_LONG_PRECISION
        && magnitude >= NumericMath.getPowerOfTen(digitCount)) {
      digitCount++;
    }
    int start = unscaled < 0 ? 1 : 0;
    int point = start + digitCount - scale;
    byte[] text = new byte[scale == 0 ? point : point + 1 + scale];
    text[0] = '-';
    if (scale > 0) {
      text[point] = '.';
      magnitude = writeDigits(magnitude, text, point + 1, text.length);
    }
    writeDigits(magnitude, text, start, point);
    return text;
  }

  private static byte @Nullable [] printDate(long day, int length) {
    if (day < FIRST_DAY || day > LAST_DAY) {
      return null;
    }
    LocalDate date = LocalDate.ofEpochDay(day);
    byte[] text = Arrays.copyOf(TIMESTAMP_TEMPLATE, length);
    writeDigits(date.getYear(), text, 0, 4);
    writeDigits(date.getMonthValue(), text, 5, 7);
    writeDigits(date.getDayOfMonth(), text, 8, 10);
    return text;
  }

  private static byte @Nullable [] printTimestamp(long microseconds) {
    if (microseconds % MICROSECONDS_PER_SECOND != 0) {
      return null;
    }
    byte[] text =
        printDate(Math.floorDiv(microseconds, MICROSECONDS_PER_DAY), TIMESTAMP_TEMPLATE.length);
    if (text != null) {
      long seconds = DateTimes.getTimeOfDay(microseconds) / MICROSECONDS_PER_SECOND;
      writeDigits(seconds / 3600, text, 11, 13);
      writeDigits(seconds / 60 % 60, text, 14, 16);
      writeDigits(seconds % 60, text, 17, 19);
    }
    return text;
  }

  /** Fills a range with the lowest digits of {@code value}, and returns the remaining digits. */
  private static long writeDigits(long value, byte[] text, int start, int end) {
    long remaining = value;
    for (int offset = end - 1; offset >= start; offset--) {
      text[offset] = (byte) ('0' + remaining % 10);
      remaining /= 10;
    }
    return remaining;
  }
}
