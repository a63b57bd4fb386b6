package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.Dataset;
import dev.trivet.benchmark.DirectoryWorkload;
import dev.trivet.benchmark.DiskShareReport;
import dev.trivet.benchmark.FileCache;
import dev.trivet.benchmark.QueryBenchmark;
import dev.trivet.benchmark.ResultBenchmark;
import dev.trivet.benchmark.ScanBenchmark;
import dev.trivet.benchmark.SiltmarkWorkload;
import dev.trivet.benchmark.SpillWorkload;
import dev.trivet.benchmark.TransferBenchmark;
import dev.trivet.benchmark.Workload;
import dev.trivet.benchmark.WorkloadFiles;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.benchmark.tpc.TpcdsWorkload;
import dev.trivet.benchmark.tpc.TpchWorkload;
import dev.trivet.cluster.WorkloadDirectory;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code trivet benchmark} commands. Each exits with 1 unless every answer is right. */
@Command(
    name = "benchmark",
    description = "Generate data, load it, time queries and verify their answers.",
    subcommands = {
      WaitsCommand.class,
      AllToAllCommand.class,
      ShapesCommand.class,
      AdaptationCommand.class,
      FairnessCommand.class,
      ResourcesCommand.class,
      DifferentialCommand.class,
      SqlLogicTestCommand.class,
      ScaleCommand.class,
      LoadPartsCommand.class,
      GeneratorCommand.class,
      RecoveryCommand.class,
      FaultsCommand.class,
      LargeStatementsCommand.class,
      CatalogCommand.class,
      IngestCommand.class,
      ChartCommand.class
    },
    footer = {"", "Example:", "  trivet benchmark queries --profile small-5 --scale-factor 0.1"})
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
final class BenchmarkCommand {
  private static final String EXAMPLE = "%nExample:%n  trivet benchmark ";

  @Spec CommandSpec spec;

  static final class ScaleOption {

    @Option(
        names = "--scale-factor",
        required = true,
        paramLabel = "N",
        description = "The data size, in about 1 GB of CSV.")
    double value;

    double getValue() {
      if (!(value > 0 && value <= Siltmark.MAX_SCALE_FACTOR)) {
        throw new TrivetException(
            SqlState.INVALID_PARAMETER_VALUE,
            "--scale-factor must be above 0 and at most 100000, not " + value);
      }
      return value;
    }
  }

  static final class SeedOption {
    @Option(
        names = "--seed",
        paramLabel = "N",
        description =
            "The seed of the generated rows, or of TPC-DS's query parameters. Default: ${DEFAULT-VALUE}.")
    long value = SiltmarkWorkload.DEFAULT_SEED;
  }

  static final class SiltmarkOptions {
    @Mixin ScaleOption scale = new ScaleOption();
    @Mixin SeedOption seed = new SeedOption();

    @Option(
        names = "--query-directory",
        paramLabel = "DIR",
        description = "Run the .sql files of DIR in place of the workload's queries.")
    @Nullable Path queryDirectory;

    @Option(
        names = "--workload",
        paramLabel = "NAME",
        description =
            "A directory with schema.sql, generate.sql and queries, or the name of one in workload. Default: ${DEFAULT-VALUE}.")
    String workloadName = SiltmarkWorkload.NAME;

    Workload createWorkload() {
      return createWorkload(scale.getValue());
    }

    Workload createWorkload(double scaleFactor) {
      if (workloadName.equals(SiltmarkWorkload.NAME)) {
        return new SiltmarkWorkload(
            scaleFactor, seed.value, findQueryDirectory(WorkloadDirectory.findDirectory()));
      }
      Path directory = WorkloadFiles.findWorkload(workloadName);
      return DirectoryWorkload.readDirectory(
          directory, scaleFactor, seed.value, findQueryDirectory(directory));
    }

    /** Refuses any other workload, because {@code feature} depends on Siltmark's tables. */
    SiltmarkWorkload requireSiltmark(String feature) {
      if (createWorkload() instanceof SiltmarkWorkload siltmark) {
        return siltmark;
      }
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          feature + " needs --workload siltmark, not " + workloadName);
    }

    private Path findQueryDirectory(Path workloadDirectory) {
      return queryDirectory == null ? workloadDirectory.resolve("queries") : queryDirectory;
    }
  }

  @Command(
      name = "generate",
      description = "Only generate a workload's Parquet files, and print their directory.",
      footer = EXAMPLE + "generate --scale-factor 30")
  void generateDataset(
      @Mixin SiltmarkOptions siltmark,
      @Option(
              names = "--cache-directory",
              paramLabel = "DIR",
              description = "Where the files are kept. Default: ~/.cache/trivet.")
          @Nullable Path cacheDirectory) {
    Workload workload = siltmark.createWorkload();
    spec.commandLine()
        .getOut()
        .println(
            Dataset.prepare(
                    workload,
                    Objects.requireNonNullElse(cacheDirectory, FileCache.DEFAULT_DIRECTORY))
                .prepareFiles());
  }

  @Command(
      name = "queries",
      description = "Run Siltmark's 12 joins, or another workload's queries, one at a time.",
      footer = EXAMPLE + "queries --profile siltmark-240 --scale-factor 30 --layout keyed")
  int runSiltmark(@Mixin BenchmarkOptions options, @Mixin SiltmarkOptions siltmark)
      throws IOException, SQLException {
    return options.run(siltmark.createWorkload());
  }

  @Command(
      name = "load",
      description = "Measure the waits of Siltmark's analysts while new sales are loaded.",
      footer = EXAMPLE + "load --profile siltmark-240 --scale-factor 30 --rate 40 --arrivals 400")
  int runTraffic(
      @Mixin BenchmarkOptions options,
      @Mixin ScaleOption scale,
      @Mixin SeedOption seed,
      @Mixin TrafficOptions traffic)
      throws IOException, SQLException {
    return options.runTraffic(new SiltmarkWorkload(scale.getValue(), seed.value), traffic);
  }

  @Command(
      name = "age",
      description =
          "Compare query times and the nodes' footprints before and after many small loads.",
      footer = EXAMPLE + "age --profile siltmark-240 --scale-factor 30 --warmups 3")
  int runAge(
      @Mixin BenchmarkOptions options,
      @Mixin SiltmarkOptions siltmark,
      @Option(
              names = "--loads",
              defaultValue = "5000",
              paramLabel = "N",
              description = "The number of small loads. Default: ${DEFAULT-VALUE}.")
          int loadCount,
      @Option(
              names = "--minutes",
              defaultValue = "60",
              paramLabel = "N",
              description = "The time over which they arrive. Default: ${DEFAULT-VALUE}.")
          int minutes)
      throws IOException, SQLException {
    return options.runAge(
        siltmark.requireSiltmark("benchmark age"), loadCount, Duration.ofMinutes(minutes));
  }

  @Command(
      name = "tpch",
      description = "Run the 22 queries of TPC-H.",
      footer = EXAMPLE + "tpch --profile unthrottled-8 --scale-factor 1 --compare-duckdb")
  int runTpch(@Mixin BenchmarkOptions options, @Mixin ScaleOption scale)
      throws IOException, SQLException {
    return options.run(new TpchWorkload(scale.getValue()));
  }

  @Command(
      name = "tpcds",
      description = "Run the 99 queries of TPC-DS.",
      footer = EXAMPLE + "tpcds --profile unthrottled-8 --scale-factor 1 --runs 1 --warmups 0")
  int runTpcds(@Mixin BenchmarkOptions options, @Mixin ScaleOption scale, @Mixin SeedOption seed)
      throws IOException, SQLException {
    return options.run(new TpcdsWorkload(scale.getValue(), seed.value));
  }

  @Command(
      name = "transfer",
      description =
          "Time COPY through psql, a CSV load, and a large result through JDBC and psycopg, beside PostgreSQL.",
      footer = EXAMPLE + "transfer --profile unthrottled-8 --scale-factor 0.3")
  int runTransfer(
      @Mixin BenchmarkOptions options,
      @Mixin ScaleOption scale,
      @Mixin SeedOption seed,
      @Option(
              names = "--python",
              defaultValue = "python3",
              paramLabel = "FILE",
              description = "An interpreter that has psycopg 3. Default: ${DEFAULT-VALUE}.")
          String python)
      throws IOException, SQLException {
    Dataset dataset =
        options.createQueryBenchmark(new SiltmarkWorkload(scale.getValue(), seed.value)).dataset();
    TransferBenchmark benchmark =
        new TransferBenchmark(dataset, options.runCount, python, options.getOutput());
    options.runOnCluster(
        dataset,
        (url, _) -> {
          benchmark.run(url);
          return true;
        });
    return 0;
  }

  @Command(
      name = "result",
      description = "Stream all sales through JDBC, unsorted and sorted, and verify the rows.",
      footer = EXAMPLE + "result --profile unthrottled-8 --scale-factor 10 --warmups 0")
  int runResult(@Mixin BenchmarkOptions options, @Mixin ScaleOption scale, @Mixin SeedOption seed)
      throws IOException, SQLException {
    QueryBenchmark base =
        options.createQueryBenchmark(new SiltmarkWorkload(scale.getValue(), seed.value));
    ResultBenchmark benchmark =
        new ResultBenchmark(base.dataset(), base.options(), options.getOutput());
    return options.runOnCluster(base.dataset(), (url, _) -> benchmark.streamResults(url)) ? 0 : 1;
  }

  @Command(
      name = "scan",
      description =
          "Scan the largest table, and print each worker's share of its disks' sequential rate.",
      footer = EXAMPLE + "scan --profile real-node-2 --scale-factor 125")
  int runScan(@Mixin BenchmarkOptions options, @Mixin SiltmarkOptions siltmark)
      throws IOException, SQLException {
    QueryBenchmark base = options.createQueryBenchmark(siltmark.createWorkload());
    options.runOnCluster(
        base.dataset(),
        (url, _) -> {
          new ScanBenchmark(base.options(), options.getOutput()).printShares(url);
          return true;
        });
    return 0;
  }

  @Command(
      name = "spill",
      description =
          "Run joins of 1 to 10 times the cluster's memory, and one with a key of 5 times a worker's, and print each worker's share of its disks' sequential rate.",
      footer = EXAMPLE + "spill --profile low-memory-4")
  int runSpill(@Mixin BenchmarkOptions options) throws IOException, SQLException {
    QueryBenchmark benchmark =
        options.createQueryBenchmark(new SpillWorkload(options.readProfile()));
    boolean isCorrect =
        options.runOnCluster(
            benchmark.dataset(),
            (url, cpuClock) -> {
              if (!benchmark.run(url, cpuClock, options.getOutput())) {
                return false;
              }
              new DiskShareReport(options.getOutput()).printQueries(benchmark, url);
              return true;
            });
    return isCorrect ? 0 : 1;
  }
}
