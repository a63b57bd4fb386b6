package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Times the same queries on the same rows three times: freshly loaded, after thousands of small
 * loads under continuous queries, and reloaded in bulk. The last has processes as warm as the
 * second's, so compiled code cannot hide the cost of the small loads.
 */
public final class AgeBenchmark {
  private static final int INTERVAL_COUNT = 10;
  private static final int LOADER_COUNT = 16;

  private final QueryBenchmark base;
  private final SmallLoads smallLoads;
  private final Duration duration;
  private final PrintWriter output;
  private final Map<String, List<QueryTimer>> timersByPhase = new LinkedHashMap<>();
  private final List<Double> loadSeconds = Collections.synchronizedList(new ArrayList<>());
  private int queryCount;
  private int failedQueryCount;

  /** Generates the files of {@code loadCount} loads, which arrive evenly over {@code duration}. */
  public AgeBenchmark(QueryBenchmark base, int loadCount, Duration duration, PrintWriter output)
      throws IOException, SQLException {
    this.base = base;
    this.duration = duration;
    this.output = output;
    smallLoads = new SmallLoads(base.dataset(), loadCount);
    smallLoads.generateFiles();
  }

  /** Prints the report, and returns whether no query failed and every timed answer was right. */
  public boolean run(String url) throws IOException, SQLException {
    try (Connection connection = SqlUrl.parse(url).connect()) {
      Jdbc.applySettings(connection, base.options().settings());
      FootprintReport footprints = new FootprintReport(connection, output);
      timeQueries("fresh", connection, base.options().warmupCount());
      footprints.printHeader();
      footprints.printFootprints("fresh");

      smallLoads.reloadTables(url, true);
      long startNanos = System.nanoTime();
      for (int interval = 0; interval < INTERVAL_COUNT; interval++) {
        int endIndex = smallLoads.loadCount() * (interval + 1) / INTERVAL_COUNT;
        runInterval(url, connection, loadSeconds.size(), endIndex);
        footprints.printFootprints(endIndex + " loads");
      }
      printTraffic((System.nanoTime() - startNanos) / 60e9);
      timeQueries("aged", connection, 0);
      footprints.printFootprints("aged");

      smallLoads.reloadTables(url, false);
      timeQueries("reloaded", connection, 0);
      footprints.printFootprints("reloaded");
    }
    return printComparison();
  }

  /** Runs queries back to back until the interval's loads have committed. */
  private void runInterval(String url, Connection connection, int firstIndex, int endIndex)
      throws SQLException {
    CompletableFuture<Boolean> loads =
        Futures.supplyAsync(() -> runLoads(url, firstIndex, endIndex));
    while (!loads.isDone()) {
      Query query = base.queries().get(queryCount++ % base.queries().size());
      try {
        Answer.fetch(connection, query.sql());
      } catch (SQLException error) {
        if (connection.isClosed()) {
          throw error;
        }
        failedQueryCount++;
        output.printf("%s FAILED: %s%n", query.name(), error.getMessage());
      }
    }
    Futures.await(loads);
  }

  private boolean runLoads(String url, int firstIndex, int endIndex) {
    long gapNanos = duration.toNanos() / smallLoads.loadCount();
    try (ExecutorService loaders = Executors.newFixedThreadPool(LOADER_COUNT)) {
      List<CompletableFuture<Void>> loads = new ArrayList<>();
      for (int index = firstIndex; index < endIndex; index++) {
        int loadIndex = index;
        long delayNanos = (index + 1 - firstIndex) * gapNanos;
        loads.add(
            CompletableFuture.runAsync(
                () -> timeLoad(url, loadIndex),
                CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, loaders)));
      }
      Futures.awaitAll(loads);
      return true;
    }
  }

  private void timeLoad(String url, int loadIndex) {
    long startNanos = System.nanoTime();
    smallLoads.runLoad(url, loadIndex);
    loadSeconds.add((System.nanoTime() - startNanos) / 1e9);
  }

  private void timeQueries(String phase, Connection connection, int warmupCount)
      throws IOException, SQLException {
    List<QueryTimer> timers = new ArrayList<>();
    for (Query query : base.queries()) {
      Answer expected = base.dataset().getReferenceAnswer(query);
      timers.add(
          new QueryTimer(
              query, new AnswerVerifier(query.sql(), expected), connection, () -> Duration.ZERO));
    }
    for (int pass = -warmupCount; pass < base.options().runCount(); pass++) {
      boolean isWarmup = pass < 0;
      timers.forEach(timer -> timer.run(isWarmup));
    }
    timersByPhase.put(phase, timers);
    output.printf("%s: geometric mean %.3f s%n", phase, getMeanSeconds(phase));
  }

  private void printTraffic(double minutes) {
    int tenth = Math.max(1, loadSeconds.size() / INTERVAL_COUNT);
    output.printf(
        "%d loads and %d queries in %.1f minutes; median load %.2f s in the first tenth, %.2f s in"
            + " the last; 95th percentile %.2f s%n",
        loadSeconds.size(),
        queryCount,
        minutes,
        Statistics.computeMedian(loadSeconds.subList(0, tenth)),
        Statistics.computeMedian(loadSeconds.reversed().subList(0, tenth)),
        Statistics.computePercentile(loadSeconds, 0.95));
  }

  private boolean printComparison() {
    output.println("query    fresh_s  worst_s   aged_s  worst_s reloaded_s  worst_s");
    List<String> failures = new ArrayList<>();
    for (int index = 0; index < base.queries().size(); index++) {
      String name = base.queries().get(index).name();
      output.printf("%-7s", name);
      for (Map.Entry<String, List<QueryTimer>> phase : timersByPhase.entrySet()) {
        QueryTimer timer = phase.getValue().get(index);
        output.printf(" %8.3f %8.3f", timer.getMedianSeconds(), timer.getWorstSeconds());
        if (timer.getFailure() != null) {
          failures.add("%s %s FAILED: %s".formatted(phase.getKey(), name, timer.getFailure()));
        }
      }
      output.println();
    }
    failures.forEach(output::println);
    output.printf(
        "aged over fresh: %.3f; aged over reloaded: %.3f%n",
        getMeanSeconds("aged") / getMeanSeconds("fresh"),
        getMeanSeconds("aged") / getMeanSeconds("reloaded"));
    return failures.isEmpty() && failedQueryCount == 0;
  }

  private double getMeanSeconds(String phase) {
    return Statistics.computeGeometricMean(
        Objects.requireNonNull(timersByPhase.get(phase)).stream()
            .map(QueryTimer::getMedianSeconds)
            .toList());
  }
}
