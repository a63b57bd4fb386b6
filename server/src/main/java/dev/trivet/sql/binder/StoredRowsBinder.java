package dev.trivet.sql.binder;

import dev.trivet.catalog.Table;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.binder.VirtualTables.RowCondition;
import dev.trivet.sql.binder.VirtualTables.StoredRows;
import java.util.List;

/** Binds a system table whose rows are stored, of which its reader may see only some. */
record StoredRowsBinder(BindContext context) {
  Relation bindRows(StoredRows rows) {
    context.getSession().markUnversionedRead();
    List<PlanNode> inputs =
        rows.tables().stream().map(table -> bindTable(table, rows.conditions())).toList();
    return Relation.of(
        inputs.size() == 1
            ? inputs.getFirst()
            : new PlanNode.Union(
                inputs, context.getPlans().allocateLike(inputs.getFirst().outputs())));
  }

  /**
   * A plan may evaluate the reader's expressions before the filter, and an error quotes its
   * operand. So each column is also NULL in the rows that fail {@code conditions}.
   */
  private PlanNode bindTable(Table table, List<RowCondition> conditions) {
    Relation scan = new RelationBinder(context).bindScan(table, table.layout());
    Expression isVisible =
        Expressions.combineConjuncts(
            conditions.stream().map(condition -> bindCondition(scan, condition)).toList());
    return new PlanNode.Project(
        new PlanNode.Filter(scan.plan(), isVisible),
        context.getPlans().allocateLike(scan.columns()),
        scan.columns().stream()
            .<Expression>map(
                column ->
                    new Expression.Case(
                        List.of(isVisible), List.of(column), Constant.ofNull(column.type())))
            .toList());
  }

  private Expression bindCondition(Relation scan, RowCondition condition) {
    return context
        .getTyping()
        .resolveCall(
            condition.operator(),
            scan.columns().get(scan.names().indexOf(condition.columnName())),
            condition.value());
  }
}
