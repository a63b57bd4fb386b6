package dev.trivet.benchmark.differential;

import static java.util.function.Predicate.not;

import dev.trivet.benchmark.differential.Outcome.Verdict;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import dev.trivet.node.NodeConfig.Throttles;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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

  /** Each other seed that is a multiple of this has a star query with a {@code char(n)} key. */
  private static final int PADDED_KEY_SEED_INTERVAL = 14;

  /** A shorter run, such as one that repeats a failure, need not reach each shape or outcome. */
  private static final int MIN_COVERING_QUERY_COUNT = 100;

  /** The queries for the rules run with the first schema, and with one in this many. */
  private static final int RULE_SCHEMA_INTERVAL = 5;

  private static final int MAX_EXTRA_QUERY_COUNT = 400;
  private static final int EXTRA_QUERIES_PER_SCHEMA = 50;
  private static final int MAX_FAILURE_COUNT = 20;

  private final SqlUrl cluster;
  private final Options options;
  private final Templates templates;
  private final PrintStream output;
  private final Map<Verdict, Integer> counts = new EnumMap<>(Verdict.class);
  private final Map<String, Integer> refusals = new TreeMap<>();
  private final ShapeCoverage coverage = new ShapeCoverage();
  private final RuleCoverage ruleCoverage = new RuleCoverage();
  private final CacheCoverage cacheCoverage = new CacheCoverage();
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
      if (requiresCoverage()) {
        runUnusedShapes(reference);
      }
    } catch (SQLException e) {
      throw SqlUrl.translateError(e);
    }
    refusals.forEach((message, count) -> output.println(count + " refused: " + message));
    coverage.printCounts(output);
    ruleCoverage.printCounts(output);
    cacheCoverage.printCounts(output);
    output.println(counts);
    int nonEmptyCount = counts.getOrDefault(Verdict.EQUAL_ROWS, 0);
    return new Report(
        nonEmptyCount + counts.getOrDefault(Verdict.EQUAL_EMPTY, 0) + getFailureCount(),
        nonEmptyCount,
        getFailureCount());
  }

  /** Returns the optimizations that never ran, although queries of the run forced them. */
  public List<String> findUnusedShapes() {
    return requiresCoverage() ? coverage.findUnusedShapes() : List.of();
  }

  /** Returns those of {@code hit} and {@code incremental} that no query had as its outcome. */
  public List<String> findUnusedCacheOutcomes() {
    return requiresCoverage() ? cacheCoverage.findUnusedOutcomes() : List.of();
  }

  /** Returns the rules that never fired, or that no query had the right answer without. */
  public List<String> findUncomparedRules() {
    return hasRuleQueries() ? ruleCoverage.findUncomparedRules() : List.of();
  }

  /** They use types and functions in which DuckDB differs. */
  private boolean hasRuleQueries() {
    return requiresCoverage() && options.reference() == Reference.Kind.POSTGRESQL;
  }

  private boolean requiresCoverage() {
    return options.queryCount() >= MIN_COVERING_QUERY_COUNT;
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
        Map<String, TestCase> equalCases = new LinkedHashMap<>();
        for (long seed = first; seed < end && getFailureCount() < MAX_FAILURE_COUNT; seed++) {
          runCase(databases, drawCase(databases, tables, seed), "seed-" + seed, equalCases);
        }
        repeatWithCache(databases, equalCases, schemaSeed);
        equalCases.clear();
        List<GeneratedTable> star =
            new StarGenerator(new Choices(~schemaSeed), prefix).generateTables();
        for (long seed = first; seed < end && getFailureCount() < MAX_FAILURE_COUNT; seed++) {
          StarGenerator generator = new StarGenerator(new Choices(seed), prefix);
          String name = "seed-" + seed + "-star";
          if (seed % STAR_SEED_INTERVAL == 0) {
            runCase(databases, generator.generateCase(star), name, equalCases);
          } else if (seed % PADDED_KEY_SEED_INTERVAL == 0) {
            runCase(databases, generator.generatePaddedKeyCase(star), name, equalCases);
          }
        }
        repeatWithCache(databases, equalCases, ~schemaSeed);
        if (hasRuleQueries()
            && (first == options.firstSeed() || schemaSeed % RULE_SCHEMA_INTERVAL == 0)) {
          runRuleQueries(databases, first, prefix);
        }
      }
    }
    return null;
  }

  /**
   * Forces each shape that has not run yet in further queries, until it runs. So a run fails only
   * for a shape that the generators do not reach, and not for a rare one.
   */
  private void runUnusedShapes(Reference reference) throws SQLException, IOException {
    String prefix = "f" + Long.toUnsignedString(options.firstSeed()) + "_";
    try (DatabasePair databases = new DatabasePair(cluster.connect(), reference.connect())) {
      List<GeneratedTable> tables = List.of();
      for (int index = 0; index < MAX_EXTRA_QUERY_COUNT && getFailureCount() == 0; index++) {
        List<String> shapes = coverage.findUnusedShapes();
        if (shapes.isEmpty()) {
          return;
        }
        long seed = options.firstSeed() + index;
        boolean isStar = index / EXTRA_QUERIES_PER_SCHEMA % 2 == 0;
        if (index % EXTRA_QUERIES_PER_SCHEMA == 0) {
          tables =
              isStar
                  ? new StarGenerator(new Choices(~seed), prefix).generateTables()
                  : new SchemaGenerator(new Choices(~seed), prefix).generateTables();
        }
        TestCase testCase =
            isStar
                ? new StarGenerator(new Choices(seed), prefix).generateCase(tables)
                : drawCase(databases, tables, seed);
        for (String shape : shapes) {
          runCase(
              databases,
              ShapeCoverage.forceShape(testCase, shape),
              "seed-" + seed + "-" + shape,
              new HashMap<>());
        }
      }
    }
  }

  private TestCase drawCase(DatabasePair databases, List<GeneratedTable> tables, long seed)
      throws SQLException {
    Choices choices = new Choices(seed);
    TestCase testCase = generateCase(choices, tables);
    // An empty answer shows few faults, and about half of all drawn queries have one.
    return databases.returnsRows(testCase) ? testCase : generateCase(choices, tables);
  }

  private void runCase(
      DatabasePair databases, TestCase testCase, String name, Map<String, TestCase> equalCases)
      throws SQLException, IOException {
    runCase(databases, testCase, name, equalCases, null);
  }

  /**
   * Adds {@code testCase} to {@code equalCases} if both databases give the same answer. It may then
   * run again without one of the rules that fired, which is {@code testedRule} if that did.
   */
  private void runCase(
      DatabasePair databases,
      TestCase testCase,
      String name,
      Map<String, TestCase> equalCases,
      @Nullable Optimization testedRule)
      throws SQLException, IOException {
    List<Optimization> firedRules = new ArrayList<>();
    Outcome outcome = databases.run(testCase);
    if (outcome.verdict().isEqual()) {
      equalCases.put(name, testCase);
      outcome = databases.profileCase(testCase, coverage, firedRules::addAll).orElse(outcome);
    }
    countOutcome(outcome);
    if (outcome.verdict().isFailure()) {
      shrinkFailure(databases, testCase, name, outcome);
    }
    Optional<Optimization> rule = ruleCoverage.addQuery(firedRules, testedRule);
    if (rule.isPresent()) {
      repeatWithoutRule(databases, testCase, name, rule.get());
    }
  }

  private void repeatWithoutRule(
      DatabasePair databases, TestCase testCase, String name, Optimization rule)
      throws SQLException, IOException {
    String ruleName = RuleCoverage.formatName(rule);
    TestCase repetition = testCase.withDisabledOptimization(ruleName);
    Outcome outcome = databases.run(repetition);
    if (outcome.verdict().isEqual()) {
      ruleCoverage.addRepetition(rule);
    } else if (outcome.verdict().isFailure()) {
      countOutcome(outcome);
      shrinkFailure(databases, repetition, name + "-without-" + ruleName, outcome);
    }
  }

  private void shrinkFailure(
      DatabasePair databases, TestCase testCase, String name, Outcome outcome)
      throws SQLException, IOException {
    Path file = writeFailure(name, testCase, outcome);
    Files.writeString(file, new Shrinker(databases::run, testCase, outcome).shrink());
  }

  /** Runs each query of {@code rules.grammar} with and without its rule, and through the cache. */
  private void runRuleQueries(DatabasePair databases, long seed, String prefix)
      throws SQLException, IOException {
    RuleGenerator generator = new RuleGenerator(new Choices(seed), prefix + "r_");
    List<GeneratedTable> tables = generator.generateTables();
    Map<String, TestCase> equalCases = new LinkedHashMap<>();
    for (Optimization rule : RuleCoverage.RULES) {
      List<TestCase> cases = generator.generateCases(rule, tables);
      for (int index = 0; index < cases.size() && getFailureCount() < MAX_FAILURE_COUNT; index++) {
        String name = "seed-%d-%s-%d".formatted(seed, RuleCoverage.formatName(rule), index);
        runCase(databases, cases.get(index), name, equalCases, rule);
      }
    }
    repeatWithCache(databases, equalCases, seed);
  }

  /** Repeats {@code cases}, which share their tables, after each of a series of changes. */
  private void repeatWithCache(DatabasePair databases, Map<String, TestCase> cases, long seed)
      throws SQLException, IOException {
    if (cases.isEmpty()) {
      return;
    }
    List<GeneratedTable> tables = cases.values().iterator().next().tables();
    List<ChangeGenerator.Step> steps = databases.generateChanges(seed, tables);
    Set<String> failedNames = new HashSet<>();
    for (int index = 0; index < steps.size() && getFailureCount() < MAX_FAILURE_COUNT; index++) {
      databases.applyChanges(steps.get(index));
      for (String name : cases.keySet().stream().filter(not(failedNames::contains)).toList()) {
        Sql query = Objects.requireNonNull(cases.get(name)).query();
        Outcome outcome = databases.runCached(query, cacheCoverage);
        if (outcome.verdict().isFailure()) {
          countOutcome(outcome);
          failedNames.add(name);
          writeFailure(
              name + "-cached",
              createCachedCase(tables, steps.subList(0, index + 1), query),
              new Outcome(
                  outcome.verdict(), "after " + steps.get(index).name() + ": " + outcome.detail()));
        }
      }
    }
  }

  /** Returns a case whose script runs {@code query} after each of {@code steps}. */
  private static TestCase createCachedCase(
      List<GeneratedTable> tables, List<ChangeGenerator.Step> steps, Sql query) {
    List<String> statements = new ArrayList<>(List.of(DatabasePair.ENABLE_CACHE));
    for (ChangeGenerator.Step step : steps) {
      statements.addAll(step.statements());
      statements.add(query.toString());
    }
    return new TestCase(tables, statements, query);
  }

  private Path writeFailure(String name, TestCase testCase, Outcome outcome) throws IOException {
    Path file = Files.createDirectories(options.outputDirectory()).resolve(name + ".sql");
    output.println(file + ": " + outcome.verdict() + ": " + outcome.detail());
    return Files.writeString(file, testCase.formatScript(outcome.detail()));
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
