package dev.trivet.session.setting;

import dev.trivet.expression.datetime.TimeZones;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the values of settings. An IllegalArgumentException says what was expected. */
public final class SettingValues {
  private static final Pattern QUANTITY =
      Pattern.compile("(\\d{1,19}(?:\\.\\d{1,9})?) *([a-zA-Z]*)");
  private static final Pattern HOUR_OFFSET =
      Pattern.compile(" *[-+]?(\\d+(\\.\\d*)?|\\.\\d+)([eE][-+]?\\d+)? *");
  private static final int MAX_OFFSET_HOURS = 18;

  /** From the largest unit to the smallest. */
  private static final List<Map.Entry<String, Long>> MILLISECOND_UNITS =
      List.of(
          Map.entry("d", 86_400_000L),
          Map.entry("h", 3_600_000L),
          Map.entry("min", 60_000L),
          Map.entry("s", 1000L),
          Map.entry("ms", 1L));

  private static final List<Map.Entry<String, Long>> BYTE_UNITS =
      List.of(
          Map.entry("GB", 1L << 30),
          Map.entry("MB", 1L << 20),
          Map.entry("kB", 1L << 10),
          Map.entry("B", 1L));

  private SettingValues() {}

  static String normalizeBoolean(String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "on", "true", "yes", "t", "1" -> "on";
      case "off", "false", "no", "f", "0" -> "off";
      default -> throw new IllegalArgumentException("on or off");
    };
  }

  static UnaryOperator<String> requireChoice(String... choices) {
    return value ->
        List.of(choices).stream()
            .filter(value::equalsIgnoreCase)
            .findAny()
            .orElseThrow(() -> new IllegalArgumentException(String.join(" or ", choices)));
  }

  /** Accepts any spelling that matches {@code regex} as the only supported value. */
  static UnaryOperator<String> requireSpelling(String regex, String canonical) {
    return value -> {
      if (!value.matches("(?i)" + regex)) {
        throw new IllegalArgumentException(canonical + ", the only supported value");
      }
      return canonical;
    };
  }

  static UnaryOperator<String> requireInteger(int minimum, int maximum) {
    return value -> {
      long number = value.matches("-?\\d{1,10}") ? Long.parseLong(value) : Long.MAX_VALUE;
      if (number < minimum || number > maximum) {
        throw new IllegalArgumentException("an integer from " + minimum + " to " + maximum);
      }
      return Long.toString(number);
    };
  }

  static Duration parseDuration(String value) {
    return Duration.ofMillis(parseMilliseconds(value, Integer.MAX_VALUE));
  }

  static long parseMilliseconds(String value, long maximum) {
    return parseQuantity(value, MILLISECOND_UNITS, maximum);
  }

  static String normalizeDuration(String text) {
    return formatMilliseconds(parseDuration(text).toMillis());
  }

  /** Prints a duration in the largest unit that divides it, as PostgreSQL does. */
  static String formatMilliseconds(long millis) {
    return MILLISECOND_UNITS.stream()
        .filter(unit -> millis > 0 && millis % unit.getValue() == 0)
        .map(unit -> millis / unit.getValue() + unit.getKey())
        .findFirst()
        .orElse("0");
  }

  static String normalizeBytes(String value) {
    return Long.toString(parseQuantity(value, BYTE_UNITS, 1L << 50));
  }

  /** A bare number counts hours east of Greenwich, unlike the POSIX offsets of zone names. */
  static String normalizeZone(String value) {
    if (HOUR_OFFSET.matcher(value).matches()) {
      double hours = Double.parseDouble(value);
      if (Math.abs(hours) > MAX_OFFSET_HOURS) {
        throw new IllegalArgumentException("an offset of at most " + MAX_OFFSET_HOURS + " hours");
      }
      return TimeZones.formatPosixName((int) (hours * 3600));
    }
    parseZone(value);
    return TimeZones.normalizeSetting(value);
  }

  public static ZoneId parseZone(String normalizedValue) {
    return TimeZones.parseSetting(normalizedValue);
  }

  private static long parseQuantity(
      String value, List<Map.Entry<String, Long>> units, long maximum) {
    Matcher matcher = QUANTITY.matcher(value.strip());
    for (Map.Entry<String, Long> unit :
        matcher.matches() ? units.reversed() : units.subList(0, 0)) {
      BigDecimal quantity =
          new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit.getValue()));
      if ((matcher.group(2).isEmpty() || matcher.group(2).equals(unit.getKey()))
          && quantity.compareTo(BigDecimal.valueOf(maximum)) <= 0) {
        return quantity.setScale(0, RoundingMode.CEILING).longValue();
      }
    }
    throw new IllegalArgumentException(
        "0 to %d %s, with an optional unit of %s"
            .formatted(
                maximum, units.getLast().getKey(), units.stream().map(Map.Entry::getKey).toList()));
  }
}
