package dev.trivet.benchmark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.differential.Comparison.Kind;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("external")
class FailureClassifierTest {
  /** Each template takes a failing operand, and optionally a conditional. */
  private static final Map<String, Kind> EXPECTED_KINDS =
      Map.of(
          "abs(%s)", Kind.MISSING_ERROR,
          "abs(%s) + %s", Kind.MISSING_ERROR,
          "coalesce(%s, %s)", Kind.MISSING_ERROR,
          "coalesce(nullif(id, 0), %s, %s)", Kind.EVALUATION_ORDER);

  @Test
  void excusesAMissingErrorOnlyInAnOperandThatAConstructCanSkip() throws IOException, SQLException {
    Grammar grammar = new Grammar();
    try (PostgresServer server = PostgresServer.start();
        PostgresServer otherServer = PostgresServer.start();
        ScriptRunner runner = new ScriptRunner(otherServer.connect(), server.connect())) {
      runner.createTables(grammar, new ScriptGenerator(grammar, 0).generateTables());
      for (Map.Entry<String, Kind> expected : EXPECTED_KINDS.entrySet()) {
        assertThat(classifyMissingError(runner, expected.getKey()))
            .as("%s", expected.getKey())
            .isEqualTo(expected.getValue());
      }
    }
  }

  private static Kind classifyMissingError(ScriptRunner runner, String template)
      throws SQLException {
    Script empty = new Script("'UTC'", Sql.EMPTY);
    Sql quotient = Script.markCall(Sql.of("1 / id"));
    Sql conditional = Script.markCall(Sql.of("coalesce(id, 0)"));
    Script failing = empty.createProbe(Script.markCall(Sql.of(template, quotient, conditional)));
    Comparison missingError =
        new Comparison(
            Kind.MISSING_ERROR,
            "",
            runner.run(failing).getLast().expected(),
            runner.run(empty.createProbe(Sql.of("id"))).getLast().actual());
    return new FailureClassifier(runner, failing, missingError).classify(false);
  }
}
