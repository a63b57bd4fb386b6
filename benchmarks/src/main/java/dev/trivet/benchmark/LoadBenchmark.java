package dev.trivet.benchmark;

import dev.trivet.benchmark.TrafficClient.Outcome;
import dev.trivet.benchmark.TrafficPattern.Arrival;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.benchmark.chart.Chart;
import dev.trivet.benchmark.chart.UtilizationSampler;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Measures the waits of concurrent queries while new sales are loaded. */
public final class LoadBenchmark {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

  /** The customer's limit on the 95th percentile, which defines the highest rate. */
  private static final double MAX_PROJECTED_WAIT_SECONDS = 180;

  /** The pool of the BI server that sends the tiles. */
  public static final int TILE_CONNECTION_COUNT = 32;

  private static final String RESULT_CACHE = "trivet.result_cache";

  /**
   * The runs and their settings.
   *
   * @param patterns one run each, in sequence
   * @param adHocQueries half of the traffic unless empty; the warmup passes omit them
   * @param dashboards the tiles that arrive beside each run, or null
   * @param warmupCount untimed passes over the queries before the first run
   * @param chartFile where to plot the workers' utilization, or null
   */
  public record Options(
      List<TrafficPattern> patterns,
      List<Query> adHocQueries,
      @Nullable DashboardTraffic dashboards,
      int connectionCount,
      double timeFactor,
      int warmupCount,
      Map<String, String> settings,
      @Nullable Path chartFile) {}

  private final NewSales newSales;
  private final List<Query> queries;
  private final Options options;
  private final PrintWriter output;
  private final List<TrafficReport> reports = new ArrayList<>();
  private final List<Outcome> tileOutcomes = new ArrayList<>();

  public LoadBenchmark(
      NewSales newSales, List<Query> queries, Options options, PrintWriter output) {
    this.newSales = newSales;
    this.queries = queries;
    this.options = options;
    this.output = output;
  }

  /** Sends the traffic, and prints a preliminary line after each run. */
  public void run(String url) throws IOException, SQLException {
    QueryMix mix = new QueryMix(queries, options.adHocQueries);
    DashboardTraffic dashboards = options.dashboards;
    Map<String, String> adHocSettings = new LinkedHashMap<>(options.settings);
    Map<String, String> tileSettings = new LinkedHashMap<>(options.settings);
    List<Query> warmupQueries = new ArrayList<>(queries);
    if (dashboards != null) {
      adHocSettings.put(RESULT_CACHE, "off");
      tileSettings.putIfAbsent(RESULT_CACHE, "on");
      warmupQueries.addAll(dashboards.drawWarmupQueries(newSales.dataset()));
    }
    try (TrafficClient client =
            new TrafficClient(url, newSales, options.connectionCount, adHocSettings);
        ConnectionPool tileConnections =
            new ConnectionPool(url, dashboards == null ? 0 : TILE_CONNECTION_COUNT, tileSettings)) {
      for (int pass = 0; pass < options.warmupCount; pass++) {
        warmupQueries.forEach(query -> client.runQuery(query, System.nanoTime()));
      }
      for (TrafficPattern pattern : options.patterns) {
        List<Arrival> arrivals = pattern.drawArrivals(mix);
        List<Arrival> tileArrivals =
            dashboards == null
                ? List.of()
                : dashboards.drawArrivals(newSales.dataset(), arrivals.getLast().hours());
        try (UtilizationSampler sampler = new UtilizationSampler(url, SAMPLE_INTERVAL)) {
          TrafficClient.Results results =
              client.sendArrivals(arrivals, tileArrivals, tileConnections, options.timeFactor);
          tileOutcomes.addAll(results.tileOutcomes());
          reports.add(
              new TrafficReport(pattern, results, sampler.finishTrace(), options.timeFactor));
        }
        output.println("before verification: " + reports.getLast().formatSummary());
      }
    }
    if (!tileOutcomes.isEmpty()) {
      output.println(
          "before verification: "
              + new TileReport(tileOutcomes, options.timeFactor).formatSummary());
    }
    if (options.chartFile != null) {
      Chart.writeSvg(
          options.chartFile, reports.stream().flatMap(TrafficReport::createCharts).toList());
    }
  }

  /** Verifies every answer and prints the waits. Returns whether no query failed but by refusal. */
  public boolean printReport() throws IOException, SQLException {
    TileReport tiles = new TileReport(tileOutcomes, options.timeFactor);
    boolean isCorrect = true;
    SnapshotReference reference = new SnapshotReference(newSales);
    for (TrafficReport report : reports) {
      isCorrect &= verifyAnswers(report.getOutcomes(), report::markFailed, reference);
      report.printDetails(output);
    }
    isCorrect &= verifyAnswers(tileOutcomes, tiles::markFailed, reference);
    if (!tileOutcomes.isEmpty()) {
      tiles.printDetails(output);
      output.println(tiles.formatSummary());
    }
    reports.forEach(report -> output.println(report.formatSummary()));
    if (reports.size() > 1) {
      printHighestRate();
    }
    return isCorrect;
  }

  private boolean verifyAnswers(
      List<Outcome> outcomes, IntConsumer markFailed, SnapshotReference reference)
      throws IOException, SQLException {
    boolean isCorrect = true;
    for (int index = 0; index < outcomes.size(); index++) {
      Outcome outcome = outcomes.get(index);
      Optional<String> failure = reference.findFailure(outcome);
      if (failure.isPresent() && !outcome.isRefused()) {
        output.printf("%s failed: %s%n", outcome.query().name(), failure.get());
        markFailed.accept(index);
        isCorrect = false;
      }
    }
    return isCorrect;
  }

  private void printHighestRate() {
    reports.stream()
        .filter(report -> report.computeProjectedPercentile() < MAX_PROJECTED_WAIT_SECONDS)
        .map(TrafficReport::getPattern)
        .filter(TrafficPattern.Poisson.class::isInstance)
        .mapToDouble(pattern -> ((TrafficPattern.Poisson) pattern).queriesPerHour())
        .max()
        .ifPresent(
            rate ->
                output.printf(
                    "highest rate with a 95th percentile under %.0f s projected: %.0f an hour%n",
                    MAX_PROJECTED_WAIT_SECONDS, rate));
  }
}
