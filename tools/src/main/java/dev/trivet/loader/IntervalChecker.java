package dev.trivet.loader;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Interval;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses an interval whose fraction the SQL parser would round or misread. */
record IntervalChecker(boolean allowRounding) {
  /** In ISO 8601, a T may follow the unit. */
  private static final Pattern FRACTION = Pattern.compile("(\\.\\d{1,30}) *([ymwd](?=t)|[a-z]*)");

  /** The parser reads "1,5 hours" as a day and five hours. */
  private static final Pattern COMMA_IN_NUMBER = Pattern.compile("\\d,\\d");

  private static final int DAYS_PER_MONTH = 30;

  static boolean isPlain(byte[] data, int start, int end) {
    for (int index = start; index < end; index++) {
      if (data[index] == '.' || data[index] == ',') {
        return false;
      }
    }
    return true;
  }

  /** Returns {@code text} if its value is exact. */
  String checkText(String text) {
    if (COMMA_IN_NUMBER.matcher(text).find()) {
      throw new AmbiguousValueException(
          "the interval is ambiguous: write its numbers without commas");
    }
    Matcher fraction = FRACTION.matcher(text.toLowerCase(Locale.ROOT));
    while (!allowRounding && fraction.find()) {
      if (!isExact(new BigDecimal(fraction.group(1)), parseUnit(fraction.group(2)))) {
        throw new InexactValueException(DataType.INTERVAL);
      }
    }
    return text;
  }

  private static Interval parseUnit(String name) {
    return Interval.read(
        (ByteStringVector)
            Constants.toVector(
                new TextFormat(DataType.INTERVAL, ZoneOffset.UTC).parse("1 " + name)),
        0);
  }

  /** A fraction of a year is rounded to months, and that of a shorter unit to microseconds. */
  private static boolean isExact(BigDecimal fraction, Interval unit) {
    long stepCount =
        unit.months() > 1
            ? unit.months()
            : TimeUnit.DAYS.toMicros((long) unit.months() * DAYS_PER_MONTH + unit.days())
                + unit.microseconds();
    return fraction.multiply(BigDecimal.valueOf(stepCount)).stripTrailingZeros().scale() <= 0;
  }
}
