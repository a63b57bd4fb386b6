package dev.trivet.benchmark;

import dev.trivet.benchmark.TrafficClient.Outcome;
import dev.trivet.benchmark.Workload.Query;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The waits of one run's dashboard tiles. A failed or refused tile waits forever. */
final class TileReport {
  private final List<Outcome> outcomes;
  private final List<Double> waits;
  private final double timeFactor;

  TileReport(List<Outcome> outcomes, double timeFactor) {
    this.outcomes = outcomes;
    this.timeFactor = timeFactor;
    waits = new ArrayList<>(outcomes.stream().map(Outcome::getCountedWaitSeconds).toList());
  }

  void markFailed(int outcomeIndex) {
    waits.set(outcomeIndex, Double.POSITIVE_INFINITY);
  }

  String formatSummary() {
    double medianSeconds = Statistics.computeMedian(waits);
    double percentileSeconds = Statistics.computePercentile(waits, 0.95);
    return "%d tiles: median %.3f s (%.2f s projected), 95th percentile %.3f s (%.2f s projected)"
        .formatted(
            waits.size(),
            medianSeconds,
            medianSeconds * timeFactor,
            percentileSeconds,
            percentileSeconds * timeFactor);
  }

  void printDetails(PrintWriter output) {
    SortedMap<String, List<Double>> waitsByTile = new TreeMap<>();
    SortedMap<String, List<Double>> waitsByKind = new TreeMap<>();
    Map<Query, Integer> lastLoadCounts = new HashMap<>();
    for (int index = 0; index < outcomes.size(); index++) {
      Outcome outcome = outcomes.get(index);
      Integer lastLoadCount = lastLoadCounts.put(outcome.query(), outcome.minLoadCount());
      String kind = "new text";
      if (lastLoadCount != null) {
        kind = lastLoadCount == outcome.maxLoadCount() ? "repeat" : "repeat after a load";
      }
      waitsByTile
          .computeIfAbsent(outcome.query().name(), _ -> new ArrayList<>())
          .add(waits.get(index));
      waitsByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(waits.get(index));
    }
    output.printf("%-28s %5s %9s %9s %9s%n", "tile", "count", "median_s", "p95_s", "worst_s");
    waitsByTile.forEach((name, values) -> printRow(output, name, values));
    waitsByKind.forEach((name, values) -> printRow(output, name, values));
    printRow(output, "all tiles", waits);
    output.println();
  }

  private static void printRow(PrintWriter output, String name, List<Double> seconds) {
    output.printf(
        "%-28s %5d %9.3f %9.3f %9.3f%n",
        name,
        seconds.size(),
        Statistics.computeMedian(seconds),
        Statistics.computePercentile(seconds, 0.95),
        Statistics.computePercentile(seconds, 1));
  }
}
