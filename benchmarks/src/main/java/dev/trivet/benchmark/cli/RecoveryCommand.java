package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.Dataset;
import dev.trivet.benchmark.NewSales;
import dev.trivet.benchmark.SiltmarkWorkload;
import dev.trivet.benchmark.TrafficClient;
import dev.trivet.benchmark.Workload;
import dev.trivet.benchmark.cli.BenchmarkCommand.SiltmarkOptions;
import dev.trivet.benchmark.faults.RecoveryBenchmark;
import dev.trivet.benchmark.faults.ResumptionBenchmark;
import dev.trivet.benchmark.faults.Scenario;
import dev.trivet.benchmark.faults.ScenarioBenchmark;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code trivet benchmark recovery} command. */
@Command(
    name = "recovery",
    description = "Measure what a lost worker or leader adds to the waits of Siltmark's analysts.",
    footer = {
      "",
      "Example:",
      "  trivet benchmark recovery --profile small-5 --scale-factor 0.3 --worker-trials 3"
    })
final class RecoveryCommand implements Callable<Integer> {
  private static final int MAX_ARRIVAL_COUNT = 10_000;

  @Mixin BenchmarkOptions options = new BenchmarkOptions();
  @Mixin SiltmarkOptions siltmark = new SiltmarkOptions();

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Queries per projected hour. Default: ${DEFAULT-VALUE}.")
  double queriesPerHour = 80;

  @Option(
      names = "--worker-trials",
      paramLabel = "N",
      description = "Trials that kill, freeze or cut off a worker. Default: ${DEFAULT-VALUE}.")
  int workerTrialCount = 20;

  @Option(
      names = "--leader-trials",
      paramLabel = "N",
      description = "Trials that kill the leading coordinator. Default: ${DEFAULT-VALUE}.")
  int leaderTrialCount = 5;

  @Option(
      names = "--traffic-seed",
      paramLabel = "N",
      description = "The seed of the arrivals and faults. Default: ${DEFAULT-VALUE}.")
  long trafficSeed = 0;

  @Option(
      names = "--fault-fraction",
      paramLabel = "FRACTION",
      description =
          "In place of traffic, run each query alone, and kill, freeze and cut off a worker"
              + " at this fraction of its time, --runs times each.")
  @Nullable Double faultFraction;

  @Option(
      names = "--scenario",
      split = ",",
      paramLabel = "NAME",
      description =
          "In place of trials, repeat one stream of queries during each lasting failure, and time the"
              + " repair: ${COMPLETION-CANDIDATES}. The slow ones kill a worker, and slow another to a quarter.")
  List<Scenario> scenarios = List.of();

  @Option(
      names = "--arrivals",
      paramLabel = "N",
      description = "The number of queries in each run of --scenario. Default: ${DEFAULT-VALUE}.")
  int arrivalCount = 200;

  @Override
  public Integer call() throws IOException, SQLException {
    if (!(queriesPerHour >= 1) || workerTrialCount < 0 || leaderTrialCount < 0) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "--rate must be at least 1, and --worker-trials and --leader-trials at least 0");
    }
    if (faultFraction != null && !(faultFraction >= 0 && faultFraction < 1)) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "--fault-fraction must be at least 0 and below 1, not " + faultFraction);
    }
    validateScenarios();
    options.validate();
    SiltmarkWorkload workload = siltmark.requireSiltmark("benchmark recovery");
    Dataset dataset = Dataset.prepare(workload, options.cacheDirectory);
    if (faultFraction != null) {
      return measureResumption(workload, dataset, faultFraction) ? 0 : 1;
    }
    RecoveryBenchmark.Options trials =
        new RecoveryBenchmark.Options(
            queriesPerHour,
            workerTrialCount,
            leaderTrialCount,
            trafficSeed,
            options.warmupCount,
            options.readProfile().timeFactor(),
            options.settings);
    if (!scenarios.isEmpty()) {
      return measureScenarios(workload, dataset, trials) ? 0 : 1;
    }
    RecoveryBenchmark benchmark =
        new RecoveryBenchmark(
            new NewSales(workload, dataset),
            options.selectQueries(workload),
            trials,
            options.getOutput());
    options.runOnOwnCluster(
        dataset,
        cluster -> {
          benchmark.run(cluster);
          return true;
        });
    return benchmark.printReport() ? 0 : 1;
  }

  private void validateScenarios() {
    if (scenarios.isEmpty()) {
      return;
    }
    if (faultFraction != null) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE, "--scenario and --fault-fraction exclude each other");
    }
    if (arrivalCount < 1 || arrivalCount > MAX_ARRIVAL_COUNT) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "--arrivals must be from 1 to %d, not %d".formatted(MAX_ARRIVAL_COUNT, arrivalCount));
    }
    scenarios.forEach(
        scenario -> ScenarioBenchmark.checkSupported(scenario, options.readProfile()));
  }

  private boolean measureScenarios(
      SiltmarkWorkload workload, Dataset dataset, RecoveryBenchmark.Options traffic)
      throws IOException, SQLException {
    NewSales newSales = new NewSales(workload, dataset);
    ScenarioBenchmark benchmark =
        new ScenarioBenchmark(
            newSales, options.selectQueries(workload), traffic, arrivalCount, options.getOutput());
    List<TrafficClient.Outcome> outcomes = new ArrayList<>();
    options.runOnOwnCluster(
        dataset,
        managed -> outcomes.addAll(benchmark.runScenarios(managed.getCluster(), scenarios)));
    return RecoveryBenchmark.verifyAnswers(outcomes, newSales, options.getOutput());
  }

  private boolean measureResumption(SiltmarkWorkload workload, Dataset dataset, double fraction)
      throws IOException, SQLException {
    NewSales newSales = new NewSales(workload, dataset);
    List<Workload.Query> queries = options.selectQueries(workload);
    var trials =
        new ResumptionBenchmark.Options(
            fraction, options.runCount, options.warmupCount, trafficSeed, options.settings);
    List<TrafficClient.Outcome> outcomes = new ArrayList<>();
    options.runOnOwnCluster(
        dataset,
        cluster ->
            outcomes.addAll(
                new ResumptionBenchmark(cluster, newSales, trials, options.getOutput())
                    .runQueries(queries)));
    return RecoveryBenchmark.verifyAnswers(outcomes, newSales, options.getOutput());
  }
}
