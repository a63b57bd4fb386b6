package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.ManagedCluster;
import dev.trivet.benchmark.NewSales;
import dev.trivet.benchmark.QueryMix;
import dev.trivet.benchmark.SnapshotReference;
import dev.trivet.benchmark.Statistics;
import dev.trivet.benchmark.TrafficClient;
import dev.trivet.benchmark.TrafficClient.Outcome;
import dev.trivet.benchmark.TrafficPattern;
import dev.trivet.benchmark.TrafficPattern.Arrival;
import dev.trivet.benchmark.Workload.Query;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;

/**
 * Measures what a node's failure adds to the waits of concurrent queries. Each trial's arrivals are
 * sent twice, without and with the fault. All runs without one come first, so that the cold JVMs of
 * restarted nodes count against the faults.
 */
public final class RecoveryBenchmark {
  private static final int ARRIVALS_PER_TRIAL = 4;
  private static final int STRUCK_ARRIVAL_INDEX = 2;
  static final List<FaultKind> WORKER_FAULTS =
      List.of(FaultKind.KILL_WORKER, FaultKind.FREEZE_WORKER, FaultKind.PARTITION_WORKER);

  /** The traffic and the number of trials of each kind. */
  public record Options(
      double queriesPerHour,
      int workerTrialCount,
      int leaderTrialCount,
      long seed,
      int warmupCount,
      double timeFactor,
      Map<String, String> settings) {}

  private record Trial(FaultKind kind, List<Outcome> baseline, RecoveryTrials.Result result) {
    /** Returns the extra wait of each query that ended after the fault began. */
    List<Double> computeExtraSeconds() {
      List<Double> extraSeconds = new ArrayList<>();
      for (int index = 0; index < baseline.size(); index++) {
        Outcome outcome = result.outcomes().get(index);
        if (outcome.waitSeconds() * 1e9 > result.faultNanos() - outcome.dueNanos()) {
          extraSeconds.add(outcome.waitSeconds() - baseline.get(index).waitSeconds());
        }
      }
      return extraSeconds;
    }
  }

  private final NewSales newSales;
  private final List<Query> queries;
  private final Options options;
  private final PrintWriter output;
  private final List<Trial> trials = new ArrayList<>();

  public RecoveryBenchmark(
      NewSales newSales, List<Query> queries, Options options, PrintWriter output) {
    this.newSales = newSales;
    this.queries = queries;
    this.options = options;
    this.output = output;
  }

  /** Runs the trials, and prints a line for each. */
  public void run(ManagedCluster cluster) throws IOException, SQLException {
    Random random = new Random(options.seed);
    RecoveryTrials runner = new RecoveryTrials(cluster, newSales, options, random);
    List<List<Arrival>> windows = drawWindows();
    List<List<Outcome>> baselines = new ArrayList<>();
    try (TrafficClient client = runner.connectClient(cluster.getCluster().getUrl())) {
      for (int pass = 0; pass < options.warmupCount; pass++) {
        queries.forEach(query -> client.runQuery(query, System.nanoTime()));
      }
      for (List<Arrival> window : windows) {
        baselines.add(client.sendArrivals(window, options.timeFactor).outcomes());
      }
    }
    for (int index = 0; index < windows.size(); index++) {
      FaultKind kind =
          index < options.workerTrialCount
              ? WORKER_FAULTS.get(index % WORKER_FAULTS.size())
              : FaultKind.KILL_COORDINATOR;
      List<Outcome> baseline = baselines.get(index);
      Outcome struck = baseline.get(STRUCK_ARRIVAL_INDEX);
      double faultSeconds =
          (struck.dueNanos() - baseline.getFirst().dueNanos()) / 1e9
              + random.nextDouble() * struck.waitSeconds();
      trials.add(
          new Trial(kind, baseline, runner.runTrial(kind, windows.get(index), faultSeconds)));
      printTrial(trials.getLast());
    }
  }

  /** Verifies every answer and prints the summary. Returns whether all answers were right. */
  public boolean printReport() throws IOException, SQLException {
    List<Outcome> outcomes = new ArrayList<>();
    trials.forEach(trial -> outcomes.addAll(trial.baseline));
    trials.forEach(trial -> outcomes.addAll(trial.result.outcomes()));
    boolean areExact = verifyAnswers(outcomes, newSales, output);
    WORKER_FAULTS.forEach(kind -> printExtraWaits(kind.toString(), kind::equals));
    printExtraWaits("any worker fault", WORKER_FAULTS::contains);
    printExtraWaits("the leader's kill", FaultKind.KILL_COORDINATOR::equals);
    printSeconds(
        "from the leader's kill to a new query's answer",
        trials.stream().flatMap(trial -> trial.result.outageSeconds().stream().boxed()).toList());
    return areExact;
  }

  /** Prints the wrong answers and the number of exact ones. Returns whether all are exact. */
  public static boolean verifyAnswers(List<Outcome> outcomes, NewSales newSales, PrintWriter output)
      throws IOException, SQLException {
    int failureCount = 0;
    SnapshotReference reference = new SnapshotReference(newSales);
    for (Outcome outcome : outcomes) {
      Optional<String> failure = reference.findFailure(outcome);
      if (failure.isPresent()) {
        failureCount++;
        output.printf("%s failed: %s%n", outcome.query().name(), failure.get());
      }
    }
    output.printf("%d of %d answers are exact%n", outcomes.size() - failureCount, outcomes.size());
    return failureCount == 0;
  }

  /** Cuts one Poisson stream into trials, each of which keeps the loads that fall in its time. */
  private List<List<Arrival>> drawWindows() {
    int arrivalCount = ARRIVALS_PER_TRIAL * (options.workerTrialCount + options.leaderTrialCount);
    List<Arrival> arrivals =
        new TrafficPattern.Poisson(options.queriesPerHour, arrivalCount, options.seed)
            .drawArrivals(new QueryMix(queries));
    List<List<Arrival>> windows = new ArrayList<>();
    for (int start = 0; start < arrivalCount; start += ARRIVALS_PER_TRIAL) {
      double previousHours = start == 0 ? 0 : arrivals.get(start - 1).hours();
      double originHours = previousHours - previousHours % newSales.schedule().intervalHours();
      windows.add(
          arrivals.subList(start, start + ARRIVALS_PER_TRIAL).stream()
              .map(arrival -> new Arrival(arrival.hours() - originHours, arrival.query()))
              .toList());
    }
    return windows;
  }

  private void printTrial(Trial trial) {
    StringBuilder line = new StringBuilder("%-16s".formatted(trial.kind));
    for (int index = 0; index < trial.baseline.size(); index++) {
      Outcome outcome = trial.result.outcomes().get(index);
      line.append(
          "  %s at %+.1f s: %.1f -> %.1f s"
              .formatted(
                  outcome.query().name(),
                  (outcome.dueNanos() - trial.result.faultNanos()) / 1e9,
                  trial.baseline.get(index).waitSeconds(),
                  outcome.answer() == null ? Double.POSITIVE_INFINITY : outcome.waitSeconds()));
    }
    output.println(line);
  }

  private void printExtraWaits(String cause, Predicate<FaultKind> isIncluded) {
    printSeconds(
        "extra wait after " + cause,
        trials.stream()
            .filter(trial -> isIncluded.test(trial.kind))
            .flatMap(trial -> trial.computeExtraSeconds().stream())
            .toList());
  }

  private void printSeconds(String name, List<Double> seconds) {
    if (!seconds.isEmpty()) {
      double median = Statistics.computeMedian(seconds);
      double worst = Collections.max(seconds);
      output.printf(
          "%s, %d queries: median %.2f s, worst %.2f s measured; %.0f s and %.0f s projected%n",
          name,
          seconds.size(),
          median,
          worst,
          median * options.timeFactor,
          worst * options.timeFactor);
    }
  }
}
