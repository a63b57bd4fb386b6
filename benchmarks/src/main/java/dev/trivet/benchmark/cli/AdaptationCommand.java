package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.BalanceBenchmark;
import dev.trivet.benchmark.HotKeyBenchmark;
import dev.trivet.benchmark.HotKeyWorkload;
import dev.trivet.benchmark.MisestimateBenchmark;
import dev.trivet.benchmark.QueryBenchmark;
import dev.trivet.benchmark.ResourceUse.Resource;
import dev.trivet.benchmark.SlowdownBenchmark;
import dev.trivet.benchmark.cli.BenchmarkCommand.SiltmarkOptions;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code trivet benchmark adaptation} command. */
@Command(
    name = "adaptation",
    description =
        "Measure what slow workers, wrong estimates and hot keys cost, and how evenly joins load the workers.",
    footer = {
      "",
      "Example:",
      "  trivet benchmark adaptation slowdown --profile small-5 --scale-factor 0.6 --queries q01 --resources disk"
    })
final class AdaptationCommand implements Callable<Integer> {
  /** What goes wrong. */
  enum Experiment {
    SLOWDOWN,
    MISESTIMATE,
    HOT_KEY,
    BALANCE
  }

  @Parameters(paramLabel = "slowdown|misestimate|hot_key|balance", description = "The experiment.")
  Experiment experiment = Experiment.SLOWDOWN;

  @Mixin BenchmarkOptions options = new BenchmarkOptions();
  @Mixin SiltmarkOptions siltmark = new SiltmarkOptions();

  @Option(
      names = "--resources",
      split = ",",
      paramLabel = "disk|network|cpu",
      description = "What slowdown cuts to a quarter. Default: each in turn.")
  List<Resource> resources = List.of(Resource.values());

  @Option(
      names = "--joins",
      split = ",",
      paramLabel = "TABLES",
      description = "The joins whose estimates misestimate changes. Default: ${DEFAULT-VALUE}.")
  List<String> joins =
      List.of(
          "sales baskets",
          "sales products",
          "sales lots",
          "sales store_prices",
          "sales returns",
          "baskets customers",
          "store_prices inventory",
          "products categories");

  @Option(
      names = "--compare-fixed-plan",
      description = "With misestimate, also time each misled plan without re-planning.")
  boolean comparesFixedPlan;

  @Override
  public Integer call() throws IOException, SQLException {
    QueryBenchmark base =
        options.createQueryBenchmark(
            experiment == Experiment.HOT_KEY
                ? new HotKeyWorkload(siltmark.scale.getValue())
                : siltmark.createWorkload());
    boolean isCorrect =
        switch (experiment) {
          case SLOWDOWN ->
              options.runOnOwnCluster(
                  base.dataset(),
                  managed ->
                      new SlowdownBenchmark(base, resources)
                          .run(managed.getCluster(), options.getOutput()));
          case MISESTIMATE ->
              options.runOnCluster(
                  base.dataset(),
                  (url, _) ->
                      new MisestimateBenchmark(base, joins, comparesFixedPlan)
                          .run(url, options.getOutput()));
          case BALANCE ->
              options.runOnCluster(
                  base.dataset(),
                  (url, _) -> new BalanceBenchmark(base).run(url, options.getOutput()));
          case HOT_KEY ->
              options.runOnCluster(
                  base.dataset(),
                  (url, _) -> new HotKeyBenchmark(base).run(url, options.getOutput()));
        };
    return isCorrect ? 0 : 1;
  }
}
