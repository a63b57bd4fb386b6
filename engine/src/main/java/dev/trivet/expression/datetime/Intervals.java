package dev.trivet.expression.datetime;

import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;

import dev.trivet.columnar.Interval;
import java.util.function.DoubleUnaryOperator;

/** Interval arithmetic. Overflow throws {@link ArithmeticException}. */
public final class Intervals {
  static final int DAYS_PER_MONTH = 30;
  private static final double SECONDS_PER_DAY = 86_400;

  private Intervals() {}

  public static Interval add(Interval left, Interval right) {
    return new Interval(
        Math.addExact(left.months(), right.months()),
        Math.addExact(left.days(), right.days()),
        Math.addExact(left.microseconds(), right.microseconds()));
  }

  public static Interval negate(Interval value) {
    return new Interval(
        Math.negateExact(value.months()),
        Math.negateExact(value.days()),
        Math.negateExact(value.microseconds()));
  }

  /** Scales each field and cascades its fraction to the next, with PostgreSQL's rounding. */
  public static Interval scale(Interval value, DoubleUnaryOperator scaler) {
    double months = scaler.applyAsDouble(value.months());
    double days = scaler.applyAsDouble(value.days());
    int wholeMonths = Math.toIntExact(truncate(months));
    long wholeDays = truncate(days);
    double monthDays = roundToMillionths((months - wholeMonths) * DAYS_PER_MONTH);
    double seconds =
        roundToMillionths(
            (days - (double) wholeDays + monthDays - (int) monthDays) * SECONDS_PER_DAY);
    int carriedDays = (int) (seconds / SECONDS_PER_DAY);
    seconds -= carriedDays * SECONDS_PER_DAY;
    double microseconds = scaler.applyAsDouble((double) value.microseconds()) + seconds * 1e6;
    return new Interval(
        wholeMonths,
        Math.toIntExact(wholeDays + carriedDays + (int) monthDays),
        truncate(Math.rint(microseconds)));
  }

  /** Moves whole days out of the time, and gives both fields the same sign. */
  public static Interval justifyHours(Interval value) {
    long days = value.days() + value.microseconds() / MICROSECONDS_PER_DAY;
    long time = value.microseconds() % MICROSECONDS_PER_DAY;
    int borrowed = getBorrow(days, time);
    return new Interval(
        value.months(), Math.toIntExact(days - borrowed), time + borrowed * MICROSECONDS_PER_DAY);
  }

  /** Moves whole months out of the days, and gives both fields the same sign. */
  public static Interval justifyDays(Interval value) {
    int months = Math.addExact(value.months(), value.days() / DAYS_PER_MONTH);
    int days = value.days() % DAYS_PER_MONTH;
    int borrowed = getBorrow(months, days);
    return new Interval(months - borrowed, days + borrowed * DAYS_PER_MONTH, value.microseconds());
  }

  public static Interval justify(Interval value) {
    long time = value.microseconds() % MICROSECONDS_PER_DAY;
    long days =
        (long) value.months() * DAYS_PER_MONTH
            + value.days()
            + value.microseconds() / MICROSECONDS_PER_DAY;
    int borrowed = getBorrow(days, time);
    days -= borrowed;
    return new Interval(
        Math.toIntExact(days / DAYS_PER_MONTH),
        (int) (days % DAYS_PER_MONTH),
        time + borrowed * MICROSECONDS_PER_DAY);
  }

  /** Converts toward zero. */
  public static long truncate(double value) {
    if (!(Math.abs(value) < 0x1p63)) {
      throw new ArithmeticException(value + " does not fit a long");
    }
    return (long) value;
  }

  private static int getBorrow(long major, long minor) {
    return Long.signum(major) * Long.signum(minor) < 0 ? Long.signum(major) : 0;
  }

  private static double roundToMillionths(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }
}
