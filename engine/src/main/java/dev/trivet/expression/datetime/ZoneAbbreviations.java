package dev.trivet.expression.datetime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.expression.value.Errors;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Time zone abbreviations, in upper case. */
public final class ZoneAbbreviations {
  private static final Map<String, String> OFFSETS = readTable("zone-input-abbreviations.txt");
  private static final Map<String, String> BY_REGION = readTable("zone-output-abbreviations.txt");

  private ZoneAbbreviations() {}

  static boolean isAbbreviation(String name) {
    return OFFSETS.containsKey(name);
  }

  static @Nullable ZoneOffset findOffset(String name) {
    String seconds = OFFSETS.get(name);
    if ("variable".equals(seconds)) {
      throw Errors.createUnsupported("the date-dependent time zone abbreviation \"" + name + "\"");
    }
    return seconds == null ? null : ZoneOffset.ofTotalSeconds(Integer.parseInt(seconds));
  }

  /** Returns the value of the template field TZ. */
  public static String getAbbreviation(ZoneId zone, long instant) {
    int offsetSeconds = TimeZones.getOffsetSeconds(instant, zone);
    if (zone instanceof ZoneOffset) {
      return offsetSeconds == 0 ? "UTC" : DateTimePrinter.formatOffset(offsetSeconds);
    }
    if (zone.getId().startsWith("UTC") || zone.getId().startsWith("GMT")) {
      return zone.getId().substring(0, 3);
    }
    int year = DateTimes.getDate(instant).getYear();
    for (String entry : BY_REGION.getOrDefault(zone.getId(), "").split(",", -1)) {
      String[] fields = entry.split(":", -1);
      if (!entry.isEmpty()
          && Integer.parseInt(fields[1]) == offsetSeconds
          && Integer.parseInt(fields[2]) <= year) {
        return fields[0];
      }
    }
    throw Errors.createUnsupported(
        "the template field \"TZ\" for the year " + year + " in this time zone");
  }

  /** Maps each word of a line to the line's first word. */
  private static Map<String, String> readTable(String resource) {
    Map<String, String> table = new HashMap<>();
    try (InputStream input =
        Objects.requireNonNull(ZoneAbbreviations.class.getResourceAsStream(resource))) {
      new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> List.of(line.split(" ", -1)))
          .forEach(
              words -> words.stream().skip(1).forEach(key -> table.put(key, words.getFirst())));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return table;
  }
}
