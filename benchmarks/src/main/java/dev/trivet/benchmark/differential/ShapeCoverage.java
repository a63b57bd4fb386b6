package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.Jdbc;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Counts how often an optimization was forced, and how often the query then used it. */
final class ShapeCoverage {
  private static final String FORCED = "trivet.forced_optimizations";
  private static final String DISABLED = "trivet.disabled_optimizations";

  /** What {@code EXPLAIN ANALYZE} shows of an optimization. The others only change the stages. */
  private static final Map<String, Pattern> MARKERS =
      Map.ofEntries(
          createMarker("array_tables", "array_tables"),
          createMarker("checkpoints", "Checkpoints: "),
          createMarker("compact_tables", "compact_tables"),
          createMarker("join_indexes", "(range|hash|filter) index \\("),
          createMarker("lookup_chains", "lookup_chains"),
          createMarker("payload_dictionaries", "payload_dictionaries"),
          createMarker("radix_partitions", "radix_partitions"),
          createMarker("remote_lookups", "Remote lookup by"),
          createMarker("replanning", "Planned again"),
          createMarker("replica_reads", "Replica reads: "),
          createMarker("table_copies", "from table copies"),
          createMarker("work_stealing", "work_stealing"));

  private record Counts(int forcedCount, int usedCount) {
    Counts add(Counts other) {
      return new Counts(forcedCount + other.forcedCount, usedCount + other.usedCount);
    }
  }

  private final Map<String, Counts> counts = new TreeMap<>();

  /** Runs {@code query} again with the settings that {@code session} has, and may change those. */
  void countShapes(Connection session, String query) throws SQLException {
    List<String> forced = readList(session, FORCED);
    if (forced.isEmpty()) {
      return;
    }
    List<String> disabled = readList(session, DISABLED);
    String profile = String.join("\n", Jdbc.queryStrings(session, "EXPLAIN ANALYZE " + query));
    List<String> stages =
        MARKERS.keySet().containsAll(forced) ? List.of() : explainStages(session, query);
    for (String name : forced.stream().filter(name -> !disabled.contains(name)).toList()) {
      Pattern marker = MARKERS.get(name);
      if (marker != null) {
        addQuery(name, marker.matcher(profile).find());
      } else {
        List<String> withoutShape = new ArrayList<>(disabled);
        withoutShape.add(name);
        writeList(session, FORCED, forced.stream().filter(other -> !other.equals(name)).toList());
        writeList(session, DISABLED, withoutShape);
        addQuery(name, !explainStages(session, query).equals(stages));
      }
    }
  }

  /** Returns the optimizations that no query used, although some forced them. */
  synchronized List<String> findUnusedShapes() {
    return counts.entrySet().stream()
        .filter(entry -> entry.getValue().usedCount() == 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns {@code testCase} with only {@code shape} forced, and no optimization disabled. */
  static TestCase forceShape(TestCase testCase, String shape) {
    List<String> settings = new ArrayList<>(testCase.settings());
    settings.add("RESET " + DISABLED);
    settings.add("SET " + FORCED + " = " + Jdbc.quoteLiteral(shape));
    return new TestCase(testCase.tables(), settings, testCase.query());
  }

  synchronized void printCounts(PrintStream output) {
    counts.forEach(
        (name, count) ->
            output.printf(
                "%s ran in %d of the %d queries that forced it%n",
                name, count.usedCount(), count.forcedCount()));
  }

  private synchronized void addQuery(String name, boolean isUsed) {
    counts.merge(name, new Counts(1, isUsed ? 1 : 0), Counts::add);
  }

  /** Returns the stages without their estimates. */
  private static List<String> explainStages(Connection session, String query) throws SQLException {
    return Jdbc.queryStrings(session, "EXPLAIN " + query).stream()
        .dropWhile(line -> !line.startsWith("Stages of segment"))
        .map(line -> line.replaceFirst(" {2}\\[.*", ""))
        .toList();
  }

  private static List<String> readList(Connection session, String setting) throws SQLException {
    String value = Jdbc.queryStrings(session, "SHOW " + setting).getFirst();
    return value.isEmpty() ? List.of() : List.of(value.split(", ", -1));
  }

  private static void writeList(Connection session, String setting, List<String> names)
      throws SQLException {
    Jdbc.execute(session, "SET " + setting + " = " + Jdbc.quoteLiteral(String.join(", ", names)));
  }

  private static Map.Entry<String, Pattern> createMarker(String name, String regex) {
    return Map.entry(name, Pattern.compile(regex));
  }
}
