package dev.trivet.benchmark.differential;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.differential.Comparison.Kind;
import dev.trivet.benchmark.differential.ScriptShrinker.Finding;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.execution.window.WindowFunctions;
import dev.trivet.expression.function.FunctionRegistry;
import dev.trivet.loader.SqlUrl;
import dev.trivet.optimizer.incremental.DerivedPlans;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScriptTesterTest {
  private final Grammar grammar = new Grammar();

  @Test
  void generatesEveryRegisteredFunction() {
    Pattern separator = Pattern.compile("[ (),]+");
    Set<String> tokens =
        LongStream.range(0, 30_000)
            .mapToObj(seed -> new ScriptGenerator(grammar, seed).generateScript().toString())
            .flatMap(script -> separator.splitAsStream(script.toLowerCase(Locale.ROOT)))
            .collect(toSet());
    Set<String> missingNames = new HashSet<>(FunctionRegistry.listNames());
    missingNames.addAll(AggregateFunctions.NAMES);
    missingNames.addAll(WindowFunctions.NAMES);
    missingNames.removeAll(tokens);

    assertThat(missingNames)
        .as("functions without a line in expressions.grammar or scripts.grammar")
        .containsExactlyInAnyOrderElementsOf(FunctionRegistry.INTERNAL_NAMES);
  }

  @Test
  @Tag("external")
  void generatedScriptsMatchPostgresql(@TempDir Path directory) throws IOException {
    long internalErrorCount = DerivedPlans.getInternalErrorCount();
    try (InProcessCluster cluster =
        InProcessCluster.start(directory, InProcessOptions.ofWorkers(2))) {
      DifferentialTester.Options options =
          new DifferentialTester.Options(
              Reference.Kind.POSTGRESQL, 0, 3000, 5, Path.of("target", "differential"));
      ScriptTester tester = new ScriptTester(SqlUrl.parse(cluster.getUrl()), options, System.out);
      DifferentialTester.Report report = tester.run();

      assertThat(report.failureCount()).as("failures, written to target/differential").isZero();
      assertThat(report.nonEmptyCount()).isGreaterThan(2000);
      assertThat(tester.findUnusedCacheOutcomes()).as("cache outcomes of no query").isEmpty();
      assertThat(DerivedPlans.getInternalErrorCount())
          .as("errors of derived plans")
          .isEqualTo(internalErrorCount);
    }
  }

  @Test
  @Tag("external")
  void shrinksDifferenceToOneCallOnConstants() throws IOException, SQLException {
    SampleTables tables = new ScriptGenerator(grammar, 0).generateTables();
    Sql quotient = Script.markCall(Sql.of("%s / 3", Script.markLeaf(Sql.of("c_double"))));
    Script script =
        new Script(
            "'CET'",
            Sql.of("SELECT max(%s) FROM samples", Script.markCall(Sql.of("abs(%s)", quotient))));
    try (PostgresServer server = PostgresServer.start();
        PostgresServer otherServer = PostgresServer.start();
        Connection faulty = otherServer.connect();
        ScriptRunner runner = new ScriptRunner(faulty, server.connect())) {
      Jdbc.execute(faulty, "SET extra_float_digits = -5");
      runner.createTables(grammar, tables);

      Finding finding =
          new ScriptShrinker(runner, tables, script, runner.run(script).getLast()).shrink();

      assertThat(finding.comparison().kind()).isEqualTo(Kind.WRONG_VALUE);
      assertThat(finding.script().toString())
          .matches("SET TIME ZONE 'UTC'; SELECT \\('[-.0-9]+'::double precision / 3\\) AS v;");
    }
  }
}
