package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.expression.Casts;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Binds a VALUES list. */
final class ValuesBinder {
  private final BindContext context;
  private final ExpressionBinder expressions;

  ValuesBinder(BindContext context, Scope outer) {
    this.context = context;
    this.expressions = new ExpressionBinder(context, outer.nest(Namespace.EMPTY), "VALUES");
  }

  /** Gives each column the common type of its values. */
  Relation bind(QueryBody.ValueRows values) {
    int columnCount = getColumnCount(values);
    List<List<Expression>> rows =
        context
            .getObjectIdentifiers()
            .convertRowLiterals(values.rows().stream().map(expressions::bindAll).toList());
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < columnCount; index++) {
      DataType type = Casts.findCommonType("VALUES", getColumnValues(rows, index));
      columns.add(context.getPlans().allocate("column" + (index + 1), type));
    }
    return createRelation(columns, rows.stream().map(row -> castRow(row, columns)).toList());
  }

  /** Converts each value to the type of its target column by itself, as INSERT does. */
  Relation bindForAssignment(
      QueryBody.ValueRows values, List<Column> targets, IntFunction<Expression> bindDefault) {
    List<List<Expression>> rows = new ArrayList<>(values.rows().size());
    for (List<SqlExpression> row : values.rows()) {
      rows.add(expressions.bindForAssignment(row, targets, bindDefault));
    }
    return createRelation(targets, rows);
  }

  /** Like {@link #bindForAssignment}, with the written order of the rows as the relation's. */
  Relation bindInOrder(
      QueryBody.ValueRows values, List<Column> targets, IntFunction<Expression> bindDefault) {
    Column rowIndex = context.getPlans().allocate("row_index", DataType.BIGINT);
    List<List<Expression>> rows = new ArrayList<>(values.rows().size());
    for (List<SqlExpression> row : values.rows()) {
      rows.add(
          Plans.concatenate(
              expressions.bindForAssignment(row, targets, bindDefault),
              List.of(Expression.Constant.ofLong(DataType.BIGINT, rows.size()))));
    }
    return createRelation(Plans.concatenate(targets, List.of(rowIndex)), rows)
        .selectFirstColumns(targets.size())
        .sortByKeys(List.of(new SortKey(rowIndex, false, false)));
  }

  Relation createRelation(List<Column> columns, List<List<Expression>> rows) {
    context.getObjectIdentifiers().recordUnion(rows, columns);
    if (rows.stream().flatMap(List::stream).noneMatch(context.getPlans()::containsSubquery)) {
      return Relation.of(new PlanNode.Values(columns, rows));
    }
    PlanBuilder builder = new PlanBuilder(context.getPlans(), Plans.SINGLE_ROW);
    List<List<Expression>> joined =
        rows.stream().map(row -> row.stream().map(builder::joinSubqueries).toList()).toList();
    return Relation.of(new PlanNode.Expand(builder.getPlan(), columns, joined));
  }

  static int getColumnCount(QueryBody.ValueRows values) {
    int columnCount = values.rows().getFirst().size();
    SqlLimits.checkColumnCount(columnCount);
    for (List<SqlExpression> row : values.rows()) {
      if (row.size() != columnCount) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "VALUES lists must all be the same length",
            row.getFirst().position());
      }
    }
    return columnCount;
  }

  private static List<Expression> getColumnValues(List<List<Expression>> rows, int index) {
    return rows.stream().map(row -> row.get(index)).toList();
  }

  private List<Expression> castRow(List<Expression> row, List<Column> columns) {
    return IntStream.range(0, row.size())
        .mapToObj(
            index -> context.getTyping().castImplicitly(row.get(index), columns.get(index).type()))
        .toList();
  }
}
