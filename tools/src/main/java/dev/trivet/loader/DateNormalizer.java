package dev.trivet.loader;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.loader.FileOptions.DateOrder;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a numeric date that ends with its year, and any time after it, in ISO order. The SQL
 * parser guesses the century and the order of fields, so it gets only layouts that leave it no
 * choice.
 */
record DateNormalizer(DataType type, @Nullable DateOrder order, boolean allowRounding) {
  private static final Pattern YEAR_LAST =
      Pattern.compile("(\\d{1,2})[./-] ?(\\d{1,2})[./-] ?(\\d+)(.*)");

  /** A full year comes first, or the month has a name and the year is full. */
  private static final Pattern UNAMBIGUOUS_START =
      Pattern.compile(
          "(?i)\\d{4,}[-/.]\\w+[-/.]|\\d{8}|epoch"
              + "|(\\d{1,2}[ -]+[a-z]+|[a-z]+[ -]+\\d{1,2})[ ,-]+\\d{4}"
              + "|[a-z]+ +\\d{1,2} +\\d+:.* \\d{4}$");

  private static final Pattern WEEKDAY =
      Pattern.compile("(?i)(mon|tues?|wed(?:nes)?|thu(?:rs)?|fri|sat(?:ur)?|sun)(?:day)?[ ,]+(.*)");

  /** The SQL parser takes {@code GMT+1} for a POSIX zone, which is an hour behind UTC. */
  private static final Pattern NAME_BEFORE_OFFSET =
      Pattern.compile("(?i)(?<=[\\d ])(?![ap]m[+-])[a-z]+(?=[+-][\\d:]+$)");

  /** The time zone database gives each to several zones, such as IST to India and Israel. */
  private static final Pattern AMBIGUOUS_ZONE =
      Pattern.compile("(?i)(?<![a-z/])(cdt|cst|ist|pst)\\b");

  private static final Pattern ISO_DATE = Pattern.compile("\\d+-\\d\\d-\\d\\d");
  private static final int YEAR_DIGITS = 4;
  private static final int MAX_MONTH = 12;
  private static final Pattern NANOSECONDS = Pattern.compile("\\.\\d{6}0*[1-9]");
  private static final int DATE_LENGTH = "2024-01-31".length();
  private static final int MINUTES_LENGTH = "2024-01-31 10:00".length();
  private static final int MICROSECONDS_LENGTH = "2024-01-31 10:00:00.123456".length();

  /** Returns whether the text is in ISO order, and has no part that the type would discard. */
  boolean isPlain(byte[] data, int start, int end) {
    if (!startsWithYear(data, start, end)
        || hasLetterBeforeOffset(data, start, end)
        || (type.kind() == DataType.Kind.TIMESTAMPTZ && mayEndWithAbbreviation(data, end))) {
      return false;
    }
    if (end - start <= DATE_LENGTH || allowRounding) {
      return true;
    }
    int index = start + MINUTES_LENGTH;
    if (index > end
        || data[index - ":00".length()] != ':'
        || (index < end && data[index++] != ':')) {
      return false;
    }
    if (type.kind() == DataType.Kind.DATE) {
      return isMidnight(data, start + DATE_LENGTH + 1, end);
    }
    while (index < end && (data[index] == '.' || (data[index] >= '0' && data[index] <= '9'))) {
      index++;
    }
    return index - start <= MICROSECONDS_LENGTH
        && (index == end || data[index] == 'Z' || type.kind() == DataType.Kind.TIMESTAMPTZ);
  }

  String normalize(String text) {
    Matcher weekday = WEEKDAY.matcher(text);
    String reordered = removeUtcName(reorderFields(weekday.matches() ? weekday.group(2) : text));
    Matcher zone = AMBIGUOUS_ZONE.matcher(reordered);
    if (type.kind() == DataType.Kind.TIMESTAMPTZ && zone.find()) {
      throw new AmbiguousValueException(
          "the time zone %s is ambiguous: write its offset, or a name such as Asia/Kolkata"
              .formatted(zone.group()));
    }
    if (weekday.hasMatch()) {
      checkWeekday(weekday.group(1), reordered);
    }
    if (!allowRounding && !ISO_DATE.matcher(reordered).matches() && !isExact(reordered)) {
      throw new InexactValueException(type);
    }
    return reordered;
  }

  /** The text must not be blank. */
  private static boolean mayEndWithAbbreviation(byte[] data, int end) {
    int index = end - 1;
    while (data[index] <= ' ') {
      index--;
    }
    return data[index] == 'T' || data[index] == 't';
  }

  private static boolean hasLetterBeforeOffset(byte[] data, int start, int end) {
    int index = end - 1;
    while (index > start + DATE_LENGTH
        && (data[index] <= ' ' || (data[index] >= '0' && data[index] <= ':'))) {
      index--;
    }
    return (data[index] == '+' || data[index] == '-') && Character.isLetter(data[index - 1]);
  }

  private static String removeUtcName(String text) {
    Matcher name = NAME_BEFORE_OFFSET.matcher(text);
    if (!name.find(Math.min(DATE_LENGTH, text.length()))) {
      return text;
    }
    if (!name.group().matches("(?i)gmt|utc?")) {
      throw new AmbiguousValueException(
          "the sign of the offset is ambiguous after %s: write only the zone's name or its offset"
              .formatted(name.group()));
    }
    return text.substring(0, name.start()) + text.substring(name.end());
  }

  private static void checkWeekday(String weekday, String text) {
    LocalDate date = LocalDate.ofEpochDay(parseAs(DataType.DATE, text));
    if (!date.getDayOfWeek().name().regionMatches(true, 0, weekday, 0, weekday.length())) {
      throw new AmbiguousValueException(
          "the weekday does not match the date %s: check --date-order".formatted(date));
    }
  }

  private static AmbiguousValueException createShortYearError() {
    return new AmbiguousValueException("the date is ambiguous: write its year with four digits");
  }

  /** A date discards the time of day, and a timestamp the offset from UTC. */
  private boolean isExact(String text) {
    long value = parseAs(type, text);
    return !NANOSECONDS.matcher(text).find()
        && switch (type.kind()) {
          case DATE -> TimeUnit.DAYS.toMicros(value) == parseAs(DataType.TIMESTAMP, text);
          case TIMESTAMP -> value == parseAs(DataType.TIMESTAMPTZ, text);
          default -> true;
        };
  }

  private static long parseAs(DataType target, String text) {
    return ((LongVector) Constants.toVector(new TextFormat(target, ZoneOffset.UTC).parse(text)))
        .values()[0];
  }

  private static boolean isMidnight(byte[] data, int start, int end) {
    int index = start;
    while (index < end && (data[index] == '0' || data[index] == ':' || data[index] == '.')) {
      index++;
    }
    return index == end;
  }

  private static boolean startsWithYear(byte[] data, int start, int end) {
    return end - start > YEAR_DIGITS
        && data[start + YEAR_DIGITS] == '-'
        && Character.isDigit(data[start])
        && Character.isDigit(data[start + 1])
        && Character.isDigit(data[start + 2]);
  }

  private String reorderFields(String text) {
    Matcher matcher = YEAR_LAST.matcher(text);
    if (!matcher.matches()) {
      if (UNAMBIGUOUS_START.matcher(text).lookingAt()) {
        return text;
      }
      long _ = parseAs(type, text); // Throws if the text is no date at all.
      throw createShortYearError();
    }
    String year = matcher.group(3);
    if (year.length() != YEAR_DIGITS) {
      throw createShortYearError();
    }
    int first = Integer.parseInt(matcher.group(1));
    int second = Integer.parseInt(matcher.group(2));
    if (order == null && first != second && Math.max(first, second) <= MAX_MONTH) {
      throw new AmbiguousValueException(
          "the order of day and month is ambiguous: use --date-order dmy or --date-order mdy");
    }
    boolean dayFirst = order == null ? first > MAX_MONTH : order == DateOrder.DMY;
    return "%s-%02d-%02d%s"
        .formatted(year, dayFirst ? second : first, dayFirst ? first : second, matcher.group(4));
  }
}
