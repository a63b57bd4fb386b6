package dev.trivet.expression.datetime;

import static dev.trivet.columnar.DataType.TEXT;
import static dev.trivet.expression.datetime.DateTimes.MICROSECONDS_PER_SECOND;

import dev.trivet.columnar.Interval;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.Errors;
import dev.trivet.plan.Expression.Constant;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Time zone names, and conversions between instants and local times in microseconds. */
public final class TimeZones {
  private static final Pattern ISO_OFFSET =
      Pattern.compile(
          "(?<sign>[+-])(?<hours>[0-9]{1,2})(?:(?::|(?=[0-9]{2}$))(?<minutes>[0-9]{1,2})(?::(?<seconds>[0-9]{1,2}))?)?");
  private static final Pattern POSIX_ZONE =
      Pattern.compile(
          "(?<name>[A-Z]*|<[^>]*>)(?<sign>[+-]?)(?<hours>[0-9]{1,4})"
              + "(?::(?<minutes>[0-5]?[0-9])(?::(?<seconds>[0-5]?[0-9]))?)?(?<daylightSaving>[A-Z<].*)?");
  private static final Pattern PREFIXED_OFFSET_ID = Pattern.compile("(UTC|GMT|UT)([+-].*)?");
  private static final int MAX_ISO_HOURS = 15;
  private static final int MAX_POSIX_HOURS = 167;

  /** Regions of the IANA database that the JDK has under other names. */
  private static final Map<String, String> REGION_ALIASES =
      Map.of(
          "EST",
          "SystemV/EST5",
          "MST",
          "SystemV/MST7",
          "HST",
          "SystemV/HST10",
          "ROC",
          "Asia/Taipei");

  private TimeZones() {}

  /** Holds the region names, so that they are loaded only if a query names one. */
  private static final class Regions {
    static final Map<String, String> BY_KEY =
        Stream.concat(ZoneId.getAvailableZoneIds().stream(), REGION_ALIASES.keySet().stream())
            .collect(Collectors.toUnmodifiableMap(TimeZones::toKey, id -> id, (id, _) -> id));

    private Regions() {}
  }

  /** Parses the zone of a literal or a function, where {@code CET} is an abbreviation for +01. */
  public static ZoneId parse(String name) {
    ZoneOffset offset =
        name.equals("Z") ? ZoneOffset.UTC : ZoneAbbreviations.findOffset(toKey(name));
    return offset == null ? parseSetting(name) : offset;
  }

  /**
   * Parses a session's zone: a region, such as {@code CET} with its daylight saving time, or a
   * POSIX offset, which is positive west of Greenwich.
   */
  public static ZoneId parseSetting(String name) {
    String key = toKey(name);
    if (key.equals("UTC")) {
      return ZoneOffset.UTC;
    }
    String region = Regions.BY_KEY.get(key.startsWith(":") ? key.substring(1) : key);
    if (region != null) {
      return ZoneId.of(region, REGION_ALIASES);
    }
    Matcher posix = POSIX_ZONE.matcher(key);
    if (!posix.matches() || getField(posix, "hours") > MAX_POSIX_HOURS) {
      throw Errors.createInvalidParameter("time zone \"" + name + "\" not recognized");
    }
    int seconds = -getSignedSeconds(posix);
    if (posix.group("daylightSaving") != null
        || Math.abs(seconds) > ZoneOffset.MAX.getTotalSeconds()) {
      throw Errors.createUnsupported("the POSIX time zone \"" + name + "\"");
    }
    return createFixedZone(posix.group("name"), ZoneOffset.ofTotalSeconds(seconds));
  }

  /** Returns the spelling in which SHOW prints a valid argument of {@link #parseSetting}. */
  public static String normalizeSetting(String name) {
    String key = toKey(name);
    return key.equals("UTC") ? key : Regions.BY_KEY.getOrDefault(key, key);
  }

  /** Returns the POSIX name of an offset east of Greenwich, such as {@code <+03>-03}. */
  public static String formatPosixName(int offsetSeconds) {
    return "<%s>%s"
        .formatted(
            DateTimePrinter.formatOffset(offsetSeconds),
            offsetSeconds == 0 ? "-00" : DateTimePrinter.formatOffset(-offsetSeconds));
  }

  /** Parses the offset in {@code literal}, which is positive east of Greenwich, or returns null. */
  public static @Nullable ZoneOffset findIsoOffset(String text, String literal) {
    Matcher offset = ISO_OFFSET.matcher(text);
    if (!offset.matches()) {
      return null;
    }
    if (getField(offset, "hours") > MAX_ISO_HOURS
        || getField(offset, "minutes") > 59
        || getField(offset, "seconds") > 59) {
      throw createDisplacementOverflow(literal);
    }
    return ZoneOffset.ofTotalSeconds(getSignedSeconds(offset));
  }

  public static ZoneOffset convertToOffset(Interval interval) {
    if (interval.months() != 0 || interval.days() != 0) {
      throw Errors.createInvalidParameter(
          describeInterval(interval) + " must not include months or days");
    }
    long seconds = interval.microseconds() / MICROSECONDS_PER_SECOND;
    if (Math.abs(seconds) > ZoneOffset.MAX.getTotalSeconds()) {
      throw Errors.createUnsupported(describeInterval(interval));
    }
    return ZoneOffset.ofTotalSeconds((int) seconds);
  }

  private static String describeInterval(Interval interval) {
    return "interval time zone \"" + IntervalText.format(interval) + "\"";
  }

  public static TrivetException createDisplacementOverflow(String text) {
    return new TrivetException(
        SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
        "time zone displacement out of range: \"" + text + "\"");
  }

  /** Returns the argument that {@link #parse} turns back into {@code zone}. */
  public static Constant toConstant(ZoneId zone) {
    String name = zone.getId();
    Matcher prefixed = PREFIXED_OFFSET_ID.matcher(name);
    if (zone instanceof ZoneOffset offset) {
      name = offset.equals(ZoneOffset.UTC) ? name : formatPosixName(offset.getTotalSeconds());
    } else if (prefixed.matches()) {
      name = prefixed.group(1) + DateTimePrinter.formatOffset(-getOffsetSeconds(0, zone));
    } else if (ZoneAbbreviations.isAbbreviation(toKey(name))) {
      name = ":" + name;
    }
    return Constant.ofString(TEXT, name);
  }

  /**
   * A ZoneId can carry the abbreviations UTC and GMT, and a plain offset is its own abbreviation.
   * The prefix UT stands for any other, which {@link ZoneAbbreviations} refuses to print.
   */
  private static ZoneId createFixedZone(String abbreviation, ZoneOffset offset) {
    int seconds = offset.getTotalSeconds();
    if (seconds != 0 && abbreviation.equals("<" + DateTimePrinter.formatOffset(seconds) + ">")) {
      return offset;
    }
    return ZoneId.ofOffset(
        abbreviation.equals("UTC") || abbreviation.equals("GMT") ? abbreviation : "UT", offset);
  }

  private static int getSignedSeconds(Matcher offset) {
    int seconds =
        getField(offset, "hours") * 3600
            + getField(offset, "minutes") * 60
            + getField(offset, "seconds");
    return offset.group("sign").equals("-") ? -seconds : seconds;
  }

  private static int getField(Matcher offset, String group) {
    return Integer.parseInt(Objects.requireNonNullElse(offset.group(group), "0"));
  }

  private static String toKey(String name) {
    return name.strip().toUpperCase(Locale.ROOT);
  }

  static int getOffsetSeconds(long instant, ZoneId zone) {
    long seconds = Math.floorDiv(instant, MICROSECONDS_PER_SECOND);
    return LegacyZones.getRules(zone).getOffset(Instant.ofEpochSecond(seconds)).getTotalSeconds();
  }

  public static long convertToLocal(long instant, ZoneId zone) {
    return instant + getOffsetSeconds(instant, zone) * MICROSECONDS_PER_SECOND;
  }

  /** Like PostgreSQL, takes the earlier offset in a gap and the later one in an overlap. */
  public static long convertToInstant(long local, ZoneId zone) {
    LocalDateTime dateTime = DateTimes.toDateTime(local);
    ZoneOffsetTransition transition = LegacyZones.getRules(zone).getTransition(dateTime);
    ZoneOffset offset =
        transition != null && transition.isOverlap()
            ? transition.getOffsetAfter()
            : LegacyZones.getRules(zone).getOffset(dateTime);
    return local - offset.getTotalSeconds() * MICROSECONDS_PER_SECOND;
  }
}
