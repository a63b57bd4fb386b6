package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.AgeBenchmark;
import dev.trivet.benchmark.Dataset;
import dev.trivet.benchmark.DatasetLoader;
import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.FileCache;
import dev.trivet.benchmark.LoadBenchmark;
import dev.trivet.benchmark.ManagedCluster;
import dev.trivet.benchmark.NewSales;
import dev.trivet.benchmark.ProcessMeter;
import dev.trivet.benchmark.QueryBenchmark;
import dev.trivet.benchmark.ScaleBenchmark;
import dev.trivet.benchmark.ScaleResult;
import dev.trivet.benchmark.SiltmarkWorkload;
import dev.trivet.benchmark.StorageReport;
import dev.trivet.benchmark.Workload;
import dev.trivet.benchmark.parts.PartPlan;
import dev.trivet.benchmark.shapes.ShapeBenchmark;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.Profile;
import dev.trivet.cluster.WorkloadDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that every benchmark shares, and the steps that they control. */
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
final class BenchmarkOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(
      names = "--profile",
      required = true,
      paramLabel = "PROFILE",
      description = "A profile file, or the name of one in workload/profiles.")
  String profile;

  @Option(
      names = "--layout",
      paramLabel = "keyed|random",
      description = "How tables are distributed. Default: keyed.")
  Layout layout = Layout.KEYED;

  @Option(
      names = "--queries",
      split = ",",
      paramLabel = "NAME",
      description = "The queries to run, such as q01,q07. Default: all.")
  @Nullable List<String> queryNames;

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "The timed runs of each query. Default: ${DEFAULT-VALUE}.")
  int runCount = 3;

  @Option(
      names = "--warmups",
      paramLabel = "N",
      description = "The untimed passes over all queries. Default: ${DEFAULT-VALUE}.")
  int warmupCount = 1;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description =
          "A session setting. trivet.buffer_cache and trivet.result_cache are off unless set here.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "Cancel a query after this time, and count it as an infinite wait. Default: none.")
  @Nullable Double timeoutSeconds;

  @Option(
      names = "--compare-duckdb",
      description = "Also time DuckDB on all cores, with its tables loaded.")
  boolean comparesDuckDb;

  @Option(
      names = "--compare-parquet",
      description = "Print each column's stored size beside its size in Parquet.")
  boolean comparesParquet;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "The cluster's directory; its loaded data is reused. Default: a temporary one.")
  @Nullable Path directory;

  @Option(
      names = "--base-port",
      paramLabel = "N",
      description = "The cluster's first port. Default: ${DEFAULT-VALUE}.")
  int basePort = 18_432;

  @Option(names = "--keep-running", description = "Leave the cluster running afterwards.")
  boolean keepsRunning;

  @Option(
      names = "--no-throttles",
      description = "Leave the profile's throttles off after the load.")
  boolean disablesThrottles;

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "Use this running cluster, with its throttles as they are.")
  @Nullable String url;

  @Option(
      names = "--cache-directory",
      paramLabel = "DIR",
      description =
          "Where generated files and reference answers are kept. Default: ~/.cache/trivet.")
  Path cacheDirectory = FileCache.DEFAULT_DIRECTORY;

  Profile readProfile() {
    return Profile.read(WorkloadDirectory.findProfile(profile));
  }

  private Map<String, String> getSessionSettings() {
    Map<String, String> sessionSettings = new LinkedHashMap<>(settings);
    if (timeoutSeconds != null) {
      sessionSettings.put(
          "statement_timeout", Long.toString((long) Math.ceil(timeoutSeconds * 1000)));
    }
    return sessionSettings;
  }

  private int getWorkerCoreCount() {
    if (directory == null || !LocalCluster.spansHosts(directory)) {
      int pinnedCount = readProfile().getPinnedCoreCount();
      return pinnedCount > 0 ? pinnedCount : Runtime.getRuntime().availableProcessors();
    }
    try (LocalCluster cluster = LocalCluster.open(directory)) {
      return cluster.getWorkerCoreCount();
    }
  }

  /** Times each query alone, and returns the exit status. */
  int run(Workload workload) throws IOException, SQLException {
    QueryBenchmark benchmark = createQueryBenchmark(workload);
    return runOnCluster(
            benchmark.dataset(),
            (clusterUrl, meter) -> benchmark.run(clusterUrl, meter, getOutput()))
        ? 0
        : 1;
  }

  /** Times each query under several planner settings, and returns the exit status. */
  int runShapes(Workload workload, Function<QueryBenchmark, ShapeBenchmark> factory)
      throws IOException, SQLException {
    QueryBenchmark base = createQueryBenchmark(workload);
    return runOnCluster(
            base.dataset(), (clusterUrl, _) -> factory.apply(base).run(clusterUrl, getOutput()))
        ? 0
        : 1;
  }

  /** Times the queries before and after small loads, and returns the exit status. */
  int runAge(Workload workload, int loadCount, Duration duration) throws IOException, SQLException {
    if (loadCount < 2 || loadCount > 100_000 || duration.isNegative()) {
      throw new ParameterException(
          spec.commandLine(), "--loads must be from 2 to 100000, and --minutes at least 0");
    }
    QueryBenchmark base = createQueryBenchmark(workload);
    AgeBenchmark benchmark = new AgeBenchmark(base, loadCount, duration, getOutput());
    return runOnCluster(base.dataset(), (clusterUrl, _) -> benchmark.run(clusterUrl)) ? 0 : 1;
  }

  /** Measures each query on a cluster of {@code hardware}, in place of the named profile. */
  List<ScaleResult> runScale(Workload workload, Profile hardware) throws IOException, SQLException {
    QueryBenchmark base = createQueryBenchmark(workload);
    try (ManagedCluster managed = startCluster(hardware)) {
      LocalCluster cluster = managed.getCluster();
      load(cluster.getUrl(), base.dataset(), cluster::setThrottled);
      NewSales.checkNoneLoaded(cluster.getUrl());
      return new ScaleBenchmark(base, cluster).run(getOutput());
    }
  }

  QueryBenchmark createQueryBenchmark(Workload workload) throws IOException, SQLException {
    return new QueryBenchmark(
        prepareDataset(workload),
        selectQueries(workload),
        readProfile(),
        getWorkerCoreCount(),
        new QueryBenchmark.Options(warmupCount, runCount, getSessionSettings(), comparesDuckDb));
  }

  /** Measures waits under traffic, and returns the exit status. */
  int runTraffic(SiltmarkWorkload workload, TrafficOptions traffic)
      throws IOException, SQLException {
    LoadBenchmark.Options options =
        traffic.createOptions(
            readProfile().timeFactor(), warmupCount, runCount, getSessionSettings());
    validate();
    List<Workload.Query> queries = selectQueries(workload);
    Dataset dataset = Dataset.prepare(workload, cacheDirectory);
    LoadBenchmark benchmark =
        new LoadBenchmark(
            new NewSales(workload, dataset, traffic.getSalesSchedule()),
            queries,
            options,
            getOutput());
    runOnModifiedCluster(
        dataset,
        (clusterUrl, _) -> {
          benchmark.run(clusterUrl);
          return true;
        });
    // The reference answers are computed once the cluster has released its memory.
    return benchmark.printReport() ? 0 : 1;
  }

  interface ClusterMeasurement {
    boolean run(ManagedCluster cluster) throws IOException, SQLException;
  }

  interface Measurement {
    boolean run(String url, ProcessMeter meter) throws IOException, SQLException;
  }

  List<Workload.Query> selectQueries(Workload workload) {
    return queryNames == null ? workload.getQueries() : workload.selectQueries(queryNames);
  }

  boolean runOnCluster(Dataset dataset, Measurement measurement) throws IOException, SQLException {
    return runOnModifiedCluster(
        dataset,
        (clusterUrl, meter) -> {
          NewSales.checkNoneLoaded(clusterUrl);
          return measurement.run(clusterUrl, meter);
        });
  }

  /** Accepts a cluster to which {@code benchmark load} has added sales. */
  private boolean runOnModifiedCluster(Dataset dataset, Measurement measurement)
      throws IOException, SQLException {
    if (url != null) {
      load(url, dataset, _ -> {});
      return measurement.run(url, new ProcessMeter(null));
    }
    return runOnOwnCluster(
        dataset,
        managed ->
            measurement.run(managed.getCluster().getUrl(), new ProcessMeter(managed.getCluster())));
  }

  /** Runs a measurement that controls the nodes, which a URL alone does not allow. */
  boolean runOnOwnCluster(Dataset dataset, ClusterMeasurement measurement)
      throws IOException, SQLException {
    if (url != null) {
      throw new ParameterException(
          spec.commandLine(),
          "this benchmark controls the nodes, so it needs --directory in place of --url");
    }
    try (ManagedCluster managed = startCluster(readProfile())) {
      LocalCluster cluster = managed.getCluster();
      load(cluster.getUrl(), dataset, cluster::setThrottled);
      return measurement.run(managed);
    }
  }

  private ManagedCluster startCluster(Profile hardware) throws IOException {
    long startNanos = System.nanoTime();
    ManagedCluster managed = ManagedCluster.start(directory, hardware, basePort);
    printStep(
        startNanos,
        "started " + hardware.getWorkerCount() + " workers in " + managed.getDirectory());
    if (keepsRunning) {
      managed.keepRunning();
    }
    return managed;
  }

  void validate() {
    if (runCount < 1 || warmupCount < 0) {
      throw new ParameterException(
          spec.commandLine(), "--runs must be at least 1, and --warmups at least 0");
    }
    if (timeoutSeconds != null && !(timeoutSeconds > 0 && timeoutSeconds <= 1_000_000)) {
      throw new ParameterException(
          spec.commandLine(),
          "--timeout must be above 0 and at most 1000000, not " + timeoutSeconds);
    }
    if (url != null && directory != null) {
      throw new ParameterException(spec.commandLine(), "--url and --directory exclude each other");
    }
  }

  /**
   * Runs DuckDB before the cluster starts, so that they do not compete for memory. The oracle needs
   * little, and the cluster may already hold its results.
   */
  private Dataset prepareDataset(Workload workload) throws IOException, SQLException {
    validate();
    readProfile();
    List<Workload.Query> queries = selectQueries(workload);
    long startNanos = System.nanoTime();
    getOutput().println("preparing data and reference answers in " + cacheDirectory);
    Dataset dataset = Dataset.prepare(workload, cacheDirectory);
    for (Workload.Query query : queries) {
      if (dataset.findOracle(query).isEmpty()) {
        dataset.getReferenceAnswer(query);
      }
    }
    printStep(startNanos, "prepared " + dataset.getName());
    return dataset;
  }

  private void load(String clusterUrl, Dataset dataset, Consumer<Boolean> throttleSwitch)
      throws IOException, SQLException {
    DatasetLoader loader = new DatasetLoader(clusterUrl, dataset, layout);
    List<Workload.Table> emptyTables = loader.createTables();
    Optional<PartPlan> parts = PartPlan.findPlan(clusterUrl, dataset);
    long startNanos = System.nanoTime();
    if (parts.isPresent()) {
      parts.get().fetchOracleResults();
      printStep(startNanos, "checked the parts of load-parts, and merged their results");
    } else if (!emptyTables.isEmpty()) {
      throttleSwitch.accept(false);
      startNanos = System.nanoTime();
      printStep(startNanos, "loaded " + loader.loadTables(emptyTables) + " rows");
    }
    throttleSwitch.accept(!disablesThrottles);
    if (comparesParquet) {
      new StorageReport(clusterUrl, dataset).print(getOutput());
    }
  }

  private void printStep(long startNanos, String step) {
    getOutput().printf("%s: %.1f s%n", step, (System.nanoTime() - startNanos) / 1e9);
  }

  PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
