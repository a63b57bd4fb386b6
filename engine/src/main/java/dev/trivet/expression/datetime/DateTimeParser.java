package dev.trivet.expression.datetime;

import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.SqlWhitespace;
import dev.trivet.expression.value.TypeRanges;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Text input of dates and times: ISO 8601, month-first numeric dates and month names. */
public final class DateTimeParser {
  private static final String TIME_AND_ZONE =
      "(?:(?: +|t)(?<hour>[0-9]{1,2}):(?<minute>[0-9]{1,2})"
          + "(?::(?<second>[0-9]{1,2}(?:\\.[0-9]{0,30})?))? *(?<meridiem>[ap]m\\b)?)?"
          + "(?: *(?<zone>[+-][0-9:]{1,8}|(?!bc$|ad$)[a-z][a-z0-9_/+:-]{0,40}))?(?: +(?<era>bc|ad))?";
  private static final List<Pattern> LAYOUTS =
      Stream.of(
              "(?<year>[0-9]{3,7})[-/.](?<month>[0-9]{1,2}|[a-z]{3,9})[-/.](?<day>[0-9]{1,2})",
              "(?<year>[0-9]{4}|[0-9]{2})(?<month>[0-9]{2})(?<day>[0-9]{2})",
              "(?<month>[0-9]{1,2})[-/.](?<day>[0-9]{1,2})[-/.](?<year>[0-9]{2,7})",
              "(?<month>[a-z]{3,9})[ -]+(?<day>[0-9]{1,2})[ ,-]+(?<year>[0-9]{2,7})",
              "(?<day>[0-9]{1,2})[ -]+(?<month>[a-z]{3,9})[ ,-]+(?<year>[0-9]{2,7})")
          .map(date -> Pattern.compile(date + TIME_AND_ZONE))
          .toList();

  /** The start of a TIME that has no date: {@code t040506}, {@code 05:06.7} or {@code 4:05}. */
  private static final Pattern LONE_TIME =
      Pattern.compile(
          "^t?(?:([0-9]{2})([0-9]{2})([0-9]{2})?(?![0-9/]|-[0-9a-z]+-|\\.[0-9a-z]+\\.)"
              + "|(?<minutes>(?=[0-9]+:[0-9]+\\.))|(?=[0-9]+:))");

  /** A TIME accepts a date only as one token with separators. */
  private static final Pattern DATE_BEFORE_TIME = Pattern.compile("\\w+[-/.]\\w+[-/.][0-9]+ ");

  /** A field such as {@code T10}, which has the syntax of a POSIX zone but is none. */
  private static final Pattern LABELLED_FIELD =
      Pattern.compile(
          "(?!ut|gb|nz|w-su)([a-z]{1,2}|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec|mon|tue|wed|thu|fri|sat|sun|dst)[+0-9-]");

  private static final Pattern LEADING_WEEKDAY =
      Pattern.compile("^(?:mon|tues?|wed(?:nes)?|thu(?:rs)?|fri|sat(?:ur)?|sun)(?:day)?[ ,]+");
  private static final Pattern TIME_BEFORE_YEAR =
      Pattern.compile("^([a-z]{3,9} +[0-9]{1,2})( +[0-9]+:[0-9:.]+(?: +[a-z]+)?)( +[0-9]{4})$");

  /** pgjdbc writes a date as {@code 0044-03-15 BC +01}. */
  private static final Pattern ERA_BEFORE_ZONE = Pattern.compile("( (?:bc|ad))( [+-][0-9:]{1,8})$");

  private static final Pattern COMPACT_TIME =
      Pattern.compile("^([0-9]{8}|[0-9]{4}-[0-9]{2}-[0-9]{2})[t ]([0-9]{2})([0-9]{2})([0-9]{2})");

  /** A month or a time of day. PostgreSQL checks its range before it misses the other fields. */
  private static final Pattern LONE_FIELD_OUT_OF_RANGE =
      Pattern.compile("0?0|1[3-9]|[2-9][0-9]|(2[5-9]|[3-9][0-9])(:[0-9]{1,2}){1,2}");

  /** PostgreSQL reads a signed number as a zone, and checks its range before the other fields. */
  private static final Pattern LEADING_OFFSET = Pattern.compile("[+-][0-9:]++(?![.-])");

  private static final Set<String> UNSUPPORTED_VALUES =
      Set.of("infinity", "-infinity", "now", "today", "tomorrow", "yesterday");

  private DateTimeParser() {}

  public static long parse(DataType type, String text, ZoneId sessionZone) {
    String input = normalizeLayout(SqlWhitespace.stripText(text).toLowerCase(Locale.ROOT));
    if (input.equals("epoch")) {
      return 0;
    }
    if (UNSUPPORTED_VALUES.contains(input)) {
      throw createUnsupportedValue(text);
    }
    Matcher fields = matchLayout(input, type, text);
    LocalDate date = parseDate(fields, type, text);
    long time = parseTime(fields, text);
    ZoneId zone = parseZone(fields.group("zone"), sessionZone, type, text);
    if (type.kind() == Kind.DATE) {
      return TypeRanges.check(type, date.toEpochDay());
    }
    if (date.toEpochDay() > TypeRanges.getMaximum(type) / MICROSECONDS_PER_DAY) {
      throw Errors.createOutOfRange(type);
    }
    long local = DateTimes.combine(date, time);
    return TypeRanges.check(
        type, type.kind() == Kind.TIMESTAMP ? local : TimeZones.convertToInstant(local, zone));
  }

  /** Parses a TIME. A date and a zone are validated, and have no effect. */
  public static long parseTimeOfDay(String text) {
    String input = SqlWhitespace.stripText(text).toLowerCase(Locale.ROOT);
    if (input.equals("allballs")) {
      return 0;
    }
    if (input.equals("now")) {
      throw createUnsupportedValue(text);
    }
    Matcher loneTime = LONE_TIME.matcher(input);
    boolean hasDate = !loneTime.find();
    Matcher fields =
        matchLayout(hasDate ? input : "2000-01-01 " + expandTime(loneTime), DataType.TIME, text);
    if (fields.group("hour") == null || !DATE_BEFORE_TIME.matcher(fields.group()).lookingAt()) {
      throw Errors.createInvalidText(DataType.TIME, text);
    }
    LocalDate _ = parseDate(fields, DataType.TIME, text);
    long time = parseTime(fields, text);
    ZoneId zone = parseZone(fields.group("zone"), ZoneOffset.UTC, DataType.TIME, text);
    if (!hasDate && !zone.getRules().isFixedOffset()) {
      throw Errors.createInvalidText(DataType.TIME, text);
    }
    return time;
  }

  public static TrivetException createFieldOverflow(String text) {
    return new TrivetException(
        SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
  }

  /** Returns the year nearest to 2020 that ends in two given digits. */
  public static int expandYear(int twoDigits) {
    return twoDigits + (twoDigits < 70 ? 2000 : 1900);
  }

  /** Rewrites the input of a match of {@link #LONE_TIME} to start with hours and a colon. */
  private static String expandTime(Matcher loneTime) {
    if (loneTime.group(1) != null) {
      return loneTime.replaceFirst(loneTime.group(3) == null ? "$1:$2" : "$1:$2:$3");
    }
    return loneTime.replaceFirst(loneTime.group("minutes") == null ? "" : "0:");
  }

  private static Matcher matchLayout(String input, DataType type, String text) {
    return LAYOUTS.stream()
        .map(layout -> layout.matcher(input))
        .filter(Matcher::matches)
        .findFirst()
        .orElseThrow(() -> createLayoutError(type, text));
  }

  private static TrivetException createUnsupportedValue(String text) {
    return Errors.createUnsupported("the date/time value \"" + text + "\"");
  }

  private static TrivetException createLayoutError(DataType type, String text) {
    Matcher offset = LEADING_OFFSET.matcher(SqlWhitespace.stripText(text));
    if (offset.lookingAt()) {
      ZoneOffset _ = TimeZones.findIsoOffset(offset.group(), text);
    }
    return type.kind() != Kind.TIME
            && LONE_FIELD_OUT_OF_RANGE.matcher(SqlWhitespace.stripText(text)).matches()
        ? createFieldOverflow(text)
        : Errors.createInvalidText(type, text);
  }

  /** Rewrites {@code fri jan 5 10:00:00 2024} and {@code 20240105t100000} as a date and a time. */
  private static String normalizeLayout(String input) {
    String withoutWeekday = LEADING_WEEKDAY.matcher(input).replaceFirst("");
    String dateFirst = TIME_BEFORE_YEAR.matcher(withoutWeekday).replaceFirst("$1$3$2");
    String eraLast = ERA_BEFORE_ZONE.matcher(dateFirst).replaceFirst("$2$1");
    return COMPACT_TIME.matcher(eraLast).replaceFirst("$1 $2:$3:$4");
  }

  private static LocalDate parseDate(Matcher fields, DataType type, String text) {
    String yearText = fields.group("year");
    int civilYear = Integer.parseInt(yearText);
    boolean isBeforeCommonEra = "bc".equals(fields.group("era"));
    civilYear = yearText.length() == 2 && !isBeforeCommonEra ? expandYear(civilYear) : civilYear;
    int year = isBeforeCommonEra ? 1 - civilYear : civilYear;
    int month = parseMonth(fields.group("month"), type, text);
    int day = Integer.parseInt(fields.group("day"));
    if (civilYear == 0 || !DateTimes.isValidDate(year, month, day)) {
      throw createFieldOverflow(text);
    }
    return LocalDate.of(year, month, day);
  }

  private static int parseMonth(String month, DataType type, String text) {
    if (Character.isDigit(month.charAt(0))) {
      return Integer.parseInt(month);
    }
    return Arrays.stream(Month.values())
        .filter(candidate -> candidate.name().regionMatches(true, 0, month, 0, month.length()))
        .filter(
            candidate ->
                month.length() == 3
                    || month.length() == candidate.name().length()
                    || month.equals("sept"))
        .findFirst()
        .orElseThrow(() -> Errors.createInvalidText(type, text))
        .getValue();
  }

  private static long parseTime(Matcher fields, String text) {
    if (fields.group("hour") == null) {
      return 0;
    }
    int hour = Integer.parseInt(fields.group("hour"));
    int minute = Integer.parseInt(fields.group("minute"));
    double second = Double.parseDouble(Objects.requireNonNullElse(fields.group("second"), "0"));
    String meridiem = fields.group("meridiem");
    int hourOfDay = meridiem == null ? hour : hour % 12 + (meridiem.equals("pm") ? 12 : 0);
    long time = DateTimes.combineTime(hourOfDay, minute, (long) Math.rint(second * 1e6));
    if (minute > 59
        || second >= 61
        || time > MICROSECONDS_PER_DAY
        || (meridiem != null && hour > 12)) {
      throw createFieldOverflow(text);
    }
    return time;
  }

  private static ZoneId parseZone(
      @Nullable String name, ZoneId sessionZone, DataType type, String text) {
    if (name == null) {
      return sessionZone;
    }
    if (!Character.isLetter(name.charAt(0))) {
      ZoneOffset offset = TimeZones.findIsoOffset(name, text);
      if (offset == null) {
        throw Errors.createInvalidText(type, text);
      }
      return offset;
    }
    if (LABELLED_FIELD.matcher(name).lookingAt()) {
      throw Errors.createUnsupported("the date/time field \"" + name + "\"");
    }
    try {
      return TimeZones.parse(name);
    } catch (TrivetException exception) {
      throw name.contains("/") || exception.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED
          ? exception
          : Errors.createInvalidText(type, text);
    }
  }
}
