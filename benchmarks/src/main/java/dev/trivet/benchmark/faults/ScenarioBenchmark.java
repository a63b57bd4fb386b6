package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.NewSales;
import dev.trivet.benchmark.QueryMix;
import dev.trivet.benchmark.Statistics;
import dev.trivet.benchmark.TrafficClient;
import dev.trivet.benchmark.TrafficClient.Outcome;
import dev.trivet.benchmark.TrafficPattern;
import dev.trivet.benchmark.TrafficPattern.Arrival;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.Profile;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Sends one stream of queries to a healthy cluster, and again during each {@link Scenario}. */
public final class ScenarioBenchmark {
  /** Times are values of {@link System#nanoTime}. */
  private record Repair(long startNanos, long endNanos, SectionMap.Roofline roofline) {
    boolean overlaps(Outcome outcome) {
      return outcome.dueNanos() < endNanos
          && outcome.waitSeconds() * 1e9 > startNanos - outcome.dueNanos();
    }
  }

  private final NewSales newSales;
  private final List<Query> queries;
  private final RecoveryBenchmark.Options options;
  private final List<Arrival> arrivals;
  private final PrintWriter output;

  public ScenarioBenchmark(
      NewSales newSales,
      List<Query> queries,
      RecoveryBenchmark.Options options,
      int arrivalCount,
      PrintWriter output) {
    this.newSales = newSales;
    this.queries = queries;
    this.options = options;
    this.output = output;
    arrivals =
        new TrafficPattern.Poisson(options.queriesPerHour(), arrivalCount, options.seed())
            .drawArrivals(new QueryMix(queries));
  }

  /** Throws unless a cluster of {@code profile} can run {@code scenario}. */
  public static void checkSupported(Scenario scenario, Profile profile) {
    var throttles = profile.workerGroups().stream().map(Profile.WorkerGroup::throttles);
    String missing =
        switch (scenario) {
          case SLOW_DISK ->
              throttles.allMatch(rates -> rates.diskBytesPerSecond() > 0)
                  ? null
                  : "disk_bytes_per_second";
          case SLOW_LINK ->
              throttles.allMatch(rates -> rates.linkBytesPerSecond() > 0)
                  ? null
                  : "link_bytes_per_second";
          case LOST_RACK -> profile.rackCount() >= 3 ? null : "a rack_count of at least 3";
          case SLOW_CPU, SLOW_PARTNER, EMPTY_WORKER -> null;
        };
    if (missing != null || profile.getWorkerCount() < 4) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "--scenario %s needs a profile with %s"
              .formatted(scenario, missing == null ? "at least 4 workers" : missing));
    }
  }

  /** Prints the figures of each run, and returns all answers for their verification. */
  public List<Outcome> runScenarios(LocalCluster cluster, List<Scenario> scenarios)
      throws IOException, SQLException {
    if (cluster.spansHosts()) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "--scenario sends signals, so this host must run all workers");
    }
    Random random = new Random(options.seed());
    try (TrafficClient client =
            new TrafficClient(
                cluster.getUrl(), newSales, RecoveryTrials.CONNECTION_COUNT, options.settings());
        Connection connection = SqlUrl.parse(cluster.getUrl()).connect()) {
      warmUp(client);
      List<Outcome> outcomes = new ArrayList<>();
      // The first stream is slower than later ones, which would hide the cost of a failure.
      outcomes.addAll(client.sendArrivals(arrivals, options.timeFactor()).outcomes());
      List<Outcome> baseline = client.sendArrivals(arrivals, options.timeFactor()).outcomes();
      printWaits("healthy", baseline, baseline);
      outcomes.addAll(baseline);
      for (int index = 0; index < scenarios.size(); index++) {
        Scenario scenario = scenarios.get(index);
        if (index > 0) {
          warmUp(client); // The workers that the previous scenario killed have cold JVMs.
        }
        try (var injector = new ScenarioInjector(cluster, connection, scenario, random)) {
          outcomes.addAll(runScenario(scenario, injector, client, baseline));
        }
      }
      return outcomes;
    }
  }

  private void warmUp(TrafficClient client) throws IOException, SQLException {
    for (int pass = 0; pass < options.warmupCount(); pass++) {
      queries.forEach(query -> client.runQuery(query, System.nanoTime()));
    }
  }

  private List<Outcome> runScenario(
      Scenario scenario, ScenarioInjector injector, TrafficClient client, List<Outcome> baseline)
      throws IOException, SQLException {
    CompletableFuture<TrafficClient.Results> results =
        Futures.supplyAsync(() -> client.sendArrivals(arrivals, options.timeFactor()));
    injector.injectFaults();
    injector.awaitRepairStart();
    long startNanos = System.nanoTime();
    injector.awaitTwoCopies();
    Repair repair = new Repair(startNanos, System.nanoTime(), injector.computeRoofline());
    List<Outcome> outcomes = Futures.await(results).outcomes();
    printWaits(scenario.toString(), outcomes, baseline);
    printRepair(repair, outcomes, baseline);
    return outcomes;
  }

  private void printWaits(String name, List<Outcome> outcomes, List<Outcome> baseline) {
    double median = computePercentile(outcomes, 0.5);
    double tail = computePercentile(outcomes, 0.95);
    output.printf(
        "%s: %d of %d queries failed; median %.2f s (%.2f times), 95th percentile %.2f s (%.2f times), %.0f s projected%n",
        name,
        outcomes.stream().filter(outcome -> outcome.answer() == null).count(),
        outcomes.size(),
        median,
        median / computePercentile(baseline, 0.5),
        tail,
        tail / computePercentile(baseline, 0.95),
        tail * options.timeFactor());
  }

  private void printRepair(Repair repair, List<Outcome> outcomes, List<Outcome> baseline) {
    double seconds = (repair.endNanos - repair.startNanos) / 1e9;
    output.printf(
        "  repair of %.1f MB: %.1f s, %.0f s projected; roofline %.2f s on all disks, %.2f s on the busiest worker%n",
        repair.roofline.lostBytes() / 1e6,
        seconds,
        seconds * options.timeFactor(),
        repair.roofline.clusterSeconds(),
        repair.roofline.busiestSeconds());
    List<Integer> indexes =
        IntStream.range(0, outcomes.size())
            .filter(index -> repair.overlaps(outcomes.get(index)))
            .boxed()
            .toList();
    if (!indexes.isEmpty()) {
      printWaits(
          "  during the repair",
          indexes.stream().map(outcomes::get).toList(),
          indexes.stream().map(baseline::get).toList());
    }
  }

  /** An error counts as an infinite wait. */
  private static double computePercentile(List<Outcome> outcomes, double fraction) {
    return Statistics.computePercentile(
        outcomes.stream()
            .map(
                outcome ->
                    outcome.answer() == null ? Double.POSITIVE_INFINITY : outcome.waitSeconds())
            .toList(),
        fraction);
  }
}
