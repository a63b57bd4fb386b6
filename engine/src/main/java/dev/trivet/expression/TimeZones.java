package dev.trivet.expression;

import static dev.trivet.columnar.DataType.TEXT;
import static dev.trivet.expression.DateTimes.MICROSECONDS_PER_SECOND;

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
import org.jspecify.annotations.Nullable;

/** Time zone names, and conversions between instants and local times in microseconds. */
public final class TimeZones {
  private static final Pattern OFFSET =
      Pattern.compile("(?:utc|gmt)?([+-]?)([0-9]{1,2})(?::?([0-9]{2}))?(?::([0-9]{2}))?");

  /** PostgreSQL reads these as fixed offsets, in hours, even where a region has the same name. */
  private static final Map<String, Integer> ABBREVIATIONS =
      Map.ofEntries(
          Map.entry("z", 0),
          Map.entry("utc", 0),
          Map.entry("gmt", 0),
          Map.entry("bst", 1),
          Map.entry("cet", 1),
          Map.entry("cest", 2),
          Map.entry("eet", 2),
          Map.entry("eest", 3),
          Map.entry("jst", 9),
          Map.entry("est", -5),
          Map.entry("edt", -4),
          Map.entry("cst", -6),
          Map.entry("cdt", -5),
          Map.entry("mst", -7),
          Map.entry("mdt", -6),
          Map.entry("pst", -8),
          Map.entry("pdt", -7));

  private TimeZones() {}

  /** Holds the region names, so that they are loaded only if a query names one. */
  private static final class Regions {
    static final Map<String, String> BY_LOWER_CASE =
        ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toUnmodifiableMap(id -> id.toLowerCase(Locale.ROOT), id -> id));

    private Regions() {}
  }

  /** Parses a zone name. A numeric offset follows POSIX: positive is west of Greenwich. */
  public static ZoneId parse(String name) {
    String key = name.strip().toLowerCase(Locale.ROOT);
    Integer hours = ABBREVIATIONS.get(key);
    if (hours != null) {
      return ZoneOffset.ofHours(hours);
    }
    ZoneOffset offset = findIsoOffset(key);
    if (offset != null) {
      return ZoneOffset.ofTotalSeconds(-offset.getTotalSeconds());
    }
    String region = Regions.BY_LOWER_CASE.get(key);
    if (region == null) {
      throw Errors.createInvalidParameter("time zone \"" + name + "\" not recognized");
    }
    return ZoneId.of(region);
  }

  /** Parses an offset whose positive sign is east of Greenwich, or returns null. */
  static @Nullable ZoneOffset findIsoOffset(String text) {
    Matcher matcher = OFFSET.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    int seconds = 0;
    for (int group = 2; group <= 4; group++) {
      seconds =
          seconds * 60 + Integer.parseInt(Objects.requireNonNullElse(matcher.group(group), "0"));
    }
    if (seconds > ZoneOffset.MAX.getTotalSeconds()) {
      throw Errors.createInvalidParameter("time zone displacement out of range: \"" + text + "\"");
    }
    return ZoneOffset.ofTotalSeconds(matcher.group(1).equals("-") ? -seconds : seconds);
  }

  /** Returns the argument that {@link #parse} turns back into {@code zone}. */
  static Constant toConstant(ZoneId zone) {
    String name =
        zone.normalized() instanceof ZoneOffset offset
            ? ZoneOffset.ofTotalSeconds(-offset.getTotalSeconds()).getId()
            : zone.getId();
    return Constant.ofString(TEXT, name);
  }

  static int getOffsetSeconds(long instant, ZoneId zone) {
    long seconds = Math.floorDiv(instant, MICROSECONDS_PER_SECOND);
    return zone.getRules().getOffset(Instant.ofEpochSecond(seconds)).getTotalSeconds();
  }

  static long convertToLocal(long instant, ZoneId zone) {
    return instant + getOffsetSeconds(instant, zone) * MICROSECONDS_PER_SECOND;
  }

  /** Like PostgreSQL, takes the earlier offset in a gap and the later one in an overlap. */
  static long convertToInstant(long local, ZoneId zone) {
    LocalDateTime dateTime = DateTimes.toDateTime(local);
    ZoneOffsetTransition transition = zone.getRules().getTransition(dateTime);
    ZoneOffset offset =
        transition != null && transition.isOverlap()
            ? transition.getOffsetAfter()
            : zone.getRules().getOffset(dateTime);
    return local - offset.getTotalSeconds() * MICROSECONDS_PER_SECOND;
  }
}
