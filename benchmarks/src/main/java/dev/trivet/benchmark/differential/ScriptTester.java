package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.Jdbc;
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
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Compares generated scripts with PostgreSQL. A seed alone decides a script and its tables. */
public final class ScriptTester {
  private static final int SCRIPTS_PER_TABLE_SEED = 200;

  private final SqlUrl cluster;
  private final Options options;
  private final PrintStream output;
  private final Grammar grammar = new Grammar();
  private final ScriptReport report = new ScriptReport();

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
    return report.printSummary(output);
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
      for (long seed = firstSeed; seed < endSeed; seed++) {
        runScript(runner, tables, seed);
      }
    }
    return null;
  }

  private void runScript(ScriptRunner runner, SampleTables tables, long seed)
      throws SQLException, IOException {
    Script script = new ScriptGenerator(grammar, seed).generateScript();
    List<Comparison> comparisons = runner.run(script);
    Comparison last = comparisons.removeLast();
    // The first statement only sets the time zone.
    comparisons.stream().skip(1).forEach(report::countStatement);
    Finding finding =
        last.kind().isFailure()
            ? new ScriptShrinker(runner, tables, script, last).shrink()
            : new Finding(script, last);
    report.countStatement(finding.comparison());
    if (finding.comparison().kind().isFailure() && report.addFailure(seed, finding)) {
      Files.writeString(
          Files.createDirectories(options.outputDirectory()).resolve("seed-" + seed + ".sql"),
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
