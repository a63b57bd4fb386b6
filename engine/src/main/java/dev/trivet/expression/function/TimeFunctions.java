package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.INTERVAL;
import static dev.trivet.columnar.DataType.TIME;
import static dev.trivet.columnar.DataType.TIMESTAMP;
import static dev.trivet.columnar.DataType.TIMESTAMPTZ;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.call.Overload;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.text.FloatText;
import dev.trivet.expression.value.TypeRanges;
import java.util.List;

/** The operators and functions of TIME. It reaches all others by its implicit cast to INTERVAL. */
final class TimeFunctions {
  private TimeFunctions() {}

  static void register(FunctionRegistry registry) {
    registry
        .define("+", TIME, TIME, INTERVAL)
        .computeLong(row -> shiftTime(row.getLong(0), 1, row.getInterval(1)));
    registry
        .define("+", TIME, INTERVAL, TIME)
        .computeLong(row -> shiftTime(row.getLong(1), 1, row.getInterval(0)));
    registry
        .define("-", TIME, TIME, INTERVAL)
        .computeLong(row -> shiftTime(row.getLong(0), -1, row.getInterval(1)));
    registry
        .define("-", INTERVAL, TIME, TIME)
        .computeObject(row -> new Interval(0, 0, row.getLong(0) - row.getLong(1)));
    registry
        .define("make_time", TIME, INTEGER, INTEGER, DOUBLE)
        .computeLong(row -> makeTime(row.getInt(0), row.getInt(1), row.getDouble(2)));
    registerCasts(registry);
  }

  private static void registerCasts(FunctionRegistry registry) {
    registry
        .define("interval", INTERVAL, TIME)
        .withTraits(Overload.Trait.INFALLIBLE)
        .computeObject(row -> new Interval(0, 0, row.getLong(0)));
    registry
        .define("time", TIME, INTERVAL)
        .withTraits(Overload.Trait.INFALLIBLE)
        .computeLong(row -> shiftTime(0, 1, row.getInterval(0)));
    for (DataType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry
          .define("time", TIME, type)
          .withTraits(Overload.Trait.ZONED, Overload.Trait.INFALLIBLE)
          .computeObject(row -> row.isInfinite(0) ? null : DateTimes.getTimeOfDay(row.getLocal(0)));
    }
  }

  static long makeTime(int hour, int minute, double second) {
    double microseconds = Math.rint(second * 1e6);
    boolean areFieldsValid =
        hour >= 0
            && hour <= 24
            && minute >= 0
            && minute <= 59
            && microseconds >= 0
            && microseconds <= 60e6;
    long time = areFieldsValid ? DateTimes.combineTime(hour, minute, (long) microseconds) : -1;
    if (!TypeRanges.contains(TIME, time)) {
      throw new TrivetException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "time field value out of range: %d:%02d:%s"
              .formatted(
                  hour, minute, FloatText.format(DOUBLE, second).replaceFirst("^.$", "0$0")));
    }
    return time;
  }

  /** Months and days have no effect, and the result wraps around at midnight. */
  private static long shiftTime(long time, int sign, Interval interval) {
    return DateTimes.getTimeOfDay(time + sign * interval.microseconds());
  }
}
