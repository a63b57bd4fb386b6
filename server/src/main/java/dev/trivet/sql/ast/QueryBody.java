package dev.trivet.sql.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A query without its WITH, ORDER BY and LIMIT clauses, or a parenthesized {@link Query}. */
public sealed interface QueryBody
    permits Query, QueryBody.SelectBlock, QueryBody.ValueRows, QueryBody.SetOperation {

  /**
   * One SELECT.
   *
   * @param groupingSets the GROUP BY clause with ROLLUP, CUBE and GROUPING SETS expanded; empty if
   *     there is no such clause
   */
  record SelectBlock(
      boolean distinct,
      List<SqlExpression> distinctOn,
      List<SelectItem> items,
      List<FromItem> from,
      @Nullable SqlExpression where,
      List<List<SqlExpression>> groupingSets,
      @Nullable SqlExpression having,
      Map<String, WindowDefinition> windows)
      implements QueryBody {

    /** Returns {@code SELECT items FROM source}. */
    public static SelectBlock of(List<SqlExpression> items, FromItem source) {
      List<SelectItem> selected =
          items.stream().map(item -> new SelectItem(item, null, 0)).toList();
      return new SelectBlock(
          false, List.of(), selected, List.of(source), null, List.of(), null, Map.of());
    }
  }

  /** A VALUES list. */
  record ValueRows(List<List<SqlExpression>> rows, int position) implements QueryBody {}

  /** UNION, INTERSECT or EXCEPT of two or more operands, associated to the left. */
  record SetOperation(SetOperator operator, boolean all, List<QueryBody> operands, int position)
      implements QueryBody {}

  /** The set operators. */
  enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }

  /** One entry of a select list. */
  record SelectItem(SqlExpression expression, @Nullable String alias, int lastTokenPosition) {}
}
