package dev.trivet.cli;

import dev.trivet.benchmark.FileCache;
import dev.trivet.benchmark.differential.DifferentialTester;
import dev.trivet.benchmark.differential.Reference;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trivet benchmark differential}. */
@Command(
    name = "differential",
    description =
        "Compare generated queries with a reference database, on a cluster in this process.",
    footer = {
      "",
      "Example:",
      "  trivet benchmark differential --queries 50000 --reference postgresql"
    },
    showDefaultValues = true)
final class DifferentialCommand implements Callable<Integer> {
  private static final int MAX_PARALLELISM = 32;

  @Option(names = "--queries", paramLabel = "N", description = "The number of queries.")
  int queryCount = 1000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The first query's seed; each next query adds 1.")
  int seed = 0;

  @Option(names = "--reference", paramLabel = "NAME", description = "duckdb or postgresql.")
  Reference.Kind reference = Reference.Kind.DUCKDB;

  @Option(names = "--workers", paramLabel = "N", description = "The number of workers.")
  int workerCount = 3;

  @Option(names = "--lanes", paramLabel = "N", description = "The number of lanes of each worker.")
  int laneCount = 2;

  @Option(names = "--clients", paramLabel = "N", description = "The number of concurrent queries.")
  int clientCount = 4;

  @Option(
      names = "--assumed-bytes-per-second",
      paramLabel = "R",
      description =
          "The disk and link rate that the planner assumes. Nothing is throttled. At a low rate, small tables get the plans of large ones.")
  int assumedBytesPerSecond = DifferentialTester.SLOW_BYTES_PER_SECOND;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Where the shrunk failures go, as seed-N.sql.")
  Path outputDirectory = Path.of("differential-failures");

  @Override
  public Integer call() throws IOException {
    checkRange("--queries", queryCount, 1, Integer.MAX_VALUE);
    checkRange("--workers", workerCount, 2, MAX_PARALLELISM);
    checkRange("--lanes", laneCount, 1, MAX_PARALLELISM);
    checkRange("--clients", clientCount, 1, MAX_PARALLELISM);
    checkRange("--assumed-bytes-per-second", assumedBytesPerSecond, 1, Integer.MAX_VALUE);
    Path directory = Files.createTempDirectory("trivet-differential");
    InProcessOptions shape =
        DifferentialTester.describeCluster(workerCount, laneCount, assumedBytesPerSecond);
    try (InProcessCluster cluster = InProcessCluster.start(directory, shape)) {
      DifferentialTester.Options options =
          new DifferentialTester.Options(reference, seed, queryCount, clientCount, outputDirectory);
      DifferentialTester.Report report = new DifferentialTester(cluster, options, System.out).run();
      System.out.printf(
          "%d queries compared, %d returned rows, %d failed%n",
          report.comparedCount(), report.nonEmptyCount(), report.failureCount());
      return report.failureCount() == 0 ? 0 : 1;
    } finally {
      FileCache.deleteRecursively(directory);
    }
  }

  private static void checkRange(String option, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s must be from %d to %d, not %d".formatted(option, minimum, maximum, value));
    }
  }
}
