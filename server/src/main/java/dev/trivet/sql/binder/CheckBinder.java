package dev.trivet.sql.binder;

import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.expression.Casts;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.parser.SqlParser;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Plans;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Binds the CHECK constraints of one table over a scan of it. */
final class CheckBinder {
  private final BindContext context;
  private final Relation rows;
  private final Scope scope;

  /** Column references may be qualified with {@code schemaName}, unless that is null. */
  CheckBinder(BindContext context, Table table, @Nullable String schemaName) {
    this.context = context;
    rows = new RelationBinder(context).bindScan(table, table.layout());
    scope =
        Scope.EMPTY.nest(
            Namespace.of(rows.names(), rows.columns()).nameTable(schemaName, table.name()));
  }

  /** Throws unless {@code sql} is a condition of one row. Its literals are read in {@code zone}. */
  Expression bindCondition(String sql, ZoneId zone) {
    try {
      Expression condition =
          Casts.parseLiteralsIn(
              zone,
              () ->
                  new ExpressionBinder(context, scope, "check constraints")
                      .bindBoolean(SqlParser.parseExpression(sql), "CHECK"));
      if (!rows.columns().containsAll(Expressions.findColumns(condition))) {
        throw SqlException.unsupported("a check constraint that needs a query", 0);
      }
      return condition;
    } catch (SqlException error) {
      // The error's position is in the constraint's text, and not in the client's.
      throw new SqlException(error.getSqlState(), error.getMessage(), 0);
    }
  }

  /** Returns the index of a check that some row fails, which is the first one for that row. */
  Relation bindFailedCheck(List<Constraint> checks) {
    PlanBuilder builder = new PlanBuilder(context.getPlans(), rows.plan());
    List<Column> index =
        builder.addDistinctColumns(List.of(bindFailedIndex(checks)), List.of("check_index"));
    return selectFirstRow(Plans.select(builder.getPlan(), index), index.getFirst());
  }

  /** Returns a row that fails {@code check}. */
  Relation bindFailingRow(Constraint check) {
    return selectFirstRow(rows.plan(), bindFailedIndex(List.of(check)));
  }

  /** As the condition of a CASE, a check evaluates its operands in their written order. */
  private Expression bindFailedIndex(List<Constraint> checks) {
    List<Expression> failures = new ArrayList<>();
    List<Expression> indexes = new ArrayList<>();
    for (Constraint check : checks) {
      ZoneId zone = ZoneId.of(Objects.requireNonNull(check.condition()).timeZone());
      failures.add(
          Conditions.negate(bindCondition(check.formatCondition(Identifiers::quoteName), zone)));
      indexes.add(Constant.ofLong(DataType.INTEGER, indexes.size()));
    }
    return new Expression.Case(failures, indexes, Constant.ofNull(DataType.INTEGER));
  }

  private Relation selectFirstRow(PlanNode plan, Expression failedIndex) {
    PlanNode failing =
        Plans.filter(plan, List.of(Conditions.negate(Conditions.isNull(failedIndex))));
    return new QueryBinder(context)
        .bindQuery(
            SqlParser.parseQuery("SELECT * FROM failing_rows LIMIT 1"),
            Scope.EMPTY.withCommonTables(
                Map.of("failing_rows", Relation.of(context.getPlans().share(failing)))));
  }
}
