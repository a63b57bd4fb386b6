package dev.trivet.sql.parser;

import dev.trivet.columnar.SqlState;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.parser.PostgresParser.GroupingElementContext;
import dev.trivet.sql.parser.PostgresParser.SelectBlockContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Expands a GROUP BY clause to its list of grouping sets. */
final class GroupingSetBuilder {
  private static final List<List<SqlExpression>> EMPTY_SET_ONLY = List.of(List.of());

  private final ExpressionBuilder expressions;

  GroupingSetBuilder(ExpressionBuilder expressions) {
    this.expressions = expressions;
  }

  List<List<SqlExpression>> build(SelectBlockContext select) {
    if (select.groupingElement().isEmpty()) {
      return List.of();
    }
    if (select.quantifier() != null && select.quantifier().all == null) {
      throw SqlException.unsupported("GROUP BY DISTINCT", Tokens.getPosition(select.quantifier()));
    }
    SqlLimits.checkColumnCount(select.groupingElement().size());
    List<List<SqlExpression>> sets = EMPTY_SET_ONLY;
    for (GroupingElementContext element : select.groupingElement()) {
      sets = multiply(sets, expand(element));
    }
    return sets;
  }

  private List<List<SqlExpression>> expand(GroupingElementContext element) {
    if (element.expression() != null) {
      return List.of(flatten(expressions.build(element.expression())));
    }
    if (element.expressions() != null) {
      List<SqlExpression> keys = expressions.buildAll(element.expressions());
      SqlLimits.checkColumnCount(keys.size());
      return element.rollup != null ? expandRollup(keys) : expandCube(keys);
    }
    List<List<SqlExpression>> sets = new ArrayList<>();
    for (GroupingElementContext nested : element.groupingElement()) {
      sets.addAll(expand(nested));
      checkSetCount(sets.size());
    }
    return sets.isEmpty() ? EMPTY_SET_ONLY : sets;
  }

  private static List<List<SqlExpression>> expandRollup(List<SqlExpression> keys) {
    List<List<SqlExpression>> sets = new ArrayList<>(EMPTY_SET_ONLY);
    for (SqlExpression key : keys) {
      sets.add(concatenate(sets.getLast(), flatten(key)));
    }
    return sets.reversed();
  }

  private static List<List<SqlExpression>> expandCube(List<SqlExpression> keys) {
    List<List<SqlExpression>> sets = EMPTY_SET_ONLY;
    for (SqlExpression key : keys) {
      sets = multiply(sets, List.of(flatten(key), List.of()));
    }
    return sets;
  }

  private static List<List<SqlExpression>> multiply(
      List<List<SqlExpression>> left, List<List<SqlExpression>> right) {
    checkSetCount(left.size() * right.size());
    return left.stream()
        .flatMap(first -> right.stream().map(second -> concatenate(first, second)))
        .toList();
  }

  private static List<SqlExpression> concatenate(
      List<SqlExpression> first, List<SqlExpression> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** In GROUP BY, parentheses list keys and do not build a row. */
  private static List<SqlExpression> flatten(SqlExpression key) {
    return key instanceof SqlExpression.Row row
        ? row.fields().stream().flatMap(field -> flatten(field).stream()).toList()
        : List.of(key);
  }

  private static void checkSetCount(int setCount) {
    if (setCount > SqlLimits.MAX_GROUPING_SET_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "too many grouping sets present (maximum " + SqlLimits.MAX_GROUPING_SET_COUNT + ")",
          0);
    }
  }
}
