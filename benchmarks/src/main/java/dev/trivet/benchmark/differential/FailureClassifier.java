package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.differential.Comparison.Kind;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Runs further statements to tell a fault from a difference that PostgreSQL leaves open. */
record FailureClassifier(ScriptRunner runner, Script script, Comparison comparison) {
  private static final Pattern CONDITIONAL = Pattern.compile("CASE|coalesce");
  private static final Pattern ELEMENT_TYPE =
      Pattern.compile("(?<=::)[a-z ]+(\\([0-9,]+\\))?(?=\\[])|real|double precision");

  private static final String DATA_ERROR_CLASS = "22";

  Kind classify(boolean isConstantCall) throws SQLException {
    return isEvaluationOrder(isConstantCall) ? Kind.EVALUATION_ORDER : comparison.kind();
  }

  /**
   * SQL does not say which operands and rows are evaluated first, or at all, except that a
   * conditional guards its branches.
   */
  private boolean isEvaluationOrder(boolean isConstantCall) throws SQLException {
    String expected = comparison.expected().sqlState();
    String actual = comparison.actual().sqlState();
    return switch (comparison.kind()) {
      case MISSING_ERROR ->
          expected.startsWith(DATA_ERROR_CLASS)
              && isOperandError(
                  expected, addCasts(new SkippedOperands(runner, script).listExpressions()));
      case UNEXPECTED_ERROR ->
          actual.startsWith(DATA_ERROR_CLASS) && isOperandError(actual, listUnguardedOperands());
      case WRONG_SQLSTATE ->
          isSecondError(expected, actual, isConstantCall)
              || isSecondError(actual, expected, isConstantCall);
      default -> false;
    };
  }

  private boolean isSecondError(String sqlState, String otherSqlState, boolean isConstantCall)
      throws SQLException {
    return otherSqlState.matches("(22|42)...")
        && ((sqlState.startsWith(DATA_ERROR_CLASS) && !isConstantCall)
            || isOperandError(sqlState, listOperands()));
  }

  private List<Sql> listOperands() {
    return addCasts(script.listExpressions());
  }

  private List<Sql> listUnguardedOperands() {
    return CONDITIONAL.matcher(script.toString()).find()
        ? Script.findOperands(script.body()).toList()
        : listOperands();
  }

  /** Returns whether one of {@code operands} by itself raises this error in both databases. */
  private boolean isOperandError(String sqlState, List<Sql> operands) throws SQLException {
    for (Sql operand : operands) {
      Comparison result = runner.run(script.createProbe(operand)).getLast();
      if (hasError(result, sqlState)
          || (result.expected().isError() && failsOnSomeRow(operand, sqlState))) {
        return true;
      }
    }
    return false;
  }

  /** Adds the casts that are not written as operands: to an array's type, and to a float. */
  private List<Sql> addCasts(List<Sql> expressions) {
    List<Sql> operands = new ArrayList<>(expressions);
    ELEMENT_TYPE
        .matcher(script.toString())
        .results()
        .map(MatchResult::group)
        .distinct()
        .forEach(
            type ->
                expressions.forEach(
                    operand -> operands.add(Sql.of("CAST(%s AS " + type + ")", operand))));
    return operands;
  }

  /** One row's error can hide another's. */
  private boolean failsOnSomeRow(Sql operand, String sqlState) throws SQLException {
    for (int id = 0;
        id < ScriptGenerator.SAMPLE_ROW_COUNT && !script.matchSingleRow().find();
        id++) {
      Script probe = script.withBody(Sql.of("SELECT %s FROM samples WHERE id = " + id, operand));
      if (hasError(runner.run(probe).getLast(), sqlState)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasError(Comparison result, String sqlState) {
    return (result.kind() == Kind.EQUAL_ERROR || result.kind() == Kind.REFUSED)
        && result.expected().sqlState().equals(sqlState);
  }
}
