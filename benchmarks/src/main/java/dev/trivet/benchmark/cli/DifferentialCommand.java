package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.differential.DifferentialTester;
import dev.trivet.benchmark.differential.Reference;
import dev.trivet.benchmark.differential.ScriptTester;
import dev.trivet.cluster.Directories;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.SqlUrl;
import dev.trivet.optimizer.incremental.DerivedPlans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** {@code trivet benchmark differential}. */
@Command(
    name = "differential",
    description = "Compare generated queries with a reference database.",
    footer = {
      "",
      "Examples:",
      "  trivet benchmark differential --queries 50000 --reference postgresql",
      "  trivet benchmark differential --queries 50000 --generator expressions"
    },
    showDefaultValues = true)
final class DifferentialCommand implements Callable<Integer> {
  private static final int MAX_PARALLELISM = 32;

  enum Generator {
    JOINS,
    EXPRESSIONS
  }

  @Option(
      names = "--generator",
      paramLabel = "NAME",
      description =
          "joins, or expressions: functions, types and views, always compared with PostgreSQL.")
  Generator generator = Generator.JOINS;

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "A running cluster to test, in place of one in this process.",
      showDefaultValue = Visibility.NEVER)
  @Nullable String url;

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
    if (url != null) {
      return runTester(SqlUrl.parse(url));
    }
    Path directory = Files.createTempDirectory("trivet-differential");
    InProcessOptions shape =
        DifferentialTester.describeCluster(workerCount, laneCount, assumedBytesPerSecond);
    try (InProcessCluster cluster = InProcessCluster.start(directory, shape)) {
      int exitCode = runTester(SqlUrl.parse(cluster.getUrl()));
      long errorCount = DerivedPlans.getInternalErrorCount();
      if (errorCount > 0) {
        System.out.println(
            errorCount + " plans of the result cache failed with XX000; see the log");
        return 1;
      }
      return exitCode;
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  private int runTester(SqlUrl cluster) throws IOException {
    DifferentialTester.Options options =
        new DifferentialTester.Options(reference, seed, queryCount, clientCount, outputDirectory);
    if (generator == Generator.EXPRESSIONS) {
      return new ScriptTester(cluster, options, System.out).run().failureCount() == 0 ? 0 : 1;
    }
    DifferentialTester tester = new DifferentialTester(cluster, options, System.out);
    DifferentialTester.Report report = tester.run();
    System.out.printf(
        "%d queries compared, %d returned rows, %d failed%n",
        report.comparedCount(), report.nonEmptyCount(), report.failureCount());
    // Some shapes need several workers with unequal disks, which another cluster may lack.
    if (url == null && workerCount > 1 && !tester.findUnusedShapes().isEmpty()) {
      System.out.println("forced optimizations that never ran: " + tester.findUnusedShapes());
      return 1;
    }
    if (!tester.findUncomparedRules().isEmpty()) {
      System.out.println(
          "rules that no query ran with and without: " + tester.findUncomparedRules());
      return 1;
    }
    if (!tester.findUnusedCacheOutcomes().isEmpty()) {
      System.out.println("result cache outcomes of no query: " + tester.findUnusedCacheOutcomes());
      return 1;
    }
    return report.failureCount() == 0 ? 0 : 1;
  }

  static void checkRange(String option, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s must be from %d to %d, not %d".formatted(option, minimum, maximum, value));
    }
  }
}
