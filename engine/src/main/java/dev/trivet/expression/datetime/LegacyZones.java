package dev.trivet.expression.datetime;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Zones such as CET and EST5EDT, which have a fixed standard offset and a daylight saving rule. The
 * JDK links them to cities, whose histories differ from theirs in Debian's PostgreSQL.
 */
final class LegacyZones {
  private static final List<ZoneOffsetTransition> UNITED_STATES =
      findTransitions(
          "America/New_York",
          year -> year >= 1967 || Set.of(1918, 1919, 1942, 1945).contains(year));
  private static final List<ZoneOffsetTransition> EUROPEAN_UNION =
      findTransitions("Europe/Brussels", year -> year >= 1977);
  private static final List<ZoneOffsetTransition> CENTRAL_EUROPE =
      Stream.of(
              findTransitions("Europe/Berlin", year -> year >= 1916 && year <= 1944),
              findTransitions("Europe/Brussels", year -> year == 1945),
              EUROPEAN_UNION)
          .flatMap(List::stream)
          .toList();
  private static final Map<String, ZoneRules> RULES =
      Map.of(
          "EST5EDT", createRules(-5, UNITED_STATES, "America/New_York"),
          "CST6CDT", createRules(-6, UNITED_STATES, "America/Chicago"),
          "MST7MDT", createRules(-7, UNITED_STATES, "America/Denver"),
          "PST8PDT", createRules(-8, UNITED_STATES, "America/Los_Angeles"),
          "WET", createRules(0, EUROPEAN_UNION, "Europe/Lisbon"),
          "CET", createRules(1, CENTRAL_EUROPE, "Europe/Brussels"),
          "MET", createRules(1, CENTRAL_EUROPE, "Europe/Brussels"),
          "EET", createRules(2, EUROPEAN_UNION, "Europe/Athens"));

  private LegacyZones() {}

  /** Returns the rules of any {@code zone}, legacy or not. */
  static ZoneRules getRules(ZoneId zone) {
    ZoneRules rules = RULES.get(zone.getId());
    return rules == null ? zone.getRules() : rules;
  }

  private static List<ZoneOffsetTransition> findTransitions(String region, IntPredicate years) {
    return ZoneId.of(region).getRules().getTransitions().stream()
        .filter(transition -> years.test(transition.getDateTimeBefore().getYear()))
        .toList();
  }

  /** Changes the clocks at the instants of {@code history}, and later as {@code region} does. */
  private static ZoneRules createRules(
      int standardHours, List<ZoneOffsetTransition> history, String region) {
    ZoneOffset standard = ZoneOffset.ofHours(standardHours);
    ZoneOffset summer = ZoneOffset.ofHours(standardHours + 1);
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    for (ZoneOffsetTransition transition : history) {
      ZoneOffset before = transition.isGap() ? standard : summer;
      LocalDateTime local = LocalDateTime.ofInstant(transition.getInstant(), before);
      transitions.add(
          ZoneOffsetTransition.of(local, before, transition.isGap() ? summer : standard));
    }
    return ZoneRules.of(
        standard,
        standard,
        List.of(),
        transitions,
        ZoneId.of(region).getRules().getTransitionRules());
  }
}
