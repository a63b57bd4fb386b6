package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.DirectoryWorkload;
import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.Workload;
import dev.trivet.benchmark.waits.WaitBenchmark;
import dev.trivet.cluster.WorkloadDirectory;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code trivet benchmark waits}. */
@Command(
    name = "waits",
    description = "Show where the time of queries goes on a loaded cluster. Verifies no answers.",
    footer = {
      "",
      "Example:",
      "  trivet benchmark waits --url \"$URL\" --queries q02,q12 \\",
      "      --output-directory profiles"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
final class WaitsCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(names = "--url", required = true, paramLabel = "URL", description = "A running cluster.")
  String url;

  @Option(
      names = "--output-directory",
      required = true,
      paramLabel = "DIR",
      description = "Receives report.md, and the JSON of each run's EXPLAIN ANALYZE.")
  Path outputDirectory;

  @Option(
      names = "--query-directory",
      paramLabel = "DIR",
      description = "Run the .sql files of DIR. Default: Siltmark's queries.")
  @Nullable Path queryDirectory;

  @Option(
      names = "--queries",
      split = ",",
      paramLabel = "NAME",
      description = "The queries to run, such as q01,q07. Default: all.")
  @Nullable List<String> queryNames;

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "The measured runs of each query. Default: ${DEFAULT-VALUE}.")
  int runCount = 3;

  @Option(
      names = "--warmups",
      paramLabel = "N",
      description = "The runs of each query before those. Default: ${DEFAULT-VALUE}.")
  int warmupCount = 1;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A session setting. trivet.buffer_cache is off unless set here.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException, SQLException {
    DifferentialCommand.checkRange("--runs", runCount, 1, 1000);
    DifferentialCommand.checkRange("--warmups", warmupCount, 0, 1000);
    List<Workload.Query> all =
        DirectoryWorkload.readQueries(
            queryDirectory == null
                ? WorkloadDirectory.findDirectory().resolve("queries")
                : queryDirectory);
    List<Workload.Query> queries =
        queryNames == null ? all : Workload.selectQueries(all, queryNames);
    WaitBenchmark benchmark =
        new WaitBenchmark(warmupCount, runCount, outputDirectory, spec.commandLine().getErr());
    try (Connection connection = SqlUrl.parse(url).connect()) {
      Jdbc.applySettings(connection, settings);
      return benchmark.runQueries(connection, queries, spec.commandLine().getOut()) ? 0 : 1;
    }
  }
}
