package dev.trivet.expression.text;

import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;
import static dev.trivet.expression.datetime.DateTimes.MICROSECONDS_PER_SECOND;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.value.NumericMath;
import java.time.LocalDate;

/**
 * Prints the most common values without creating a String. The counterpart of {@link AsciiParser}.
 */
final class AsciiPrinter {
  private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final byte[] TIMESTAMP_TEMPLATE = "0000-00-00 00:00:00".getBytes(US_ASCII);
  private static final int DATE_LENGTH = 10;
  private static final byte[] DIGIT_PAIRS = createDigitPairs();

  private AsciiPrinter() {}

  /** Appends a value of {@code type}, or returns false if it needs the general printer. */
  static boolean tryPrint(DataType type, long value, TextBuffer output) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, DECIMAL -> tryPrintNumber(value, type.scale(), output);
      case DATE -> tryPrintDate(value, DATE_LENGTH, output);
      case TIMESTAMP -> tryPrintTimestamp(value, output);
      default -> false;
    };
  }

  private static boolean tryPrintNumber(long unscaled, int scale, TextBuffer output) {
    if (unscaled == Long.MIN_VALUE) {
      return false;
    }
    if (unscaled < 0) {
      output.appendByte('-');
    }
    long magnitude = Math.abs(unscaled);
    int digitCount = Math.max(scale + 1, countDigits(magnitude));
    int start = output.extend(scale == 0 ? digitCount : digitCount + 1);
    int point = start + digitCount - scale;
    byte[] text = output.getData();
    if (scale > 0) {
      text[point] = '.';
      magnitude = writeDigits(magnitude, text, point + 1, point + 1 + scale);
    }
    writeDigits(magnitude, text, start, point);
    return true;
  }

  /** Returns 0 for 0. The bit count times 1233 / 4096, about log10(2), is at most one too low. */
  private static int countDigits(long magnitude) {
    int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(magnitude)) * 1233) >>> 12;
    return estimate + (magnitude >= NumericMath.getPowerOfTen(estimate) ? 1 : 0);
  }

  private static boolean tryPrintDate(long day, int length, TextBuffer output) {
    if (day < FIRST_DAY || day > LAST_DAY) {
      return false;
    }
    LocalDate date = LocalDate.ofEpochDay(day);
    int start = output.getLength();
    output.appendBytes(TIMESTAMP_TEMPLATE, 0, length);
    byte[] text = output.getData();
    writeDigits(date.getYear(), text, start, start + 4);
    writeDigits(date.getMonthValue(), text, start + 5, start + 7);
    writeDigits(date.getDayOfMonth(), text, start + 8, start + 10);
    return true;
  }

  private static boolean tryPrintTimestamp(long microseconds, TextBuffer output) {
    int start = output.getLength();
    long day = Math.floorDiv(microseconds, MICROSECONDS_PER_DAY);
    if (microseconds % MICROSECONDS_PER_SECOND != 0
        || !tryPrintDate(day, TIMESTAMP_TEMPLATE.length, output)) {
      return false;
    }
    long seconds = DateTimes.getTimeOfDay(microseconds) / MICROSECONDS_PER_SECOND;
    byte[] text = output.getData();
    writeDigits(seconds / 3600, text, start + 11, start + 13);
    writeDigits(seconds / 60 % 60, text, start + 14, start + 16);
    writeDigits(seconds % 60, text, start + 17, start + 19);
    return true;
  }

  /** Fills a range with the lowest digits of {@code value}, and returns the remaining digits. */
  private static long writeDigits(long value, byte[] text, int start, int end) {
    long remaining = value;
    int offset = end;
    for (; offset - start >= 2; offset -= 2) {
      int pairIndex = 2 * (int) (remaining % 100);
      remaining /= 100;
      text[offset - 2] = DIGIT_PAIRS[pairIndex];
      text[offset - 1] = DIGIT_PAIRS[pairIndex + 1];
    }
    if (offset > start) {
      text[start] = (byte) ('0' + remaining % 10);
      remaining /= 10;
    }
    return remaining;
  }

  private static byte[] createDigitPairs() {
    byte[] pairs = new byte[200];
    for (int value = 0; value < 100; value++) {
      pairs[2 * value] = (byte) ('0' + value / 10);
      pairs[2 * value + 1] = (byte) ('0' + value % 10);
    }
    return pairs;
  }
}
