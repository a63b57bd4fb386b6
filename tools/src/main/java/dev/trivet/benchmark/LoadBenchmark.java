package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Measures the waits of Poisson query arrivals while new sales are loaded. */
public final class LoadBenchmark {
  private static final int CONNECTION_COUNT = 100;
  private static final double LOAD_INTERVAL_HOURS = 0.25;

  /**
   * The traffic.
   *
   * @param queriesPerHour the projected rate; the measured one is {@code timeFactor} times as high
   * @param warmupCount untimed passes over the queries
   */
  public record Options(
      double queriesPerHour,
      int arrivalCount,
      long seed,
      double timeFactor,
      int warmupCount,
      Map<String, String> settings) {}

  private record Arrival(double hours, Query query) {}

  /** A query read a snapshot with from {@code minLoadCount} to {@code maxLoadCount} new loads. */
  private record Outcome(
      Query query,
      double waitSeconds,
      @Nullable Answer answer,
      String error,
      int minLoadCount,
      int maxLoadCount) {}

  private final Options options;
  private final List<Query> queries;
  private final NewSales newSales;
  private final List<Arrival> arrivals = new ArrayList<>();
  private final BlockingQueue<Connection> connections = new ArrayBlockingQueue<>(CONNECTION_COUNT);
  private final AtomicInteger startedLoadCount = new AtomicInteger();
  private final AtomicInteger acknowledgedLoadCount = new AtomicInteger();
  private final List<Outcome> outcomes = new ArrayList<>();

  /** Draws the arrivals and generates the loads. */
  public LoadBenchmark(
      SiltmarkWorkload workload, Dataset dataset, List<Query> queries, Options options)
      throws IOException, SQLException {
    this.options = options;
    this.queries = queries;
    newSales = new NewSales(workload, dataset);
    QueryMix mix = new QueryMix(queries);
    Random random = new Random(options.seed());
    double hours = 0;
    for (int i = 0; i < options.arrivalCount(); i++) {
      hours += random.nextExponential() / options.queriesPerHour();
      arrivals.add(new Arrival(hours, mix.draw(random)));
    }
    for (int i = 0; getLoadHours(i) <= hours; i++) {
      newSales.generate(i);
    }
  }

  /** Sends the traffic. Afterwards the cluster holds more than its dataset, and says so. */
  public void run(String url) throws SQLException {
    try {
      for (int i = 0; i < CONNECTION_COUNT; i++) {
        Connection connection = SqlUrl.parse(url).connect();
        connections.add(connection);
        Jdbc.applySettings(connection, options.settings());
      }
      for (int pass = 0; pass < options.warmupCount(); pass++) {
        queries.forEach(query -> runQuery(query, System.nanoTime()));
      }
      DatasetLoader.markModified(connections.element());
      sendArrivals(url);
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  /** Verifies every answer, prints the waits, and returns whether all answers were right. */
  public boolean printReport(PrintWriter output) throws IOException, SQLException {
    List<Double> waits = new ArrayList<>();
    for (Outcome outcome : outcomes) {
      String failure = findFailure(outcome);
      waits.add(failure == null ? outcome.waitSeconds() : Double.POSITIVE_INFINITY);
      if (failure != null) {
        output.printf("%s failed: %s%n", outcome.query().name(), failure);
      }
    }
    output.printf("%-6s %5s %9s %9s %9s%n", "query", "count", "median_s", "p95_s", "worst_s");
    for (Query query : queries) {
      List<Double> own = new ArrayList<>();
      for (int i = 0; i < waits.size(); i++) {
        if (outcomes.get(i).query().name().equals(query.name())) {
          own.add(waits.get(i));
        }
      }
      printWaits(output, query.name(), own);
    }
    printWaits(output, "all", waits);
    double percentile = Statistics.computePercentile(waits, 0.95);
    output.printf(
        "95th percentile at %.0f queries an hour with %d loads: %.2f s measured, %.0f s projected%n",
        options.queriesPerHour(),
        acknowledgedLoadCount.get(),
        percentile,
        percentile * options.timeFactor());
    return waits.stream().allMatch(Double::isFinite);
  }

  private void sendArrivals(String url) {
    OpenLoopDriver driver = new OpenLoopDriver();
    List<CompletableFuture<Outcome>> results = new ArrayList<>();
    CompletableFuture<Integer> lastLoad = CompletableFuture.completedFuture(0);
    int nextLoad = 0;
    for (Arrival arrival : arrivals) {
      for (; getLoadHours(nextLoad) <= arrival.hours(); nextLoad++) {
        CompletableFuture<Integer> previous = lastLoad;
        lastLoad = driver.startAt(toSeconds(getLoadHours(nextLoad)), _ -> runLoad(url, previous));
      }
      results.add(
          driver.startAt(
              toSeconds(arrival.hours()), dueNanos -> runQuery(arrival.query(), dueNanos)));
    }
    outcomes.addAll(Futures.awaitAll(results));
    Futures.await(lastLoad);
  }

  /** Loads commit in order, so a count identifies a snapshot. */
  private int runLoad(String url, CompletableFuture<Integer> previous) {
    int loadIndex = Futures.await(previous);
    startedLoadCount.incrementAndGet();
    newSales.load(url, loadIndex);
    return acknowledgedLoadCount.incrementAndGet();
  }

  private Outcome runQuery(Query query, long dueNanos) {
    Connection connection = takeConnection();
    int minLoadCount = acknowledgedLoadCount.get();
    try {
      Answer answer = Answer.fetch(connection, query.sql());
      double waitSeconds = (System.nanoTime() - dueNanos) / 1e9;
      return new Outcome(query, waitSeconds, answer, "", minLoadCount, startedLoadCount.get());
    } catch (SQLException error) {
      return new Outcome(query, 0, null, error.getSQLState() + " " + error.getMessage(), 0, 0);
    } finally {
      connections.add(connection);
    }
  }

  private Connection takeConnection() {
    try {
      return connections.take();
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  private @Nullable String findFailure(Outcome outcome) throws IOException, SQLException {
    String failure = outcome.error();
    Answer answer = outcome.answer();
    for (int count = outcome.minLoadCount();
        answer != null && failure != null && count <= outcome.maxLoadCount();
        count++) {
      Answer expected = newSales.getReferenceAnswer(outcome.query(), count);
      failure =
          new AnswerVerifier(outcome.query().sql(), expected).findDifference(answer).orElse(null);
    }
    return failure;
  }

  private double toSeconds(double projectedHours) {
    return projectedHours * 3600 / options.timeFactor();
  }

  private static double getLoadHours(int loadIndex) {
    return (loadIndex + 1) * LOAD_INTERVAL_HOURS;
  }

  private static void printWaits(PrintWriter output, String name, List<Double> waits) {
    if (!waits.isEmpty()) {
      output.printf(
          "%-6s %5d %9.2f %9.2f %9.2f%n",
          name,
          waits.size(),
          Statistics.computeMedian(waits),
          Statistics.computePercentile(waits, 0.95),
          Statistics.computePercentile(waits, 1));
    }
  }
}
