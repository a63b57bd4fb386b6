package dev.trivet.benchmark;

import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody.SelectBlock;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.SqlParser;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares an answer with the reference: as a multiset of rows, and as a sequence in the columns of
 * the query's ORDER BY. Values must be equal, except where the reference is floating-point.
 */
public final class AnswerVerifier {
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private final Answer expected;
  private final List<List<@Nullable String>> sortedExpectedRows;
  private final List<Integer> orderColumns;

  public AnswerVerifier(String sql, Answer expected) {
    this.expected = expected;
    sortedExpectedRows = sortRows(expected);
    orderColumns = findOrderColumns(sql, expected.columnNames());
  }

  /** Runs {@code sql}, and keeps as much of its result as {@link #findDifference} needs. */
  public Answer fetchAnswer(Connection connection, String sql) throws SQLException {
    return expected.holdsChecksum()
        ? Answer.fetchChecksum(connection, sql)
        : Answer.fetch(connection, sql);
  }

  /** Describes the first difference, or returns empty if the answer is right. */
  public Optional<String> findDifference(Answer actual) {
    if (expected.holdsChecksum()) {
      Answer checksum = actual.toChecksum();
      return checksum.rows().equals(expected.rows())
          ? Optional.empty()
          : Optional.of(
              "expected the row count and checksum %s, got %s"
                  .formatted(expected.rows().getFirst(), checksum.rows().getFirst()));
    }
    if (actual.columnNames().size() != expected.columnNames().size()) {
      return Optional.of(
          "expected columns " + expected.columnNames() + ", got " + actual.columnNames());
    }
    if (actual.rows().size() != expected.rows().size()) {
      return Optional.of(
          "expected " + expected.rows().size() + " rows, got " + actual.rows().size());
    }
    List<Integer> allColumns = IntStream.range(0, expected.columnNames().size()).boxed().toList();
    return compareRows("sorted row", sortedExpectedRows, sortRows(actual), allColumns)
        .or(() -> compareRows("order at row", expected.rows(), actual.rows(), orderColumns));
  }

  private Optional<String> compareRows(
      String label,
      List<List<@Nullable String>> expectedRows,
      List<List<@Nullable String>> actualRows,
      List<Integer> columns) {
    for (int row = 0; row < expectedRows.size(); row++) {
      for (int column : columns) {
        if (!isEqual(column, expectedRows.get(row).get(column), actualRows.get(row).get(column))) {
          return Optional.of(
              "%s %d: expected %s, got %s"
                  .formatted(label, row + 1, expectedRows.get(row), actualRows.get(row)));
        }
      }
    }
    return Optional.empty();
  }

  private boolean isEqual(
      int column, @Nullable String expectedValue, @Nullable String actualValue) {
    if (expectedValue == null || actualValue == null) {
      return expectedValue == null && actualValue == null;
    }
    if (!expected.floatingPoint().get(column)) {
      return expectedValue.equals(actualValue);
    }
    double expectedNumber = Double.parseDouble(expectedValue);
    return Math.abs(Double.parseDouble(actualValue) - expectedNumber)
        <= RELATIVE_TOLERANCE * Math.abs(expectedNumber);
  }

  /** Sorts by the exact columns first, so that rounding cannot pair up the wrong rows. */
  private List<List<@Nullable String>> sortRows(Answer answer) {
    Comparator<List<@Nullable String>> exactOrder = (_, _) -> 0;
    Comparator<List<@Nullable String>> approximateOrder = exactOrder;
    for (int i = 0; i < expected.columnNames().size(); i++) {
      int column = i;
      if (expected.floatingPoint().get(column)) {
        Comparator<String> numeric = Comparator.comparingDouble(Float::parseFloat);
        approximateOrder =
            approximateOrder.thenComparing(row -> row.get(column), Comparator.nullsFirst(numeric));
      } else {
        exactOrder =
            exactOrder.thenComparing(
                row -> row.get(column), Comparator.nullsFirst(String::compareTo));
      }
    }
    return answer.rows().parallelStream()
        .sorted(exactOrder.thenComparing(approximateOrder))
        .toList();
  }

  /** Returns the leading ORDER BY keys that are result columns. Later keys cannot be checked. */
  private static List<Integer> findOrderColumns(String sql, List<String> columnNames) {
    Query query = ((Statement.Select) SqlParser.parse(sql).getFirst().statement()).query();
    List<Integer> columns = new ArrayList<>();
    for (Query.OrderItem item : query.order()) {
      int column = findColumn(item.expression(), query, columnNames);
      if (column < 0) {
        break;
      }
      columns.add(column);
    }
    return columns;
  }

  private static int findColumn(SqlExpression key, Query query, List<String> columnNames) {
    if (key instanceof SqlExpression.Literal ordinal) {
      return Integer.parseInt(ordinal.text()) - 1;
    }
    if (!(key instanceof SqlExpression.ColumnName name)) {
      return -1;
    }
    if (name.qualifiers().isEmpty() || !(query.body() instanceof SelectBlock select)) {
      return columnNames.indexOf(name.name());
    }
    for (int i = 0; i < select.items().size() && select.items().size() == columnNames.size(); i++) {
      if (select.items().get(i).expression() instanceof SqlExpression.ColumnName selected
          && selected.qualifiers().equals(name.qualifiers())
          && selected.name().equals(name.name())) {
        return i;
      }
    }
    return -1;
  }
}
