package dev.trivet.expression.text;

import static dev.trivet.columnar.DataType.DATE;
import static dev.trivet.expression.datetime.DateTimes.MICROSECONDS_PER_SECOND;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.datetime.DateTimeParser;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.datetime.TimeZones;
import dev.trivet.expression.value.TypeRanges;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Combines the fields that a date template has read. As in PostgreSQL, a zero counts as absent. */
public final class DateTemplateFields {
  private static final Set<String> GREGORIAN_KEYWORDS =
      Set.of("DDD", "DD", "D", "MM", "MONTH", "MON", "RM", "WW", "W");

  /** PostgreSQL rounds timestamps half away from the start of the year 2000. */
  private static final long ROUNDING_ORIGIN = DateTimes.combine(LocalDate.of(2000, 1, 1), 0);

  private final String text;
  private final Map<String, Integer> values = new HashMap<>();
  private boolean isIso;
  private boolean isGregorian;
  private boolean hasClockHour;
  private int yearWidth;

  DateTemplateFields(String text) {
    this.text = text;
  }

  void checkCalendar(String keyword) {
    isIso |= keyword.startsWith("I");
    isGregorian |= keyword.startsWith("Y") || GREGORIAN_KEYWORDS.contains(keyword);
    if (isIso && isGregorian) {
      throw createInvalidFormat("invalid combination of date conventions");
    }
  }

  void setField(String keyword, int value) {
    if (getField(keyword, value) != value) {
      throw createInvalidFormat(
          "conflicting values for \"" + keyword + "\" field in formatting string");
    }
    values.put(keyword, value);
  }

  void replaceYear(int year, int width) {
    values.put("YYYY", year);
    yearWidth = width;
  }

  void setClockHour(int hour) {
    setField("HH24", hour);
    hasClockHour = true;
  }

  /** Also rejects an invalid time. */
  public LocalDate getDate() {
    getTimeOfDay();
    getZoneOffset();
    try {
      return combineDate();
    } catch (DateTimeException _) {
      throw DateTimeParser.createFieldOverflow(text);
    }
  }

  public long getInstant(ZoneId sessionZone) {
    long local = DateTimes.combine(getDate(), getTimeOfDay());
    long instant =
        values.containsKey("TZH") || values.containsKey("TZM")
            ? local - getZoneOffset()
            : TimeZones.convertToInstant(local, sessionZone);
    return ROUNDING_ORIGIN + DateTimes.roundSeconds(instant - ROUNDING_ORIGIN, getField("FF", 6));
  }

  private LocalDate combineDate() {
    LocalDate base =
        getField("J", 0) == 0
            ? LocalDate.of(getYear(), 1, 1)
            : LocalDate.ofEpochDay(getField("J", 0) + TypeRanges.getMinimum(DATE));
    int week = getField("WW", 0);
    if (week != 0 && isIso) {
      int weekday = getField("D", 2);
      base = getFirstIsoMonday(base).plusWeeks(week - 1L).plusDays(weekday > 1 ? weekday - 2 : 6);
    }
    int month = getField("MM", base.getMonthValue());
    int day = getFirstDayOfWeek("W", getField("DD", base.getDayOfMonth()));
    int dayOfYear = isIso ? getField("DDD", 0) : getFirstDayOfWeek("WW", getField("DDD", 0));
    if (dayOfYear == 0 || (month > 1 && day > 1)) {
      return LocalDate.of(base.getYear(), month, day);
    }
    if (base.getYear() == 0 && getField("BC", 0) == 0) {
      throw createInvalidFormat("cannot calculate day of year without year information");
    }
    if (isIso) {
      return getFirstIsoMonday(base).plusDays(dayOfYear - 1L);
    }
    LocalDate date = base.withDayOfYear(dayOfYear);
    return LocalDate.of(
        base.getYear(),
        month > 1 ? month : date.getMonthValue(),
        day > 1 ? day : date.getDayOfMonth());
  }

  /** Returns the proleptic year. */
  private int getYear() {
    int eraSign = getField("BC", 0) == 0 ? 1 : -1;
    int century = eraSign * getField("CC", 0);
    int year = getField("YYYY", 0);
    int civilYear = eraSign * year;
    if (century != 0 && (year == 0 || yearWidth <= 2)) {
      int yearOfCentury = year == 0 && century > 0 ? 1 : year % 100 == 0 ? 100 : year % 100;
      civilYear =
          Integer.signum(century) * Math.toIntExact((Math.abs(century) - 1L) * 100 + yearOfCentury);
    }
    return civilYear < 0 ? civilYear + 1 : civilYear;
  }

  private static LocalDate getFirstIsoMonday(LocalDate date) {
    return date.withDayOfYear(4).with(DayOfWeek.MONDAY);
  }

  private int getFirstDayOfWeek(String keyword, int defaultDay) {
    int week = getField(keyword, 0);
    return week == 0 ? defaultDay : Math.toIntExact(week * 7L - 6);
  }

  private long getTimeOfDay() {
    int secondOfDay = getField("SSSS", 0);
    int hour = getField("HH24", secondOfDay / 3600);
    if (hasClockHour || values.containsKey("PM")) {
      if (hour < 1 || hour > 12) {
        throw createInvalidFormat("hour \"" + hour + "\" is invalid for the 12-hour clock");
      }
      hour = hour % 12 + 12 * getField("PM", 0);
    }
    return DateTimes.combineTime(
        checkRange(hour, 23),
        checkRange(getField("MI", secondOfDay / 60 % 60), 59),
        checkRange(getField("SS", secondOfDay % 60), 59) * MICROSECONDS_PER_SECOND
            + checkRange(getField("MS", 0) * 1000L + getField("US", 0), 999_999));
  }

  private long getZoneOffset() {
    int hours = getField("TZH", 0);
    int minutes = getField("TZM", 0);
    if (hours < 0 || hours > 15 || minutes < 0 || minutes > 59) {
      throw TimeZones.createDisplacementOverflow(text);
    }
    return getField("sign", 1) * DateTimes.combineTime(hours, minutes, 0);
  }

  private int getField(String keyword, int defaultValue) {
    int value = values.getOrDefault(keyword, 0);
    return value == 0 ? defaultValue : value;
  }

  private long checkRange(long value, int maximum) {
    if (value < 0 || value > maximum) {
      throw DateTimeParser.createFieldOverflow(text);
    }
    return value;
  }

  private static TrivetException createInvalidFormat(String message) {
    return new TrivetException(SqlState.INVALID_DATETIME_FORMAT, message);
  }
}
