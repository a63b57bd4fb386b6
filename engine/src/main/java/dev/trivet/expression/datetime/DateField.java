package dev.trivet.expression.datetime;

import static dev.trivet.columnar.DataType.INTERVAL;
import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;
import static dev.trivet.expression.datetime.DateTimes.MICROSECONDS_PER_HOUR;
import static dev.trivet.expression.datetime.DateTimes.MICROSECONDS_PER_MINUTE;
import static dev.trivet.expression.datetime.DateTimes.MICROSECONDS_PER_SECOND;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.Errors;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.IsoFields;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The units of {@code extract}, {@code date_part}, {@code date_trunc} and interval literals. */
public enum DateField {
  MICROSECOND("microseconds us usec usecs"),
  MILLISECOND("milliseconds ms msec msecs"),
  SECOND("seconds s sec secs"),
  MINUTE("minutes m min mins"),
  HOUR("hours h hr hrs"),
  DAY("days d"),
  WEEK("weeks w"),
  MONTH("months mon mons"),
  QUARTER("qtr"),
  YEAR("years y yr yrs"),
  DECADE("decades dec decs"),
  CENTURY("centuries c cent"),
  MILLENNIUM("millennia mil mils"),
  DOW(""),
  ISODOW(""),
  DOY(""),
  ISOYEAR(""),
  EPOCH(""),
  JULIAN("j jd"),
  TIMEZONE(""),
  TIMEZONE_HOUR(""),
  TIMEZONE_MINUTE("");

  private static final Map<String, DateField> BY_NAME = new HashMap<>();

  static {
    for (DateField field : values()) {
      for (String name : (field.getName() + " " + field.aliases).strip().split(" ", -1)) {
        BY_NAME.put(name, field);
      }
    }
  }

  private final String aliases;

  DateField(String aliases) {
    this.aliases = aliases;
  }

  public static @Nullable DateField find(String name) {
    return BY_NAME.get(name.toLowerCase(Locale.ROOT));
  }

  public static DateField parse(String name, DataType type) {
    DateField field = find(name);
    if (field == null) {
      throw createUnrecognized(name, type);
    }
    return field;
  }

  /** Returns the duration of one unit, or null if the field is not a unit. */
  @Nullable Interval getLength() {
    return switch (this) {
      case MICROSECOND -> new Interval(0, 0, 1);
      case MILLISECOND -> new Interval(0, 0, 1000);
      case SECOND -> new Interval(0, 0, MICROSECONDS_PER_SECOND);
      case MINUTE -> new Interval(0, 0, MICROSECONDS_PER_MINUTE);
      case HOUR -> new Interval(0, 0, MICROSECONDS_PER_HOUR);
      case DAY -> new Interval(0, 1, 0);
      case WEEK -> new Interval(0, 7, 0);
      case MONTH -> new Interval(1, 0, 0);
      case QUARTER -> new Interval(3, 0, 0);
      case YEAR -> new Interval(12, 0, 0);
      case DECADE -> new Interval(120, 0, 0);
      case CENTURY -> new Interval(1200, 0, 0);
      case MILLENNIUM -> new Interval(12_000, 0, 0);
      default -> null;
    };
  }

  public boolean isTimeOfDay() {
    return ordinal() <= HOUR.ordinal();
  }

  /** Returns the scale of this field's values in a value of {@code type}. */
  public int getScale(DataType type) {
    return switch (this) {
      case MILLISECOND -> 3;
      case SECOND -> 6;
      case EPOCH -> type.kind() == Kind.DATE ? 0 : 6;
      default -> 0;
    };
  }

  /** Returns the unscaled value of this field in a DATE, TIME, TIMESTAMP or TIMESTAMPTZ. */
  public long extract(DataType type, long value, ZoneId zone) {
    if (type.kind() == Kind.DATE) {
      return this == EPOCH ? value * 86_400 : extractFromDate(type, LocalDate.ofEpochDay(value));
    }
    if (this == EPOCH) {
      return value;
    }
    if (type.kind() == Kind.TIME) {
      if (!isTimeOfDay()) {
        throw createUnsupported(type);
      }
      return extractFromTime(value);
    }
    long local = value;
    if (type.kind() == Kind.TIMESTAMPTZ) {
      int offset = TimeZones.getOffsetSeconds(value, zone);
      if (ordinal() >= TIMEZONE.ordinal()) {
        return this == TIMEZONE ? offset : this == TIMEZONE_HOUR ? offset / 3600 : offset / 60 % 60;
      }
      local += offset * MICROSECONDS_PER_SECOND;
    }
    return isTimeOfDay()
        ? extractFromTime(DateTimes.getTimeOfDay(local))
        : extractFromDate(type, DateTimes.getDate(local));
  }

  /** Returns the unscaled value of this field in an interval. */
  public long extract(Interval value) {
    int years = value.months() / 12;
    return switch (this) {
      case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> extractFromTime(value.microseconds());
      case DAY -> value.days();
      case MONTH -> value.months() % 12;
      case QUARTER -> value.months() % 12 / 3 + 1;
      case YEAR -> years;
      case DECADE -> years / 10;
      case CENTURY -> years / 100;
      case MILLENNIUM -> years / 1000;
      case EPOCH -> {
        // A year counts as 365.25 days.
        long quarterDays = years * 1461L + (value.months() % 12 * 30L + value.days()) * 4;
        yield Math.addExact(
            Math.multiplyExact(quarterDays, MICROSECONDS_PER_DAY / 4), value.microseconds());
      }
      default -> throw createUnsupported(INTERVAL);
    };
  }

  /** Truncates a local timestamp; {@code type} is for the error. */
  public long truncate(DataType type, long timestamp) {
    Interval length = getLength();
    if (length == null) {
      throw createNotTruncatable(type);
    }
    if (isTimeOfDay()) {
      return timestamp - Math.floorMod(timestamp, length.microseconds());
    }
    LocalDate date = DateTimes.getDate(timestamp);
    if (this == WEEK) {
      date = date.with(DayOfWeek.MONDAY);
    } else if (this != DAY) {
      // Centuries and millennia begin in year 1, and decades in year 0.
      long months =
          (date.getYear() - (ordinal() > DECADE.ordinal() ? 1 : 0)) * 12L
              + date.getMonthValue()
              - 1;
      date = date.withDayOfMonth(1).minusMonths(Math.floorMod(months, length.months()));
    }
    return DateTimes.combine(date, 0);
  }

  public Interval truncate(Interval value) {
    Interval length = getLength();
    if (length == null || this == WEEK) {
      throw createNotTruncatable(INTERVAL);
    }
    if (length.months() > 0) {
      return new Interval(value.months() - value.months() % length.months(), 0, 0);
    }
    long time =
        this == DAY ? 0 : value.microseconds() - value.microseconds() % length.microseconds();
    return new Interval(value.months(), value.days(), time);
  }

  private long extractFromTime(long time) {
    return switch (this) {
      case HOUR -> time / MICROSECONDS_PER_HOUR;
      case MINUTE -> time / MICROSECONDS_PER_MINUTE % 60;
      default -> time % MICROSECONDS_PER_MINUTE;
    };
  }

  private long extractFromDate(DataType type, LocalDate date) {
    return switch (this) {
      case DAY -> date.getDayOfMonth();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> date.getMonthValue();
      case QUARTER -> (date.getMonthValue() + 2) / 3;
      case YEAR -> DateTimes.getCivilYear(date.getYear());
      case DECADE -> Math.floorDiv(date.getYear(), 10);
      case CENTURY -> DateTimes.getCivilYear(Math.ceilDiv(date.getYear(), 100));
      case MILLENNIUM -> DateTimes.getCivilYear(Math.ceilDiv(date.getYear(), 1000));
      case DOW -> date.getDayOfWeek().getValue() % 7;
      case ISODOW -> date.getDayOfWeek().getValue();
      case DOY -> date.getDayOfYear();
      case ISOYEAR -> DateTimes.getCivilYear(date.get(IsoFields.WEEK_BASED_YEAR));
      default -> throw createUnsupported(type);
    };
  }

  private String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  private TrivetException createNotTruncatable(DataType type) {
    boolean isOnlyForExtract = ordinal() >= DOW.ordinal() && ordinal() <= EPOCH.ordinal();
    return isOnlyForExtract ? createUnrecognized(getName(), type) : createUnsupported(type);
  }

  private static TrivetException createUnrecognized(String name, DataType type) {
    return Errors.createInvalidParameter("unit \"" + name + "\" not recognized for type " + type);
  }

  private TrivetException createUnsupported(DataType type) {
    return new TrivetException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "unit \"" + getName() + "\" not supported for type " + type);
  }
}
