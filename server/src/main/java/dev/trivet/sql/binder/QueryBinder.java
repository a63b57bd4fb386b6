package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.planner.Plans;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds a query's WITH clause, its body, and its LIMIT and OFFSET. */
final class QueryBinder {
  private final BindContext context;

  QueryBinder(BindContext context) {
    this.context = context;
  }

  Relation bindQuery(Query query, Scope outer) {
    return context.bindNested(
        0,
        () -> {
          Scope scope = bindCommonTables(query.commonTables(), outer);
          return bindLimit(query, bindBody(query, scope), scope);
        });
  }

  /** Binds the query of a view, a CTE or a subquery in FROM. */
  Relation bindSource(Query query, Scope outer) {
    return context.getTyping().getBarriers().addSource(query, bindQuery(query, outer));
  }

  private Relation bindBody(Query query, Scope scope) {
    QueryBody body = query.body();
    List<Query.OrderItem> order = query.order();
    if (body instanceof QueryBody.SelectBlock block) {
      return new SelectBinder(context, block, scope).bind(order, () -> bindRowCounts(query, scope));
    }
    Relation rows =
        switch (body) {
          case QueryBody.ValueRows values -> new ValuesBinder(context, scope).bind(values);
          case QueryBody.SetOperation operation ->
              new SetOperationBinder(context).bind(operation, scope);
          default -> bindQuery((Query) body, scope);
        };
    context.getTyping().getBarriers().addBody(body, rows);
    return order.isEmpty() ? rows : SelectList.sortRelation(context, rows, order, scope);
  }

  /** A CTE is bound once, which also checks one that is never used. Later uses copy its plan. */
  Scope bindCommonTables(List<Query.CommonTable> tables, Scope outer) {
    Scope scope = outer;
    Set<String> names = new HashSet<>();
    for (Query.CommonTable table : tables) {
      if (!names.add(table.name())) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name \"" + table.name() + "\" specified more than once",
            table.position());
      }
      context.getPlans().countTable();
      int firstAccessIndex = context.getSettingAccesses().getCount();
      Relation relation =
          table.recursive()
              ? new RecursiveBinder(context, table).bindTable(scope)
              : bindSource(table.query(), scope);
      if (table.materialized()) {
        context.getTyping().getBarriers().addColumns(relation);
      }
      Set<Column> columns = new LinkedHashSet<>(relation.columns());
      Plans.concatenate(relation.order(), relation.resultOrder()).stream()
          .map(SortKey::column)
          .forEach(columns::add);
      PlanNode shared =
          context.getPlans().share(Plans.select(relation.plan(), List.copyOf(columns)));
      context.getSettingAccesses().addCte(shared, firstAccessIndex);
      List<String> columnNames =
          OutputNames.applyAliases(
              relation.names(), table.columnNames(), table.name(), table.position());
      scope = scope.addCommonTable(table.name(), relation.withPlan(shared).withNames(columnNames));
    }
    return scope;
  }

  private record RowCounts(long offset, long limit) {}

  /** As in PostgreSQL, OFFSET decides a shared parameter's type. */
  private RowCounts bindRowCounts(Query query, Scope scope) {
    return new RowCounts(
        bindRowCount(query.offset(), "OFFSET", 0, scope),
        bindRowCount(query.limit(), "LIMIT", PlanNode.Sort.NO_LIMIT, scope));
  }

  private Relation bindLimit(Query query, Relation relation, Scope scope) {
    RowCounts counts = bindRowCounts(query, scope);
    long offset = counts.offset();
    long limit = counts.limit();
    PlanNode plan = relation.plan();
    if (query.withTies()) {
      if (query.order().isEmpty()) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause", 0);
      }
      if (limit > 0 && limit < Long.MAX_VALUE - offset) {
        // Keys inherited from a sorted subquery follow those of ORDER BY, and do not define ties.
        List<SortKey> keys = relation.order().subList(0, query.order().size());
        PlanNode ranked = Plans.rank(context.getPlans(), plan, "rank", List.of(), keys);
        plan = Plans.limitRank(ranked, 0, offset + limit);
        limit = PlanNode.Sort.NO_LIMIT;
      }
    }
    if (offset > 0 || limit != PlanNode.Sort.NO_LIMIT) {
      plan = new PlanNode.Sort(plan, relation.resultOrder(), offset, limit);
    }
    return relation.withPlan(plan);
  }

  private long bindRowCount(
      @Nullable SqlExpression syntax, String clause, long defaultCount, Scope scope) {
    if (syntax == null) {
      return defaultCount;
    }
    ExpressionBinder binder = new ExpressionBinder(context, scope.nest(Namespace.EMPTY), clause);
    Constant count =
        binder.evaluate(
            context.getTyping().castForAssignment(binder.bind(syntax), DataType.BIGINT, clause),
            syntax.position());
    if (count.longValue() == null) {
      return defaultCount;
    }
    if (count.longValue() < 0) {
      throw new SqlException(
          clause.equals("LIMIT")
              ? SqlState.INVALID_ROW_COUNT_IN_LIMIT
              : SqlState.INVALID_ROW_COUNT_IN_OFFSET,
          clause + " must not be negative",
          syntax.position());
    }
    return count.longValue();
  }
}
