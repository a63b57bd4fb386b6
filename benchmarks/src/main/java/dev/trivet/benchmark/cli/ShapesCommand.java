package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.SiltmarkWorkload;
import dev.trivet.benchmark.Workload;
import dev.trivet.benchmark.shapes.AdHocJoinGenerator;
import dev.trivet.benchmark.shapes.ShapeBenchmark;
import dev.trivet.benchmark.shapes.ShapeVariant;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trivet benchmark shapes}. */
@Command(
    name = "shapes",
    description =
        "Compare the planner's choice with forced strategies and settings, on Siltmark's joins.",
    footer = {
      "",
      "Example:",
      "  trivet benchmark shapes --profile single-disk-40 --scale-factor 30 --queries q02,q07 --variants materialize_all --cutoff 0"
    })
final class ShapesCommand implements Callable<Integer> {
  private static final double MAX_CUTOFF = 1000;

  @Mixin BenchmarkOptions options = new BenchmarkOptions();
  @Mixin BenchmarkCommand.SiltmarkOptions siltmark = new BenchmarkCommand.SiltmarkOptions();

  @Option(
      names = "--variants",
      split = ",",
      paramLabel = "NAME",
      description = {
        "Default: left_deep, right_deep, segmented_by_memory, materialize_all, repartition, uniform, no_filters, one_pipeline, published.",
        "Also: strategies for the first four, no_OPTIMIZATION, and plan_for_PROFILE."
      })
  @Nullable List<String> variantNames;

  @Option(
      names = "--cutoff",
      paramLabel = "FACTOR",
      description =
          "Stop a variant after FACTOR times the default's time; 0 for never. Default: ${DEFAULT-VALUE}.")
  double cutoff = 2;

  @Option(
      names = "--results",
      paramLabel = "FILE",
      description = "Append the results to FILE, skip the cases that it has, and summarize all.")
  @Nullable Path resultsFile;

  @Option(
      names = "--charts",
      paramLabel = "DIR",
      description = "Run each plan once more, print its utilization and write charts to DIR.")
  @Nullable Path chartDirectory;

  @Option(
      names = "--join-seed",
      paramLabel = "N",
      description = "Run 30 joins generated from this seed, named j01 to j30.")
  @Nullable Long joinSeed;

  @Override
  public Integer call() throws IOException, SQLException {
    if (!(cutoff == 0 || (cutoff >= 1 && cutoff <= MAX_CUTOFF))) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE, "--cutoff must be 0, or from 1 to 1000, not " + cutoff);
    }
    List<ShapeVariant> variants =
        variantNames == null
            ? ShapeVariant.listTextbookVariants()
            : ShapeVariant.parseAll(variantNames, options.readProfile());
    String clusterName =
        options.profile.replaceAll(".*/|\\.toml$", "")
            + "/"
            + options.layout.name().toLowerCase(Locale.ROOT);
    return options.runShapes(
        createWorkload(),
        base ->
            new ShapeBenchmark(base, clusterName, variants, cutoff, resultsFile, chartDirectory));
  }

  private Workload createWorkload() {
    if (joinSeed != null && siltmark.queryDirectory != null) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE, "--join-seed and --query-directory exclude each other");
    }
    if (joinSeed == null) {
      return siltmark.createWorkload();
    }
    siltmark.requireSiltmark("--join-seed");
    return new SiltmarkWorkload(
        siltmark.scale.getValue(),
        siltmark.seed.value,
        AdHocJoinGenerator.generateQueries(joinSeed));
  }
}
