package dev.trivet.sql.binder;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.binder.VirtualTables.RowCondition;
import dev.trivet.sql.binder.VirtualTables.StoredRows;
import java.util.ArrayList;
import java.util.List;

/** Binds a system table whose rows are stored, of which its reader may see only some. */
record StoredRowsBinder(BindContext context, VirtualTables.VirtualTable definition) {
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
    List<Column> outputs = new ArrayList<>();
    List<Expression> values = new ArrayList<>();
    for (String name : definition.columnNames()) {
      DataType type = definition.columnTypes().get(outputs.size());
      outputs.add(context.getPlans().allocate(name, type));
      // A table of another release may lack the column.
      values.add(
          scan.columns().stream()
              .filter(column -> column.name().equals(name) && column.type().equals(type))
              .findAny()
              .<Expression>map(
                  column ->
                      new Expression.Case(
                          List.of(isVisible), List.of(column), Constant.ofNull(type)))
              .orElse(Constant.ofNull(type)));
    }
    return new PlanNode.Project(new PlanNode.Filter(scan.plan(), isVisible), outputs, values);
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
