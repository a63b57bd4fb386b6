package dev.trivet.benchmark.differential;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.differential.Comparison.Kind;
import dev.trivet.benchmark.differential.StatementResult.Column;
import dev.trivet.columnar.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares two results by their exact text, column types and SQLSTATE. */
record ResultComparator(Connection reference, StatementResult expected, StatementResult actual) {
  private static final int MAX_DETAIL_LENGTH = 150;

  Comparison compare() throws SQLException {
    if (expected.isError() || actual.isError()) {
      return describe(classifyErrors(), expected.summarize(), actual.summarize());
    }
    if (!listTypes(expected, false).equals(listTypes(actual, false))) {
      return describe(Kind.WRONG_TYPE, listTypes(expected, false), listTypes(actual, false));
    }
    if (expected.rows().size() != actual.rows().size()) {
      return describe(Kind.WRONG_VALUE, expected.rows().size() + " rows", actual.rows().size());
    }
    for (int rowIndex = 0; rowIndex < expected.rows().size(); rowIndex++) {
      List<@Nullable String> expectedRow = expected.rows().get(rowIndex);
      List<@Nullable String> actualRow = actual.rows().get(rowIndex);
      for (int index = 0; index < expectedRow.size(); index++) {
        if (!isMatch(expected.columns().get(index), expectedRow.get(index), actualRow.get(index))) {
          return describe(Kind.WRONG_VALUE, expectedRow + " in row " + rowIndex, actualRow);
        }
      }
    }
    List<String> expectedTypes = listTypes(expected, true);
    List<String> actualTypes = listTypes(actual, true);
    return describe(
        expectedTypes.equals(actualTypes) ? Kind.EQUAL : Kind.WRONG_TYPE_MODIFIER,
        expectedTypes,
        actualTypes);
  }

  private Kind classifyErrors() {
    if (actual.sqlState().equals(SqlState.INTERNAL_ERROR.getCode())) {
      return Kind.INTERNAL_ERROR;
    }
    if (expected.sqlState().equals(actual.sqlState())) {
      return Kind.EQUAL_ERROR;
    }
    if (actual.sqlState().matches("0A000|54...")) {
      return Kind.REFUSED;
    }
    if (expected.sqlState().matches("0A000|54...|57014")) {
      return Kind.SKIPPED;
    }
    if (expected.sqlState().equals("42725")
        || expected.message().matches(".*(polymorphic type|for type json).*")) {
      return Kind.AMBIGUOUS_IN_POSTGRESQL;
    }
    if (!actual.isError()) {
      return Kind.MISSING_ERROR;
    }
    return expected.isError() ? Kind.WRONG_SQLSTATE : Kind.UNEXPECTED_ERROR;
  }

  /** The two labels mark what SQL leaves open; see {@code scripts.grammar}. */
  private boolean isMatch(Column column, @Nullable String left, @Nullable String right)
      throws SQLException {
    if (left == null || right == null || left.equals(right)) {
      return Objects.equals(left, right);
    }
    if (column.label().equals("representative")) {
      String query =
          "SELECT %s::%s = %s"
              .formatted(Jdbc.quoteLiteral(left), column.type(), Jdbc.quoteLiteral(right));
      return Jdbc.queryStrings(reference, query).equals(List.of("t"));
    }
    if (column.label().equals("summation") && column.type().startsWith("float")) {
      double tolerance = column.type().equals("float4") ? 1e-5 : 1e-10;
      double value = Double.parseDouble(left);
      return Math.abs(value - Double.parseDouble(right))
          <= tolerance * Math.max(1, Math.abs(value));
    }
    return false;
  }

  private static List<String> listTypes(StatementResult result, boolean withModifiers) {
    return result.columns().stream()
        .map(column -> column.type() + (withModifiers ? column.modifier() : ""))
        .toList();
  }

  private Comparison describe(Kind kind, Object expectedPart, Object actualPart) {
    String detail = "expected " + abbreviate(expectedPart) + ", got " + abbreviate(actualPart);
    return new Comparison(kind, detail, expected, actual);
  }

  private static String abbreviate(Object part) {
    String text = part.toString();
    return text.length() > MAX_DETAIL_LENGTH ? text.substring(0, MAX_DETAIL_LENGTH) + "..." : text;
  }
}
