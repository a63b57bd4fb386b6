package dev.trivet.expression.datetime;

import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Interval;
import dev.trivet.expression.value.NumericMath;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.util.List;

/** Calendar arithmetic on days and microseconds since 1970, in the proleptic Gregorian calendar. */
public final class DateTimes {
  public static final long MICROSECONDS_PER_SECOND = 1_000_000;
  static final long MICROSECONDS_PER_MINUTE = 60 * MICROSECONDS_PER_SECOND;
  static final long MICROSECONDS_PER_HOUR = 60 * MICROSECONDS_PER_MINUTE;

  private DateTimes() {}

  public static boolean isTimestamp(DataType type) {
    return type.kind() == Kind.TIMESTAMP || type.kind() == Kind.TIMESTAMPTZ;
  }

  public static boolean isValidDate(int year, int month, int day) {
    return month >= 1
        && month <= 12
        && day >= 1
        && day <= Month.of(month).length(Year.isLeap(year));
  }

  /** Returns the year that people write: there is no year 0, and -1 is 1 BC. */
  static int getCivilYear(int prolepticYear) {
    return prolepticYear > 0 ? prolepticYear : prolepticYear - 1;
  }

  public static LocalDate getDate(long timestamp) {
    return LocalDate.ofEpochDay(Math.floorDiv(timestamp, MICROSECONDS_PER_DAY));
  }

  public static long getTimeOfDay(long timestamp) {
    return Math.floorMod(timestamp, MICROSECONDS_PER_DAY);
  }

  static LocalDateTime toDateTime(long timestamp) {
    return getDate(timestamp).atTime(LocalTime.ofNanoOfDay(getTimeOfDay(timestamp) * 1000));
  }

  public static long combineTime(long hours, long minutes, long microseconds) {
    return Math.addExact(
        Math.multiplyExact(hours * 60 + minutes, MICROSECONDS_PER_MINUTE), microseconds);
  }

  /** Rounds half away from zero, to {@code precision} fractional digits of a second. */
  public static long roundSeconds(long microseconds, int precision) {
    long unit = NumericMath.getPowerOfTen(6 - Math.clamp(precision, 0, 6));
    return Math.addExact(microseconds, Long.signum(microseconds) * (unit / 2)) / unit * unit;
  }

  public static long combine(LocalDate date, long timeOfDay) {
    return Math.addExact(Math.multiplyExact(date.toEpochDay(), MICROSECONDS_PER_DAY), timeOfDay);
  }

  /** Adds the months, clamping the day to the month's end, then the days, then the time. */
  public static long add(long timestamp, Interval interval) {
    LocalDate date = getDate(timestamp).plusMonths(interval.months()).plusDays(interval.days());
    return Math.addExact(combine(date, getTimeOfDay(timestamp)), interval.microseconds());
  }

  /** Adds the months and the days in local time, and the time as a duration. */
  public static long add(long instant, Interval interval, ZoneId zone) {
    long result = instant;
    for (Interval step :
        List.of(new Interval(interval.months(), 0, 0), new Interval(0, interval.days(), 0))) {
      if (step.months() != 0 || step.days() != 0) {
        result =
            TimeZones.convertToInstant(add(TimeZones.convertToLocal(result, zone), step), zone);
      }
    }
    return Math.addExact(result, interval.microseconds());
  }

  /** Subtracts field by field, and borrows the days of the earlier timestamp's month. */
  public static Interval computeAge(long end, long start) {
    if (end < start) {
      return Intervals.negate(computeAge(/* end= */ Math.max(end, start), Math.min(end, start)));
    }
    LocalDate endDate = getDate(end);
    LocalDate startDate = getDate(start);
    long time = getTimeOfDay(end) - getTimeOfDay(start);
    int days = endDate.getDayOfMonth() - startDate.getDayOfMonth() - (time < 0 ? 1 : 0);
    int months =
        (endDate.getYear() - startDate.getYear()) * 12
            + endDate.getMonthValue()
            - startDate.getMonthValue();
    return days < 0
        ? new Interval(months - 1, days + startDate.lengthOfMonth(), getTimeOfDay(time))
        : new Interval(months, days, getTimeOfDay(time));
  }
}
