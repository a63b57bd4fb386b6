package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.ManagedCluster;
import dev.trivet.benchmark.NewSales;
import dev.trivet.benchmark.Statistics;
import dev.trivet.benchmark.TrafficClient;
import dev.trivet.benchmark.TrafficClient.Outcome;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.ClusterNode;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Runs each query alone. It measures what checkpoints cost without a fault, and then what a
 * worker's fault at a given fraction of the query's time adds to the wait.
 */
public final class ResumptionBenchmark {
  private static final String RESTART_LOG_TEXT = "restarts after a failure";
  private static final Duration LOG_POLL_INTERVAL = Duration.ofMillis(10);

  /** {@code runCount} applies to each setting of checkpoints, and to each kind of fault. */
  public record Options(
      double faultFraction,
      int runCount,
      int warmupCount,
      long seed,
      Map<String, String> settings) {}

  private final ManagedCluster managed;
  private final NewSales newSales;
  private final Options options;
  private final PrintWriter output;
  private final NodeFaults faults;
  private final Random random;
  private final Clock clock = Clock.getSystemClock();
  private final List<Outcome> outcomes = new ArrayList<>();

  public ResumptionBenchmark(
      ManagedCluster managed, NewSales newSales, Options options, PrintWriter output) {
    this.managed = managed;
    this.newSales = newSales;
    this.options = options;
    this.output = output;
    faults = new NodeFaults(new ProcessTarget(managed));
    random = new Random(options.seed);
    if (!managed.getCluster().getNodes().stream().allMatch(ClusterNode::isLocal)) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "--fault-fraction signals nodes and reads their logs, so all must run on this host");
    }
  }

  /** Prints a line for each trial, and returns every outcome for verification. */
  public List<Outcome> runQueries(List<Query> queries) throws IOException, SQLException {
    Map<String, String> settings = new LinkedHashMap<>(options.settings);
    settings.merge(
        "trivet.disabled_optimizations", "checkpoints", (given, added) -> given + "," + added);
    String url = managed.getCluster().getUrl();
    try (TrafficClient client = new TrafficClient(url, newSales, 1, options.settings);
        TrafficClient uncheckpointed = new TrafficClient(url, newSales, 1, settings)) {
      for (int pass = 0; pass < options.warmupCount; pass++) {
        queries.forEach(query -> timeQuery(client, query));
      }
      queries.forEach(query -> printOverhead(query, client, uncheckpointed));
      for (Query query : queries) {
        for (int run = 0; run < options.runCount; run++) {
          for (FaultKind kind : RecoveryBenchmark.WORKER_FAULTS) {
            runTrial(query, kind, client);
          }
        }
      }
    }
    return outcomes;
  }

  private void printOverhead(Query query, TrafficClient client, TrafficClient uncheckpointed) {
    List<Double> withSeconds = new ArrayList<>();
    List<Double> withoutSeconds = new ArrayList<>();
    // Each setting runs first equally often, since the JVMs still get faster.
    for (int run = 0; run < options.runCount; run++) {
      withSeconds.add(timeQuery(client, query));
      withoutSeconds.add(timeQuery(uncheckpointed, query));
      withoutSeconds.add(timeQuery(uncheckpointed, query));
      withSeconds.add(timeQuery(client, query));
    }
    double withMedian = Statistics.computeMedian(withSeconds);
    double withoutMedian = Statistics.computeMedian(withoutSeconds);
    output.printf(
        "%s no fault: median %.2f s, worst %.2f s; without checkpoints %.2f s, %.2f s; cost %+.1f%%%n",
        query.name(),
        withMedian,
        Collections.max(withSeconds),
        withoutMedian,
        Collections.max(withoutSeconds),
        100 * (withMedian / withoutMedian - 1));
  }

  private void runTrial(Query query, FaultKind kind, TrafficClient client) throws IOException {
    // The first run warms a worker that the previous trial restarted.
    double firstSeconds = timeQuery(client, query);
    double ownSeconds = Math.min(firstSeconds, timeQuery(client, query));
    String nodeId = Choices.choose(faults.target().getWorkerIds(), random);
    long restartCount = countRestarts();
    long startNanos = clock.getNanoTime();
    CompletableFuture<Double> wait = Futures.supplyAsync(() -> timeQuery(client, query));
    clock.sleep(Duration.ofNanos((long) (options.faultFraction * ownSeconds * 1e9)));
    long faultNanos = clock.getNanoTime();
    FaultInjector.Remedy remedy = faults.injectFault(kind, nodeId);
    try {
      while (!wait.isDone() && countRestarts() == restartCount) {
        clock.sleep(LOG_POLL_INTERVAL);
      }
      // A kill is detected at once, but injecting it lasts until the process has ended.
      double detectionSeconds =
          kind == FaultKind.KILL_WORKER ? 0 : clock.getSecondsSince(faultNanos);
      double extraSeconds = Futures.await(wait) - ownSeconds;
      output.printf(
          "%s %-16s at %.2f of %.2f s: extra wait %.2f s, %s%n",
          query.name(),
          kind,
          (faultNanos - startNanos) / 1e9,
          ownSeconds,
          extraSeconds,
          countRestarts() == restartCount
              ? "no restart"
              : "detection %.2f s plus %.0f%% of the query"
                  .formatted(
                      detectionSeconds, 100 * (extraSeconds - detectionSeconds) / ownSeconds));
      faults.awaitFailureTimeout(faultNanos);
    } finally {
      remedy.heal();
      managed.getCluster().awaitReady();
    }
  }

  private long countRestarts() throws IOException {
    long restartCount = 0;
    for (ClusterNode coordinator : managed.getCluster().getCoordinators()) {
      try (Stream<String> lines =
          Files.lines(coordinator.getLogFile(), StandardCharsets.ISO_8859_1)) {
        restartCount += lines.filter(line -> line.contains(RESTART_LOG_TEXT)).count();
      }
    }
    return restartCount;
  }

  private double timeQuery(TrafficClient client, Query query) {
    Outcome outcome = client.runQuery(query, System.nanoTime());
    outcomes.add(outcome);
    return outcome.answer() == null ? Double.POSITIVE_INFINITY : outcome.waitSeconds();
  }
}
