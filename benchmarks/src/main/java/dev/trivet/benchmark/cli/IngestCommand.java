package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.FileCache;
import dev.trivet.benchmark.IngestBenchmark;
import dev.trivet.benchmark.IngestInput;
import dev.trivet.cluster.WorkloadDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code trivet benchmark ingest} command. */
@Command(
    name = "ingest",
    description =
        "Measure the CPU time and the space of loads from Parquet and CSV and of INSERT ... SELECT, beside DuckDB.",
    footer = {"", "Example:", "  trivet benchmark ingest --profile unthrottled-8 --scale-factor 1"})
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
final class IngestCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin BenchmarkCommand.ScaleOption scale;

  @Option(
      names = "--profile",
      required = true,
      paramLabel = "PROFILE",
      description = "A profile file, or the name of one in workload/profiles.")
  String profile;

  @Option(
      names = "--tables",
      split = ",",
      defaultValue = "sales,lineitem,keys",
      paramLabel = "NAME",
      description = "Default: ${DEFAULT-VALUE}.")
  List<IngestInput> inputs;

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "The timed runs of each write. Default: ${DEFAULT-VALUE}.")
  int runCount = 3;

  @Option(
      names = "--program",
      defaultValue = "${sys:trivet.home}/bin/trivet",
      paramLabel = "FILE",
      description = "The bin/trivet that runs the nodes and the loader. Default: this one.")
  Path program;

  @Option(
      names = "--base-port",
      paramLabel = "N",
      description = "The cluster's first port. Default: ${DEFAULT-VALUE}.")
  int basePort = 18_432;

  @Option(
      names = "--cache-directory",
      paramLabel = "DIR",
      description = "Where generated files are kept. Default: ~/.cache/trivet.")
  Path cacheDirectory = FileCache.DEFAULT_DIRECTORY;

  @Override
  public Integer call() throws IOException, SQLException {
    if (runCount < 1) {
      throw new ParameterException(
          spec.commandLine(), "--runs must be at least 1, not " + runCount);
    }
    new IngestBenchmark(
            program, scale.getValue(), runCount, cacheDirectory, spec.commandLine().getOut())
        .run(WorkloadDirectory.findProfile(profile), basePort, inputs);
    return 0;
  }
}
