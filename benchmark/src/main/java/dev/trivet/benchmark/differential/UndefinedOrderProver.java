package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.differential.Comparison.Kind;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Accepts a difference in errors only with a witness: a variant of the script for which PostgreSQL
 * itself gives Trivet's result.
 *
 * @param comparisons those of the script's statements, up to the one that differs
 */
record UndefinedOrderProver(ScriptRunner runner, Script script, List<Comparison> comparisons) {
  private static final Set<Kind> ERROR_KINDS =
      Set.of(Kind.MISSING_ERROR, Kind.UNEXPECTED_ERROR, Kind.WRONG_SQLSTATE);

  /** The classes "cardinality violation" and "data exception". */
  private static final String EVALUATION_ERRORS = "2[12].*";

  /** Each row is first once and last once. A temporary table hides the one with its name. */
  private static final List<String> ROW_ORDERS =
      IntStream.range(0, ScriptGenerator.SAMPLE_ROW_COUNT)
          .mapToObj(
              "CREATE TEMPORARY TABLE samples AS TABLE samples ORDER BY id < %d, id"::formatted)
          .toList();

  private static final List<String> PLAN_SETTINGS =
      List.of(
          "SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_hashagg = off",
          "SET enable_hashjoin = off; SET enable_nestloop = off",
          "SET enable_mergejoin = off; SET enable_nestloop = off; SET enable_sort = off",
          "CREATE INDEX ON samples (id); CREATE INDEX ON samples ((id + 5)); SET enable_seqscan = off;"
              + " SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_material = off");

  private static final Pattern QUANTIFIED_COMPARISON =
      Pattern.compile(
          "SELECT (.+) (?:(NOT )?IN|(\\S+) (ANY|SOME|ALL)) \\((SELECT .+ WHERE id < [1-9])\\)( AS v .+)");

  private static final List<String> NO_PREPARATION = List.of("");

  /** Returns the last comparison, as {@link Kind#UNDEFINED_ORDER} if it has a witness. */
  Comparison classifyDifference() throws SQLException {
    Comparison difference = comparisons.getLast();
    if (!ERROR_KINDS.contains(difference.kind())) {
      return difference;
    }
    if (difference.kind() == Kind.WRONG_SQLSTATE && hasInvalidOperand()) {
      return difference.withWitness("an operand that is invalid without being evaluated");
    }
    if (hasWitness(ROW_ORDERS, listStatements(script))) {
      return difference.withWitness("another order of the stored rows");
    }
    // An error of Trivet alone is a fault, unless the same plan of PostgreSQL can raise it.
    if (difference.kind() == Kind.UNEXPECTED_ERROR) {
      return difference;
    }
    if (hasWitness(PLAN_SETTINGS, listStatements(script))) {
      return difference.withWitness("another plan");
    }
    // Another text can be valid where the statement is not, so it explains only errors of
    // evaluation.
    if (!Stream.of(difference.expected(), difference.actual())
        .allMatch(result -> !result.isError() || result.sqlState().matches(EVALUATION_ERRORS))) {
      return difference;
    }
    for (Sql operand : script.listExpressions()) {
      for (Sql variant : OperandVariants.listVariants(operand)) {
        if (hasWitness(NO_PREPARATION, listStatements(script.replaceOperand(operand, variant)))) {
          return difference.withWitness("an equivalent operand");
        }
      }
    }
    Script twoValued = script.withBody(TwoValuedConditions.rewriteStatements(script.body()));
    if (hasWitness(NO_PREPARATION, listStatements(twoValued))) {
      return difference.withWitness("a condition's conjunct written with IS TRUE");
    }
    for (String variant : listComparisonVariants(listStatements(script).getLast())) {
      if (hasWitness(NO_PREPARATION, replaceLast(variant))) {
        return difference.withWitness("an equivalent comparison");
      }
    }
    return difference.kind() == Kind.WRONG_SQLSTATE && hasIndependentError()
        ? difference.withWitness("a second error of the statement")
        : difference;
  }

  /** Returns whether Trivet's error arises in parse analysis, which is all that a view does. */
  private boolean hasInvalidOperand() throws SQLException {
    String statement = listStatements(script).getLast();
    for (Sql expression : script.listExpressions()) {
      String view = "CREATE TEMPORARY VIEW probe AS " + formatProbe(expression);
      if (statement.contains(expression.toString())
          && hasWitness(NO_PREPARATION, replaceLast(view))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether Trivet's error is that of an outermost expression, such as a select item. */
  private boolean hasIndependentError() throws SQLException {
    String statement = listStatements(script).getLast();
    for (Sql expression : Script.findOperands(script.body()).toList()) {
      if (statement.contains(expression.toString()) && failsOnNeededRow(statement, expression)) {
        return true;
      }
    }
    return false;
  }

  private boolean failsOnNeededRow(String statement, Sql expression) throws SQLException {
    Matcher filtered =
        Pattern.compile(Pattern.quote("SELECT " + expression) + " FROM samples WHERE id < \\d+")
            .matcher(statement);
    if (filtered.find()) {
      return hasWitness(ROW_ORDERS, replaceLast(filtered.group()));
    }
    if (!statement.matches("(?s).* (FILTER|OVER|ON a\\.id) .*|SELECT CASE .*")) {
      return hasWitness(ROW_ORDERS, replaceLast(formatProbe(expression)));
    }
    // These statements skip some rows, so they run with the expression NULL on all rows but one.
    for (int id = 0; id < ScriptGenerator.SAMPLE_ROW_COUNT; id++) {
      Script variant =
          script.replaceOperand(
              expression, Sql.of("CASE WHEN id = " + id + " THEN %s END", expression));
      if (hasWitness(NO_PREPARATION, listStatements(variant))) {
        return true;
      }
    }
    return false;
  }

  private String formatProbe(Sql expression) {
    return script.createProbe(expression).listStatements().getLast();
  }

  /** Returns statements that differ from {@code statement} by an equivalent comparison. */
  private static List<String> listComparisonVariants(String statement) {
    Matcher quantified = QUANTIFIED_COMPARISON.matcher(statement);
    if (quantified.matches()) {
      return List.of(expandQuantifier(quantified, "l"), expandQuantifier(quantified, "r"));
    }
    return Stream.of("a.k", "b.k")
        .map(
            key ->
                statement.replace(
                    "ON a.k = b.k", "ON CASE WHEN " + key + " IS NOT NULL THEN a.k = b.k END"))
        .toList();
  }

  /**
   * Over one or more rows, ANY is the maximum in the order false, NULL, true, and ALL the minimum.
   */
  private static String expandQuantifier(Matcher quantified, String testedOperand) {
    boolean isNotIn = quantified.group(2) != null;
    String operator = Objects.requireNonNullElse(quantified.group(3), isNotIn ? "<>" : "=");
    return ("SELECT (SELECT %1$s FROM (SELECT %2$s) x (l), (%3$s) y (r)"
            + " ORDER BY coalesce(2 * %1$s::integer, 1) %4$s LIMIT 1)%5$s")
        .formatted(
            "CASE WHEN %s IS NOT NULL THEN l %s r END".formatted(testedOperand, operator),
            quantified.group(1),
            quantified.group(5),
            isNotIn || "ALL".equals(quantified.group(4)) ? "ASC" : "DESC",
            quantified.group(6));
  }

  private boolean hasWitness(List<String> preparations, List<String> statements)
      throws SQLException {
    for (String preparation : preparations) {
      if (runner.isReferenceResult(preparation, statements, comparisons.getLast().actual())) {
        return true;
      }
    }
    return false;
  }

  /** Returns the statement of {@code variant} that differs, after those that succeeded. */
  private List<String> listStatements(Script variant) {
    return IntStream.range(0, comparisons.size())
        .filter(index -> comparisons.get(index).kind() != Kind.EQUAL_ERROR)
        .mapToObj(variant.listStatements()::get)
        .toList();
  }

  private List<String> replaceLast(String statement) {
    List<String> statements = new ArrayList<>(listStatements(script));
    statements.set(statements.size() - 1, statement);
    return statements;
  }
}
