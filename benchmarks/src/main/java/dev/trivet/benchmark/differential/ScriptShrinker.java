package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.differential.Comparison.Kind;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;

/** Reduces a failing script, if possible to one call on constants. */
final class ScriptShrinker {
  private static final int MAX_ATTEMPT_COUNT = 60;

  private final ScriptRunner runner;
  private final SampleTables tables;
  private Script smallest;
  private Comparison comparison;

  /** A script, and the comparison of the last statement that it ran. */
  record Finding(Script script, Comparison comparison) {}

  ScriptShrinker(ScriptRunner runner, SampleTables tables, Script script, Comparison comparison) {
    this.runner = runner;
    this.tables = tables;
    this.smallest = script;
    this.comparison = comparison;
  }

  Finding shrink() throws SQLException {
    boolean isExpression = isolateExpression();
    applyReductions();
    boolean isConstantCall = (isolateExpression() || isExpression) && inlineColumns();
    tryScript(new Script("'UTC'", smallest.body()));
    return new Finding(
        smallest,
        comparison.withKind(
            new FailureClassifier(runner, smallest, comparison).classify(isConstantCall)));
  }

  /** Finds the shortest expression that fails by itself, in at least as severe a way. */
  private boolean isolateExpression() throws SQLException {
    for (Sql expression : smallest.listExpressions()) {
      Script probe = smallest.createProbe(expression);
      Comparison result = runner.run(probe).getLast();
      if (result.getSignature().equals(comparison.getSignature())
          || result.kind() == Kind.WRONG_VALUE
          || result.kind() == Kind.WRONG_TYPE) {
        smallest = probe;
        comparison = result;
        return true;
      }
    }
    return false;
  }

  private void applyReductions() throws SQLException {
    List<Sql> variants = smallest.body().listVariants();
    int index = 0;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && index < variants.size(); attempt++) {
      if (tryScript(smallest.withBody(variants.get(index)))) {
        variants = smallest.body().listVariants();
      } else {
        index++;
      }
    }
  }

  private boolean inlineColumns() throws SQLException {
    Matcher source = smallest.matchSingleRow();
    List<Map<String, String>> rows = tables.samples();
    if (source.find()) {
      rows =
          List.of(
              (source.group(1).equals("samples") ? rows : tables.extremes())
                  .get(Integer.parseInt(source.group(2))));
    }
    Sql expression = smallest.body().children().getFirst();
    for (Map<String, String> row : rows) {
      if (tryScript(smallest.withBody(Sql.of("SELECT %s AS v", replaceColumns(expression, row))))) {
        return true;
      }
    }
    return false;
  }

  private static Sql replaceColumns(Sql node, Map<String, String> row) {
    String constant = row.get(node.format());
    return constant != null
        ? Sql.ofText(constant)
        : new Sql(
            node.format(),
            node.children().stream().map(child -> replaceColumns(child, row)).toList(),
            List.of());
  }

  private boolean tryScript(Script candidate) throws SQLException {
    Comparison result = runner.run(candidate).getLast();
    if (!result.getSignature().equals(comparison.getSignature())) {
      return false;
    }
    smallest = candidate;
    comparison = result;
    return true;
  }
}
