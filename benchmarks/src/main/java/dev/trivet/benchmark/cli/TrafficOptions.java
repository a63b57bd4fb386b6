package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.DashboardTraffic;
import dev.trivet.benchmark.DirectoryWorkload;
import dev.trivet.benchmark.LoadBenchmark;
import dev.trivet.benchmark.NewSales;
import dev.trivet.benchmark.TrafficPattern;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code trivet benchmark load} that describe the traffic. */
final class TrafficOptions {
  private static final int MAX_HOUR_COUNT = 500;
  private static final int MAX_CONNECTION_COUNT = 290;
  private static final int MAX_TILES_PER_HOUR = 100_000;

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "N",
      description = "Queries per projected hour. Several rates run in sequence. Default: 40.")
  List<Double> queriesPerHour = List.of(40.0);

  @Option(
      names = "--arrivals",
      paramLabel = "N",
      description = "The number of queries at each rate. Default: ${DEFAULT-VALUE}.")
  int arrivalCount = 400;

  @Option(
      names = "--at-once",
      paramLabel = "N",
      description = "Submit N queries at once, --runs times, in place of Poisson arrivals.")
  @Nullable Integer burstSize;

  @Option(
      names = "--ad-hoc-directory",
      paramLabel = "DIR",
      description = "Draw half of the queries from the .sql files of DIR.")
  @Nullable Path adHocDirectory;

  @Option(
      names = "--tile-rate",
      paramLabel = "N",
      description = "Also send N dashboard tiles per projected hour, with the result cache on.")
  @Nullable Double tilesPerHour;

  @Option(
      names = "--continuous-sales",
      description = "Commit new sales every 30 projected seconds, in place of every 15 minutes.")
  boolean hasContinuousSales;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Connections, spread over the coordinators. Default: ${DEFAULT-VALUE}.")
  int connectionCount = 100;

  @Option(
      names = "--traffic-seed",
      paramLabel = "N",
      description = "The seed of the arrival times and query draws. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--chart",
      paramLabel = "FILE",
      description = "Plot the workers' disk, network and CPU use as an SVG file.")
  @Nullable Path chartFile;

  LoadBenchmark.Options createOptions(
      double timeFactor, int warmupCount, int runCount, Map<String, String> settings) {
    checkRange(
        "--connections",
        connectionCount,
        MAX_CONNECTION_COUNT - (tilesPerHour == null ? 0 : LoadBenchmark.TILE_CONNECTION_COUNT));
    return new LoadBenchmark.Options(
        createPatterns(runCount),
        readAdHocQueries(),
        createDashboards(),
        connectionCount,
        timeFactor,
        warmupCount,
        settings,
        chartFile);
  }

  NewSales.Schedule getSalesSchedule() {
    return hasContinuousSales ? NewSales.Schedule.CONTINUOUS : NewSales.Schedule.BATCHED;
  }

  /** A second run would find the first one's tiles in the result cache. */
  private @Nullable DashboardTraffic createDashboards() {
    if (tilesPerHour == null) {
      return null;
    }
    checkRange("--tile-rate", tilesPerHour, MAX_TILES_PER_HOUR);
    if (burstSize != null || queriesPerHour.size() > 1) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE, "--tile-rate excludes --at-once and a list for --rate");
    }
    return new DashboardTraffic(tilesPerHour, seed);
  }

  /** The prefix keeps the names apart from those that select a file of workload/merges. */
  private List<Query> readAdHocQueries() {
    if (adHocDirectory == null) {
      return List.of();
    }
    List<Query> queries = DirectoryWorkload.readQueries(adHocDirectory);
    if (queries.isEmpty()) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "--ad-hoc-directory %s has no .sql file".formatted(adHocDirectory));
    }
    return queries.stream().map(query -> new Query("+" + query.name(), query.sql())).toList();
  }

  private List<TrafficPattern> createPatterns(int runCount) {
    Integer queryCount = burstSize;
    if (queryCount != null) {
      checkRange("--at-once", queryCount, connectionCount);
      return IntStream.range(0, runCount)
          .<TrafficPattern>mapToObj(run -> new TrafficPattern.Burst(queryCount, seed + run))
          .toList();
    }
    for (double rate : queriesPerHour) {
      checkRange("--rate", rate, Integer.MAX_VALUE);
      checkRange("--arrivals", arrivalCount, (long) (MAX_HOUR_COUNT * rate));
    }
    return queriesPerHour.stream()
        .<TrafficPattern>map(rate -> new TrafficPattern.Poisson(rate, arrivalCount, seed))
        .toList();
  }

  private static void checkRange(String option, Number value, long maximum) {
    if (!(value.doubleValue() >= 1 && value.doubleValue() <= maximum)) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s must be from 1 to %d, not %s".formatted(option, maximum, value));
    }
  }
}
