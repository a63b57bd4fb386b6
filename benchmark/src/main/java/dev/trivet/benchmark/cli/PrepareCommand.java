package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.SiltmarkWorkload;
import dev.trivet.benchmark.WeeklyLoader;
import dev.trivet.benchmark.cli.BenchmarkCommand.ScaleOption;
import dev.trivet.benchmark.cli.BenchmarkCommand.SeedOption;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code trivet benchmark prepare}. */
@Command(
    name = "prepare",
    description =
        "Generate and load Siltmark week by week, on any number of machines, for benchmarks with --by-week.",
    footer =
        "%nExample:%n  trivet benchmark prepare --url URL --scale-factor 1000 --part 3 --parts 16")
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
final class PrepareCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ScaleOption scale;
  @Mixin SeedOption seed;

  @Option(names = "--url", required = true, paramLabel = "URL", description = "A running cluster.")
  String url;

  @Option(
      names = "--part",
      paramLabel = "N",
      description = "This machine's part of the weeks, from 1. Default: ${DEFAULT-VALUE}.")
  int partNumber = 1;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "The number of parts. Default: ${DEFAULT-VALUE}.")
  int partCount = 1;

  @Mixin DatasetOptions dataset;

  @Override
  public Integer call() throws IOException, SQLException {
    if (partNumber < 1 || partNumber > partCount || partCount > WeeklyLoader.MAX_PART_COUNT) {
      throw new ParameterException(
          spec.commandLine(),
          "--part must be from 1 to --parts, and --parts at most %d, not %d and %d"
              .formatted(WeeklyLoader.MAX_PART_COUNT, partNumber, partCount));
    }
    SiltmarkWorkload workload = new SiltmarkWorkload(scale.getValue(), seed.value);
    new WeeklyLoader(
            url, workload, dataset.selectQueries(workload), dataset.layout, dataset.cacheDirectory)
        .prepareWeeks(partNumber - 1, partCount, spec.commandLine().getOut());
    return 0;
  }
}
