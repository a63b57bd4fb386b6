package dev.trivet.sql.ast;

import dev.trivet.plan.JoinType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One item of a FROM clause. */
public sealed interface FromItem {
  /** A table, view or CTE. */
  record NamedTable(QualifiedName name) implements FromItem {}

  /** A table with FOR SYSTEM_TIME AS OF. */
  record PastTable(QualifiedName name, SqlExpression time) implements FromItem {}

  /** A table with TABLESAMPLE. {@code seed} is that of REPEATABLE. */
  record SampledTable(
      FromItem table,
      String method,
      List<SqlExpression> arguments,
      @Nullable SqlExpression seed,
      int position)
      implements FromItem {}

  /** A subquery. */
  record DerivedTable(Query query, boolean lateral) implements FromItem {}

  /** A set-returning function. */
  record TableFunction(SqlExpression.FunctionCall call, boolean withOrdinality)
      implements FromItem {}

  /** An item with a new name, and new names for its first columns. */
  record Aliased(FromItem item, String alias, List<String> columnNames, int position)
      implements FromItem {}

  /** A join with ON, with USING, NATURAL, or with none of them a cross join. */
  record JoinedTables(
      JoinType type,
      FromItem left,
      FromItem right,
      @Nullable SqlExpression condition,
      List<String> usingColumns,
      boolean natural,
      int position)
      implements FromItem {}
}
