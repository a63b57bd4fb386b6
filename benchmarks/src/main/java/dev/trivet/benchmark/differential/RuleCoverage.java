package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Counts, for each optimizer rule, the queries that it fired in and that had the reference's
 * answer, and those of them that had it with the rule disabled too.
 */
final class RuleCoverage {
  static final List<Optimization> RULES =
      Arrays.stream(Optimization.values()).filter(Optimization::isRule).toList();

  private static final String EXPLAIN_PREFIX = "Rules: ";

  /** Beyond its first queries, a rule is disabled in at most one of this many that it fires in. */
  private static final int DISABLING_INTERVAL = 10;

  private final Map<Optimization, Integer> firedCounts = new EnumMap<>(Optimization.class);
  private final Map<Optimization, Integer> disabledCounts = new EnumMap<>(Optimization.class);

  /** Returns the rules that fire in {@code query} under the settings of {@code session}. */
  static List<Optimization> findFiredRules(Connection session, String query) throws SQLException {
    return Jdbc.queryStrings(session, "EXPLAIN " + query).stream()
        .filter(line -> line.startsWith(EXPLAIN_PREFIX))
        .flatMap(line -> Arrays.stream(line.substring(EXPLAIN_PREFIX.length()).split(", ", -1)))
        .map(name -> Optimization.valueOf(name.toUpperCase(Locale.ROOT)))
        .toList();
  }

  static String formatName(Optimization rule) {
    return rule.name().toLowerCase(Locale.ROOT);
  }

  /** Counts a query with the right answer, and returns the rule to disable in its repetition. */
  synchronized Optional<Optimization> addQuery(
      List<Optimization> firedRules, @Nullable Optimization preferredRule) {
    firedRules.forEach(rule -> firedCounts.merge(rule, 1, Integer::sum));
    if (preferredRule != null && firedRules.contains(preferredRule)) {
      return Optional.of(preferredRule);
    }
    return firedRules.stream()
        .filter(
            rule ->
                getDisabledCount(rule)
                    <= 2 + firedCounts.getOrDefault(rule, 0) / DISABLING_INTERVAL)
        .min(Comparator.comparingInt(this::getDisabledCount));
  }

  /** Counts a repetition with {@code rule} disabled that had the right answer. */
  synchronized void addRepetition(Optimization rule) {
    disabledCounts.merge(rule, 1, Integer::sum);
  }

  /** Returns the rules that no query was compared with and without. */
  synchronized List<String> findUncomparedRules() {
    return RULES.stream()
        .filter(rule -> getDisabledCount(rule) == 0)
        .map(RuleCoverage::formatName)
        .toList();
  }

  synchronized void printCounts(PrintStream output) {
    for (Optimization rule : RULES) {
      output.printf(
          "rule %s fired in %d right answers, of which %d were compared without it%n",
          formatName(rule), firedCounts.getOrDefault(rule, 0), getDisabledCount(rule));
    }
  }

  private synchronized int getDisabledCount(Optimization rule) {
    return disabledCounts.getOrDefault(rule, 0);
  }
}
