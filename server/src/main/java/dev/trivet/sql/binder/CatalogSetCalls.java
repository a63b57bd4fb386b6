package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.FunctionCall;
import dev.trivet.sql.planner.PlanBuilder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Expands the set-returning calls with which clients read the columns of keys from {@code
 * pg_catalog}. Each input row is repeated for each position of its longest array.
 */
final class CatalogSetCalls {
  private static final Set<String> FUNCTIONS =
      Set.of("unnest", "generate_subscripts", "_pg_expandarray");

  private CatalogSetCalls() {}

  /**
   * Joins the positions to {@code builder} if {@code items} have such calls, and returns whether.
   */
  static boolean expandCalls(
      BindContext context, List<QueryBody.SelectItem> items, Scope scope, PlanBuilder builder) {
    if (!context.isCatalogRead() || scope.unreachable()) {
      return false;
    }
    CatalogArrays catalog = new CatalogArrays(context);
    Map<FunctionCall, Expression> arrays = new LinkedHashMap<>();
    for (QueryBody.SelectItem item : items) {
      if (unwrapField(item.expression()) instanceof FunctionCall call) {
        findArrayName(call)
            .map(scope::resolveColumn)
            .filter(catalog::isExpandable)
            .ifPresent(array -> arrays.put(call, array));
      }
    }
    if (arrays.isEmpty()) {
      return false;
    }
    Column position = context.getPlans().allocate("position", DataType.INTEGER);
    List<List<Expression>> positions =
        CatalogArrays.listPositions().stream().map(List::of).toList();
    builder.addJoin(
        JoinType.INNER, new PlanNode.Values(List.of(position), positions), Constant.TRUE);
    List<Expression> lengths = arrays.values().stream().map(catalog::bindLength).toList();
    Expression maxLength = context.getTyping().resolveCall("greatest", lengths);
    builder.addFilter(catalog.bindPositionFilter(position, maxLength));
    arrays.forEach(
        (call, array) ->
            context
                .getSetElements()
                .put(call, catalog.bindSetElement(call.name(), array, position)));
    return true;
  }

  /** Of {@code generate_series}, only the form that runs over the subscripts of a column counts. */
  private static Optional<SqlExpression.ColumnName> findArrayName(FunctionCall call) {
    if (!call.name().equals("generate_series") || call.arguments().size() != 2) {
      return findFirstColumn(call, FUNCTIONS);
    }
    Optional<String> lower =
        findFirstColumn(call.arguments().getFirst(), Set.of("array_lower"))
            .map(SqlExpression.ColumnName::name);
    return findFirstColumn(call.arguments().getLast(), Set.of("array_upper"))
        .filter(upper -> lower.equals(Optional.of(upper.name())));
  }

  private static Optional<SqlExpression.ColumnName> findFirstColumn(
      SqlExpression expression, Set<String> functionNames) {
    return expression instanceof FunctionCall call
            && functionNames.contains(call.name())
            && !call.arguments().isEmpty()
            && call.arguments().getFirst() instanceof SqlExpression.ColumnName name
        ? Optional.of(name)
        : Optional.empty();
  }

  private static SqlExpression unwrapField(SqlExpression expression) {
    return expression instanceof FunctionCall call
            && call.name().equals(SqlExpression.FIELD_SELECTION)
        ? call.arguments().getFirst()
        : expression;
  }
}
