package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.INTERVAL;
import static dev.trivet.columnar.DataType.TIME;
import static dev.trivet.columnar.DataType.TIMESTAMP;
import static dev.trivet.columnar.DataType.TIMESTAMPTZ;
import static dev.trivet.expression.function.Overload.Trait.INFALLIBLE;
import static dev.trivet.expression.function.Overload.Trait.ZONED;

import dev.trivet.columnar.Interval;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.value.TypeRanges;
import java.time.ZoneOffset;

/** The operators and functions of TIME. Its implicit cast to INTERVAL provides all others. */
final class TimeFunctions {
  private TimeFunctions() {}

  static void register(FunctionRegistry registry) {
    registry
        .define("+", TIME, TIME, INTERVAL)
        .withTraits(INFALLIBLE)
        .computeLong(row -> shiftTime(row.getLong(0), 1, row.getInterval(1)));
    registry
        .define("+", TIME, INTERVAL, TIME)
        .withTraits(INFALLIBLE)
        .computeLong(row -> shiftTime(row.getLong(1), 1, row.getInterval(0)));
    registry
        .define("-", TIME, TIME, INTERVAL)
        .withTraits(INFALLIBLE)
        .computeLong(row -> shiftTime(row.getLong(0), -1, row.getInterval(1)));
    registry
        .define("-", INTERVAL, TIME, TIME)
        .withTraits(INFALLIBLE)
        .computeObject(row -> new Interval(0, 0, row.getLong(0) - row.getLong(1)));
    registry
        .define("make_time", TIME, INTEGER, INTEGER, DOUBLE)
        .computeLong(row -> makeTime(row, 0));
    registerCasts(registry);
  }

  /** These are calls, because the planner assumes that a cast between longs preserves order. */
  private static void registerCasts(FunctionRegistry registry) {
    registry
        .define("interval", INTERVAL, TIME)
        .withTraits(INFALLIBLE)
        .computeObject(row -> new Interval(0, 0, row.getLong(0)));
    registry
        .define("time", TIME, INTERVAL)
        .withTraits(INFALLIBLE)
        .computeLong(row -> shiftTime(0, 1, row.getInterval(0)));
    registry
        .define("time", TIME, TIMESTAMP)
        .withTraits(INFALLIBLE)
        .computeLong(row -> DateTimes.getTimeOfDay(row.getLong(0)));
    registry
        .define("time", TIME, TIMESTAMPTZ)
        .withTraits(ZONED)
        .computeLong(row -> DateTimes.getTimeOfDay(DateTimeFunctions.getLocal(row, 0)));
  }

  /** Combines the hour at {@code hourIndex}, the minute and the rounded second that follow it. */
  static long makeTime(Arguments row, int hourIndex) {
    int hour = row.getInt(hourIndex);
    int minute = row.getInt(hourIndex + 1);
    double microseconds = Math.rint(row.getDouble(hourIndex + 2) * 1e6);
    boolean areFieldsValid =
        hour >= 0
            && hour <= 24
            && minute >= 0
            && minute <= 59
            && microseconds >= 0
            && microseconds <= 60e6;
    long time = areFieldsValid ? DateTimes.combineTime(hour, minute, (long) microseconds) : -1;
    if (!TypeRanges.contains(TIME, time)) {
      String secondText = row.formatValue(hourIndex + 2, ZoneOffset.UTC).replaceFirst("^.$", "0$0");
      throw new TrivetException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "time field value out of range: %d:%02d:%s".formatted(hour, minute, secondText));
    }
    return time;
  }

  /** The months and days of {@code interval} have no effect, and the result wraps at midnight. */
  private static long shiftTime(long time, int sign, Interval interval) {
    return DateTimes.getTimeOfDay(time + sign * interval.microseconds());
  }
}
