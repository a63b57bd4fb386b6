package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.differential.Outcome.Verdict;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import dev.trivet.node.NodeConfig.Throttles;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs generated queries. A query's seed alone decides its schema, text and settings. */
public final class DifferentialTester {
  /** A rate at which the bytes of small tables outweigh a plan's fixed costs. */
  public static final int SLOW_BYTES_PER_SECOND = 1000;

  /** Consecutive seeds share a schema, because loading one costs as much as many queries. */
  private static final int QUERIES_PER_SCHEMA = 100;

  /** Each seed that is a multiple of this also has a query of the {@link StarGenerator}. */
  private static final int STAR_SEED_INTERVAL = 3;

  private static final int MAX_FAILURE_COUNT = 20;

  private final SqlUrl cluster;
  private final Options options;
  private final Templates templates;
  private final PrintStream output;
  private final Map<Verdict, Integer> counts = new EnumMap<>(Verdict.class);
  private final Map<String, Integer> refusals = new TreeMap<>();
  private final ShapeCoverage coverage = new ShapeCoverage();
  private final AtomicLong nextSchemaSeed;

  /** The queries have the seeds from {@code firstSeed}; failures go to {@code outputDirectory}. */
  public record Options(
      Reference.Kind reference,
      long firstSeed,
      int queryCount,
      int clientCount,
      Path outputDirectory) {}

  /** {@code comparedCount} excludes the queries that either database refused. */
  public record Report(int comparedCount, int nonEmptyCount, int failureCount) {}

  public DifferentialTester(SqlUrl cluster, Options options, PrintStream output) {
    this.cluster = cluster;
    this.options = options;
    this.output = output;
    templates = new Templates(options.reference() == Reference.Kind.POSTGRESQL);
    nextSchemaSeed = new AtomicLong(Math.floorDiv(options.firstSeed(), QUERIES_PER_SCHEMA));
  }

  /**
   * Returns workers with two disks and one in turn, whose token buckets are switched off. Only a
   * worker below the median disk rate reads from other replicas.
   */
  public static InProcessOptions describeCluster(
      int workerCount, int laneCount, int assumedBytesPerSecond) {
    return InProcessOptions.ofWorkers(workerCount)
        .withDiskCounts(
            IntStream.range(0, workerCount)
                .mapToObj(index -> 2 - index % 2)
                .toArray(Integer[]::new))
        .withLaneCount(laneCount)
        .withThrottles(new Throttles(assumedBytesPerSecond, 0, assumedBytesPerSecond, false));
  }

  /** Runs all queries, or stops early after 20 failures. */
  public Report run() throws IOException {
    try (Reference reference = Reference.start(options.reference());
        ExecutorService clients = Executors.newFixedThreadPool(options.clientCount())) {
      IntStream.range(0, options.clientCount())
          .mapToObj(_ -> clients.submit(() -> runSchemas(reference)))
          .toList()
          .forEach(Futures::await);
    }
    refusals.forEach((message, count) -> output.println(count + " refused: " + message));
    coverage.printCounts(output);
    output.println(counts);
    int nonEmptyCount = counts.getOrDefault(Verdict.EQUAL_ROWS, 0);
    return new Report(
        nonEmptyCount + counts.getOrDefault(Verdict.EQUAL_EMPTY, 0) + getFailureCount(),
        nonEmptyCount,
        getFailureCount());
  }

  /** Returns the optimizations that never ran, although many queries of the run forced them. */
  public List<String> findUnusedShapes() {
    return coverage.findUnusedShapes();
  }

  private @Nullable Void runSchemas(Reference reference) throws SQLException, IOException {
    long endSeed = options.firstSeed() + options.queryCount();
    long schemaSeed;
    while ((schemaSeed = nextSchemaSeed.getAndIncrement()) * QUERIES_PER_SCHEMA < endSeed
        && getFailureCount() < MAX_FAILURE_COUNT) {
      String prefix = "s" + Long.toUnsignedString(schemaSeed) + "_";
      List<GeneratedTable> tables =
          new SchemaGenerator(new Choices(~schemaSeed), prefix).generateTables();
      long first = Math.max(options.firstSeed(), schemaSeed * QUERIES_PER_SCHEMA);
      long end = Math.min(endSeed, (schemaSeed + 1) * QUERIES_PER_SCHEMA);
      try (DatabasePair databases = new DatabasePair(cluster.connect(), reference.connect())) {
        for (long seed = first; seed < end && getFailureCount() < MAX_FAILURE_COUNT; seed++) {
          runQuery(databases, tables, seed);
        }
        List<GeneratedTable> star =
            new StarGenerator(new Choices(~schemaSeed), prefix).generateTables();
        for (long seed = first; seed < end && getFailureCount() < MAX_FAILURE_COUNT; seed++) {
          if (seed % STAR_SEED_INTERVAL == 0) {
            runCase(
                databases,
                new StarGenerator(new Choices(seed), prefix).generateCase(star),
                "seed-" + seed + "-star.sql");
          }
        }
      }
    }
    return null;
  }

  private void runQuery(DatabasePair databases, List<GeneratedTable> tables, long seed)
      throws SQLException, IOException {
    Choices choices = new Choices(seed);
    TestCase testCase = generateCase(choices, tables);
    if (!databases.returnsRows(testCase)) {
      // An empty answer shows few faults, and about half of all drawn queries have one.
      testCase = generateCase(choices, tables);
    }
    runCase(databases, testCase, "seed-" + seed + ".sql");
  }

  private void runCase(DatabasePair databases, TestCase testCase, String fileName)
      throws SQLException, IOException {
    Outcome outcome = databases.run(testCase);
    if (outcome.verdict() == Verdict.EQUAL_ROWS || outcome.verdict() == Verdict.EQUAL_EMPTY) {
      outcome = databases.countShapes(testCase, coverage).orElse(outcome);
    }
    countOutcome(outcome);
    if (outcome.verdict().isFailure()) {
      Path file = Files.createDirectories(options.outputDirectory()).resolve(fileName);
      output.println(file + ": " + outcome.verdict() + ": " + outcome.detail());
      Files.writeString(file, testCase.formatScript(outcome.detail()));
      Files.writeString(file, new Shrinker(databases::run, testCase, outcome).shrink());
    }
  }

  private TestCase generateCase(Choices choices, List<GeneratedTable> tables) {
    Sql query = QueryGenerator.generate(choices, templates, tables);
    return new TestCase(tables, TestCase.generateSettings(choices), query);
  }

  private synchronized void countOutcome(Outcome outcome) {
    counts.merge(outcome.verdict(), 1, Integer::sum);
    if (outcome.verdict() == Verdict.SKIPPED || outcome.verdict() == Verdict.UNSUPPORTED) {
      String message =
          outcome.detail().lines().findFirst().orElse("").replaceAll("[0-9]+|\".*\"", "_");
      refusals.merge(outcome.verdict() + " " + message, 1, Integer::sum);
    }
    if (counts.values().stream().mapToInt(Integer::intValue).sum() % 1000 == 0) {
      output.println(counts);
    }
  }

  private synchronized int getFailureCount() {
    return counts.entrySet().stream()
        .filter(entry -> entry.getKey().isFailure())
        .mapToInt(Map.Entry::getValue)
        .sum();
  }
}
