package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.ScaleReport;
import dev.trivet.cluster.Profile;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code trivet benchmark scale} command. */
@Command(
    name = "scale",
    description = "Measure time, messages, connections and CPU per query against the worker count.",
    footer = {
      "",
      "Example:",
      "  trivet benchmark scale --profile siltmark-240 --scale-factor 3 --workers 30,60,120,240"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
final class ScaleCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin BenchmarkOptions options;
  @Mixin BenchmarkCommand.SiltmarkOptions siltmark;

  @Option(
      names = "--workers",
      split = ",",
      paramLabel = "N",
      description =
          "The cluster sizes. The profile's groups and the scale factor grow in proportion. Default: the profile's size.")
  @Nullable List<Integer> workerCounts;

  @Option(
      names = "--results",
      paramLabel = "FILE",
      description = "Append the results to FILE, and skip the sizes that it already has.")
  @Nullable Path resultsFile;

  @Option(names = "--chart", paramLabel = "FILE", description = "Write an SVG chart.")
  @Nullable Path chartFile;

  @Override
  public Integer call() throws IOException, SQLException {
    if (options.url != null || (options.directory != null && workerCounts != null)) {
      throw new ParameterException(
          spec.commandLine(), "--url is not supported, and --workers excludes --directory");
    }
    Profile profile = options.readProfile();
    List<Profile> sizes =
        workerCounts == null
            ? List.of(profile)
            : workerCounts.stream().map(profile::withWorkerCount).toList();
    ScaleReport report = new ScaleReport(resultsFile);
    for (Profile size : sizes) {
      if (!report.hasResults(size.getWorkerCount())) {
        double scaleFactor =
            siltmark.scale.getValue() * size.getWorkerCount() / profile.getWorkerCount();
        report.addResults(options.runScale(siltmark.createWorkload(scaleFactor), size));
      }
    }
    if (chartFile != null) {
      report.writeChart(chartFile);
    }
    return report.printSummary(spec.commandLine().getOut()) ? 0 : 1;
  }
}
