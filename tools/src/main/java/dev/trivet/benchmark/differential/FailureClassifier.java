package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.differential.Comparison.Kind;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Runs further statements to tell a fault from a difference that PostgreSQL leaves open. */
record FailureClassifier(ScriptRunner runner, Script script, Comparison comparison) {
  private static final Pattern CONDITIONAL = Pattern.compile("CASE|coalesce");
  private static final String DATA_ERROR_CLASS = "22";

  /** IANA's links since release 2024b. Debian's build keeps the zones' own earlier histories. */
  private static final Map<String, String> ZONE_LINKS =
      Map.of(
          "'CET'",
          "'Europe/Brussels'",
          "'EET'",
          "'Europe/Athens'",
          "'EST'",
          "'America/Panama'",
          "'EST5EDT'",
          "'America/New_York'");

  Kind classify(boolean isConstantCall) throws SQLException {
    if (isEvaluationOrder(isConstantCall)) {
      return Kind.EVALUATION_ORDER;
    }
    return isZoneLink() ? Kind.ZONE_DATABASE : comparison.kind();
  }

  private boolean isZoneLink() throws SQLException {
    String body = script.body().toString().replace("PST8PDT", "America/Los_Angeles");
    for (Map.Entry<String, String> link : ZONE_LINKS.entrySet()) {
      body = body.replace("SET TIME ZONE " + link.getKey(), "SET TIME ZONE " + link.getValue());
    }
    Script linked =
        new Script(ZONE_LINKS.getOrDefault(script.zone(), script.zone()), Sql.ofText(body));
    if (comparison.kind() != Kind.WRONG_VALUE || linked.toString().equals(script.toString())) {
      return false;
    }
    List<Comparison> results = runner.run(linked);
    return results.getLast().isEqual()
        && results.stream().map(Comparison::actual).anyMatch(comparison.actual()::equals);
  }

  /**
   * SQL does not say which operands and rows are evaluated first, or at all, except that a
   * conditional guards its branches.
   */
  private boolean isEvaluationOrder(boolean isConstantCall) throws SQLException {
    String expected = comparison.expected().sqlState();
    String actual = comparison.actual().sqlState();
    return switch (comparison.kind()) {
      case MISSING_ERROR -> isOperandError(expected);
      case UNEXPECTED_ERROR ->
          !CONDITIONAL.matcher(script.toString()).find() && isOperandError(actual);
      case WRONG_SQLSTATE ->
          expected.startsWith(DATA_ERROR_CLASS)
              && actual.matches("(22|42)...")
              && (!isConstantCall || isOperandError(expected));
      default -> false;
    };
  }

  /** Returns whether an operand by itself raises this data error in both databases. */
  private boolean isOperandError(String sqlState) throws SQLException {
    if (!sqlState.startsWith(DATA_ERROR_CLASS)) {
      return false;
    }
    for (Sql expression : script.listExpressions()) {
      Comparison result = runner.run(script.createProbe(expression)).getLast();
      if (result.kind() == Kind.EQUAL_ERROR && result.actual().sqlState().equals(sqlState)) {
        return true;
      }
    }
    return false;
  }
}
