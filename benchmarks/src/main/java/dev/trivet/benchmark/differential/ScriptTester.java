package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.differential.Comparison.Kind;
import dev.trivet.benchmark.differential.DifferentialTester.Options;
import dev.trivet.benchmark.differential.DifferentialTester.Report;
import dev.trivet.benchmark.differential.ScriptShrinker.Finding;
import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Compares generated scripts with PostgreSQL. A seed alone decides a script and its tables. */
public final class ScriptTester {
  private static final int SCRIPTS_PER_TABLE_SEED = 200;
  private static final Pattern TABLE_QUERY =
      Pattern.compile("(?s)\\s*(SELECT|WITH|\\().*\\b(samples|extremes)\\b.*");

  /**
   * A reload of half of the rows, an append of the others, and an update that permutes the ids. The
   * reload has two loads, so that small aggregates store a state at once.
   */
  private static final List<String> TABLE_CHANGES =
      List.of(
          """
          CREATE TABLE {table}_rows AS SELECT * FROM {table}; TRUNCATE {table};
          INSERT INTO {table} SELECT * FROM {table}_rows WHERE id % 4 = 0;
          INSERT INTO {table} SELECT * FROM {table}_rows WHERE id % 4 = 1""",
          "INSERT INTO {table} SELECT * FROM {table}_rows WHERE id % 4 > 1",
          "UPDATE {table} SET id = (SELECT max(id) FROM {table}_rows) - id");

  private final SqlUrl cluster;
  private final Options options;
  private final PrintStream output;
  private final Grammar grammar = new Grammar();
  private final ScriptReport report = new ScriptReport();
  private final CacheCoverage cacheCoverage = new CacheCoverage();

  public ScriptTester(SqlUrl cluster, Options options, PrintStream output) {
    this.cluster = cluster;
    this.options = options;
    this.output = output;
  }

  /** Runs all scripts, and prints their failures and refusals by kind. */
  public Report run() throws IOException {
    try (PostgresServer reference = PostgresServer.start();
        ExecutorService clients = Executors.newFixedThreadPool(options.clientCount())) {
      defineAggregates(reference);
      LongStream.range(
              Math.floorDiv(options.firstSeed(), SCRIPTS_PER_TABLE_SEED),
              Math.ceilDiv(getEndSeed(), SCRIPTS_PER_TABLE_SEED))
          .mapToObj(tableSeed -> clients.submit(() -> runScripts(reference, tableSeed)))
          .toList()
          .forEach(Futures::await);
    }
    cacheCoverage.printCounts(output);
    return report.printSummary(output);
  }

  /** Returns those of {@code hit} and {@code incremental} that no query had as its outcome. */
  List<String> findUnusedCacheOutcomes() {
    return cacheCoverage.findUnusedOutcomes();
  }

  private static void defineAggregates(Reference reference) {
    try (Connection connection = reference.connect()) {
      PostgresServer.defineAggregates(connection);
    } catch (SQLException e) {
      throw SqlUrl.translateError(e);
    }
  }

  private long getEndSeed() {
    return options.firstSeed() + options.queryCount();
  }

  private @Nullable Void runScripts(Reference reference, long tableSeed)
      throws SQLException, IOException {
    SampleTables tables = new ScriptGenerator(grammar, ~tableSeed).generateTables();
    long firstSeed = Math.max(options.firstSeed(), tableSeed * SCRIPTS_PER_TABLE_SEED);
    long endSeed = Math.min(getEndSeed(), (tableSeed + 1) * SCRIPTS_PER_TABLE_SEED);
    try (ScriptRunner runner =
        new ScriptRunner(Jdbc.disableResultCache(cluster.connect()), reference.connect())) {
      runner.createTables(grammar, tables);
      Map<Long, Script> queries = new TreeMap<>();
      for (long seed = firstSeed; seed < endSeed; seed++) {
        Script script = new ScriptGenerator(grammar, seed).generateScript();
        if (runScript(runner, tables, script, seed).kind() == Kind.EQUAL && isTableQuery(script)) {
          queries.put(seed, script);
        }
      }
      repeatWithCache(runner, tables, queries);
    }
    return null;
  }

  private static boolean isTableQuery(Script script) {
    List<String> statements = script.listStatements();
    return statements.size() == 2 && TABLE_QUERY.matcher(statements.getLast()).matches();
  }

  /** Repeats {@code queries}, by seed, after each of {@link #TABLE_CHANGES}. */
  private void repeatWithCache(ScriptRunner runner, SampleTables tables, Map<Long, Script> queries)
      throws SQLException, IOException {
    runner.enableCache();
    List<String> statements = new ArrayList<>(List.of(DatabasePair.ENABLE_CACHE));
    for (String change : TABLE_CHANGES) {
      for (String tableName : List.of("samples", "extremes")) {
        statements.add(change.replace("{table}", tableName));
        runner.executeOnBoth(statements.getLast());
      }
      SampleTables changed = new SampleTables(tables.samples(), tables.extremes(), statements);
      for (Map.Entry<Long, Script> query : queries.entrySet()) {
        Script script = query.getValue();
        Comparison comparison = runner.run(script).getLast();
        if (comparison.kind() == Kind.EQUAL) {
          comparison = runner.repeatQuery(script, comparison, cacheCoverage);
        }
        if (comparison.kind().isFailure()) {
          Finding finding = new ScriptShrinker(runner, changed, script, comparison).shrink();
          recordFinding(finding, changed, query.getKey(), "-cached");
        }
      }
    }
  }

  /** Returns the comparison of the last statement that ran. */
  private Comparison runScript(ScriptRunner runner, SampleTables tables, Script script, long seed)
      throws SQLException, IOException {
    List<Comparison> comparisons = runner.run(script);
    Comparison last = comparisons.removeLast();
    // The first statement only sets the time zone.
    comparisons.stream().skip(1).forEach(report::countStatement);
    Finding finding =
        last.kind().isFailure()
            ? new ScriptShrinker(runner, tables, script, last).shrink()
            : new Finding(script, last);
    recordFinding(finding, tables, seed, "");
    return last;
  }

  private void recordFinding(Finding finding, SampleTables tables, long seed, String fileSuffix)
      throws IOException {
    report.countStatement(finding.comparison());
    if (finding.comparison().kind().isFailure() && report.addFailure(seed, finding)) {
      Files.writeString(
          Files.createDirectories(options.outputDirectory())
              .resolve("seed-" + seed + fileSuffix + ".sql"),
          "-- %s: %s\n%s%s;\n%s\n"
              .formatted(
                  finding.comparison().kind(),
                  finding.comparison().detail(),
                  tables.formatDefinitions(grammar),
                  String.join(";\n", tables.settings()),
                  finding.script()));
    }
  }
}
