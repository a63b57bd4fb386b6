package dev.trivet.benchmark.differential;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Finds the expressions of a script that a database need not evaluate on every row. */
record SkippedOperands(ScriptRunner runner, Script script) {
  /** The constructs whose result may not need an operand, or one of its rows. */
  private static final Pattern LAZY_CONSTRUCT =
      Pattern.compile(
          "(?i)\\b(CASE|coalesce|AND|OR|IN|ANY|SOME|ALL|BETWEEN|EXISTS|ROW|count|pg_typeof"
              + "|FILTER|OVER|HAVING|JOIN|LIMIT|FETCH|VIEW|WITH|WHERE(?! id = \\d+ *$))\\b"
              + "|\\( ?SELECT\\b|,.*\\) ?([<=>]|IS\\b)");

  /** The constructs that always need their first operand. */
  private static final Pattern EAGER_FIRST_OPERAND =
      Pattern.compile("\\(*(CASE WHEN _ THEN|coalesce\\(_,)");

  List<Sql> listExpressions() throws SQLException {
    List<Sql> skipped = new ArrayList<>();
    collectExpressions(script.body(), skipped);
    return skipped;
  }

  /** Without a lazy construct, only a NULL operand lets a call omit the others. */
  private void collectExpressions(Sql node, List<Sql> skipped) throws SQLException {
    String text = Script.formatWithoutOperands(node);
    List<Sql> operands = Script.findOperands(node).toList();
    boolean isLazy = LAZY_CONSTRUCT.matcher(text).find() || hasNull(operands);
    int eagerCount = EAGER_FIRST_OPERAND.matcher(text).lookingAt() ? 1 : 0;
    for (int index = 0; index < operands.size(); index++) {
      Sql operand = operands.get(index);
      if (isLazy && index >= eagerCount) {
        skipped.add(operand);
        skipped.addAll(script.withBody(operand).listExpressions());
      } else {
        collectExpressions(operand, skipped);
      }
    }
  }

  private boolean hasNull(List<Sql> operands) throws SQLException {
    for (Sql operand : operands) {
      Script probe = script.createProbe(Sql.of("((%s) IS NULL)::text", operand));
      if (runner.run(probe).getLast().expected().rows().contains(List.of("true"))) {
        return true;
      }
    }
    return false;
  }
}
