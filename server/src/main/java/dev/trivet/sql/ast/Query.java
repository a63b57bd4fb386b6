package dev.trivet.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query body with its WITH, ORDER BY, LIMIT and OFFSET clauses. */
public record Query(
    List<CommonTable> commonTables,
    QueryBody body,
    List<OrderItem> order,
    @Nullable SqlExpression limit,
    @Nullable SqlExpression offset,
    boolean withTies)
    implements QueryBody {

  public static Query of(QueryBody body) {
    return body instanceof Query query
        ? query
        : new Query(List.of(), body, List.of(), null, null, false);
  }

  /** One entry of a WITH clause. It is {@code recursive} if its query reads it. */
  public record CommonTable(
      String name,
      List<String> columnNames,
      boolean materialized,
      boolean recursive,
      Query query,
      int position) {}

  /** One key of an ORDER BY clause. */
  public record OrderItem(SqlExpression expression, boolean descending, boolean nullsFirst) {}
}
