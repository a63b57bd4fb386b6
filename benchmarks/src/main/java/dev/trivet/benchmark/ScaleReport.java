package dev.trivet.benchmark;

import dev.trivet.benchmark.chart.Chart;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The results of all cluster sizes, as a table and a chart of the mean query. */
public final class ScaleReport {
  private final @Nullable Path resultsFile;
  private final SortedMap<Integer, List<ScaleResult>> results = new TreeMap<>();

  /** Starts with the lines of {@code resultsFile}, if it exists, and appends new ones to it. */
  public ScaleReport(@Nullable Path resultsFile) throws IOException {
    this.resultsFile = resultsFile;
    if (resultsFile != null && Files.exists(resultsFile)) {
      Files.readAllLines(resultsFile).stream().map(ScaleResult::parse).forEach(this::addResult);
    }
  }

  public boolean hasResults(int workerCount) {
    return results.containsKey(workerCount);
  }

  public void addResults(List<ScaleResult> newResults) throws IOException {
    newResults.forEach(this::addResult);
    if (resultsFile != null) {
      List<String> lines = newResults.stream().map(ScaleResult::format).toList();
      Files.write(resultsFile, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
  }

  /** Returns whether every answer was right. */
  public boolean printSummary(PrintWriter output) {
    output.println("mean of the queries (geometric for the time, the maximum for connections):");
    output.println(ScaleResult.HEADER);
    List<ScaleResult> means = computeMeans();
    means.forEach(mean -> output.println(mean.format()));
    return means.stream().allMatch(mean -> Double.isFinite(mean.seconds()));
  }

  public void writeChart(Path file) throws IOException {
    Chart.writeSvg(
        file,
        List.of(
            createPanel("Time of a query, geometric mean", "seconds", ScaleResult::seconds),
            createPanel(
                "Messages of a query, mean", "thousands", mean -> mean.messageCount() / 1e3),
            createPanel(
                "Connections between nodes", "thousands", mean -> mean.connectionCount() / 1e3),
            createPanel(
                "Coordinator CPU of a query, mean",
                "seconds",
                ScaleResult::coordinatorCpuSeconds)));
  }

  private void addResult(ScaleResult result) {
    results.computeIfAbsent(result.workerCount(), _ -> new ArrayList<>()).add(result);
  }

  /** Draws proportional growth from the smallest cluster beside the values, for comparison. */
  private Chart createPanel(String title, String unit, ToDoubleFunction<ScaleResult> value) {
    List<ScaleResult> means = computeMeans();
    List<Double> workerCounts = means.stream().map(mean -> (double) mean.workerCount()).toList();
    List<Double> values = means.stream().map(value::applyAsDouble).toList();
    double slope = values.getFirst() / workerCounts.getFirst();
    return new Chart.Lines(
        title,
        "workers",
        unit,
        workerCounts,
        List.of(
            new Chart.Series("measured", values),
            new Chart.Series(
                "linear growth", workerCounts.stream().map(count -> count * slope).toList())));
  }

  private List<ScaleResult> computeMeans() {
    return results.values().stream().map(ScaleReport::computeMean).toList();
  }

  private static ScaleResult computeMean(List<ScaleResult> queries) {
    return new ScaleResult(
        queries.getFirst().workerCount(),
        "mean",
        Statistics.computeGeometricMean(queries.stream().map(ScaleResult::seconds).toList()),
        Math.round(computeMean(queries, ScaleResult::messageCount)),
        queries.stream().mapToLong(ScaleResult::connectionCount).max().orElseThrow(),
        computeMean(queries, ScaleResult::coordinatorCpuSeconds),
        Math.round(computeMean(queries, ScaleResult::coordinatorBytes)),
        computeMean(queries, ScaleResult::workerCpuSeconds));
  }

  private static double computeMean(
      List<ScaleResult> queries, ToDoubleFunction<ScaleResult> value) {
    return queries.stream().mapToDouble(value).average().orElseThrow();
  }
}
