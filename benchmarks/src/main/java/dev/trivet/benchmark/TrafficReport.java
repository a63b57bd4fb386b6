package dev.trivet.benchmark;

import static java.util.stream.Collectors.toCollection;

import dev.trivet.benchmark.TrafficClient.Outcome;
import dev.trivet.benchmark.chart.Chart;
import dev.trivet.benchmark.chart.UtilizationTrace;
import dev.trivet.benchmark.chart.UtilizationTrace.Utilization;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The figures of one run of {@link LoadBenchmark}. A failed or refused query waits forever. */
final class TrafficReport {
  private static final int THROUGHPUT_INTERVAL_COUNT = 4;

  private final TrafficPattern pattern;
  private final List<Outcome> outcomes;
  private final List<Double> loadSeconds;
  private final UtilizationTrace trace;
  private final double timeFactor;
  private final List<Double> waits;

  TrafficReport(
      TrafficPattern pattern,
      TrafficClient.Results results,
      UtilizationTrace trace,
      double timeFactor) {
    this.pattern = pattern;
    this.trace = trace;
    this.timeFactor = timeFactor;
    outcomes = results.outcomes();
    loadSeconds = results.loadSeconds();
    waits =
        outcomes.stream().map(Outcome::getCountedWaitSeconds).collect(toCollection(ArrayList::new));
  }

  TrafficPattern getPattern() {
    return pattern;
  }

  List<Outcome> getOutcomes() {
    return outcomes;
  }

  void markFailed(int outcomeIndex) {
    waits.set(outcomeIndex, Double.POSITIVE_INFINITY);
  }

  double computeProjectedPercentile() {
    return Statistics.computePercentile(waits, 0.95) * timeFactor;
  }

  String formatSummary() {
    return "%s: median %s, longest %s, 95th percentile %s"
        .formatted(
            pattern.getDescription(),
            formatSeconds(Statistics.computeMedian(waits)),
            formatSeconds(Statistics.computePercentile(waits, 1)),
            formatSeconds(Statistics.computePercentile(waits, 0.95)));
  }

  void printDetails(PrintWriter output) {
    output.printf("%n%s%n", pattern.getDescription());
    printWaits(output);
    printRefusals(output);
    printThroughput(output);
    trace.computeMeansByDiskCount().forEach((count, use) -> printUtilization(output, count, use));
    output.printf(
        "most memory reserved on a worker: %.1f MB%n%n", trace.findPeakMemoryBytes() / 1e6);
  }

  Stream<Chart> createCharts() {
    String description = pattern.getDescription();
    return Stream.concat(
        trace.computeMeansByDiskCount().keySet().stream()
            .map(n -> trace.createTimeChart("%s: %d-disk workers".formatted(description, n), n)),
        Stream.of(trace.createWorkerChart(description + ": each worker's mean")));
  }

  private void printWaits(PrintWriter output) {
    SortedMap<String, List<Double>> waitsByQuery = new TreeMap<>();
    for (int i = 0; i < outcomes.size(); i++) {
      String name = outcomes.get(i).query().name();
      waitsByQuery.computeIfAbsent(name, _ -> new ArrayList<>()).add(waits.get(i));
    }
    output.printf("%-8s %5s %9s %9s %9s%n", "query", "count", "median_s", "p95_s", "worst_s");
    waitsByQuery.forEach((name, values) -> printRow(output, name, values));
    printRow(output, "all", waits);
    if (!waits.stream().allMatch(Double::isFinite)) {
      printRow(output, "answered", waits.stream().filter(Double::isFinite).toList());
    }
    printRow(output, "loads", loadSeconds);
  }

  private void printRefusals(PrintWriter output) {
    List<Outcome> refused = outcomes.stream().filter(Outcome::isRefused).toList();
    printRow(output, "refused", refused.stream().map(Outcome::waitSeconds).toList());
    refused.stream()
        .findFirst()
        .ifPresent(outcome -> output.println("refusal: " + outcome.error()));
  }

  /** The driver skips idle time, so these are the rates of a cluster that always has work. */
  private void printThroughput(PrintWriter output) {
    long startNanos = outcomes.getFirst().dueNanos();
    List<Double> finishSeconds =
        outcomes.stream()
            .filter(outcome -> outcome.answer() != null)
            .map(outcome -> (outcome.dueNanos() - startNanos) / 1e9 + outcome.waitSeconds())
            .toList();
    double totalSeconds = finishSeconds.stream().max(Double::compare).orElse(1.0);
    double intervalSeconds = totalSeconds / THROUGHPUT_INTERVAL_COUNT;
    int[] counts = new int[THROUGHPUT_INTERVAL_COUNT];
    finishSeconds.forEach(s -> counts[Math.min(counts.length - 1, (int) (s / intervalSeconds))]++);
    output.printf(
        "answers per projected busy hour, in each quarter of %.0f s: %s%n",
        totalSeconds,
        IntStream.of(counts)
            .mapToObj(count -> Math.round(count * 3600 / (intervalSeconds * timeFactor)))
            .toList());
  }

  private void printUtilization(PrintWriter output, int diskCount, Utilization use) {
    long answerCount = outcomes.stream().filter(outcome -> outcome.answer() != null).count();
    double secondsPerPercent = trace.getDurationSeconds() / 100 / answerCount;
    output.printf(
        "%d-disk workers: disk %.0f%%, network %.0f%%, CPU %.0f%% busy; %.2f, %.2f and %.2f s per answer%n",
        diskCount,
        use.disk(),
        use.network(),
        use.cpu(),
        use.disk() * secondsPerPercent,
        use.network() * secondsPerPercent,
        use.cpu() * secondsPerPercent);
  }

  private String formatSeconds(double seconds) {
    return "%.2f s (%.0f s projected)".formatted(seconds, seconds * timeFactor);
  }

  private static void printRow(PrintWriter output, String name, List<Double> seconds) {
    if (!seconds.isEmpty()) {
      output.printf(
          "%-8s %5d %9.2f %9.2f %9.2f%n",
          name,
          seconds.size(),
          Statistics.computeMedian(seconds),
          Statistics.computePercentile(seconds, 0.95),
          Statistics.computePercentile(seconds, 1));
    }
  }
}
