package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.sql.planner.PlanContext;
import dev.trivet.sql.planner.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Plans a UNION ALL of sorted operands, whose rows follow each other as in PostgreSQL. */
final class OrderedUnion {
  private OrderedUnion() {}

  /**
   * The columns of {@code operands} have the same types. Each sort key is NULL in the other
   * operands.
   */
  static Relation concatenateRows(PlanContext context, List<Relation> operands) {
    List<SortKey> keys = operands.stream().flatMap(operand -> operand.order().stream()).toList();
    List<PlanNode> inputs = new ArrayList<>();
    for (Relation operand : operands) {
      List<Expression> values = new ArrayList<>(operand.columns());
      values.add(Constant.ofLong(DataType.INTEGER, inputs.size()));
      keys.forEach(
          key ->
              values.add(
                  operand.order().contains(key)
                      ? key.column()
                      : Constant.ofNull(key.column().type())));
      List<Column> outputs =
          values.stream()
              .map(
                  value ->
                      context.allocate(
                          value instanceof Column column ? column.name() : "sort_key",
                          value.type()))
              .toList();
      inputs.add(new PlanNode.Project(operand.plan(), outputs, values));
    }
    List<Column> outputs = context.allocateLike(inputs.getFirst().outputs());
    List<String> names = operands.getFirst().names();
    List<SortKey> order =
        new ArrayList<>(List.of(new SortKey(outputs.get(names.size()), false, false)));
    keys.forEach(
        key ->
            order.add(
                new SortKey(
                    outputs.get(names.size() + order.size()), key.descending(), key.nullsFirst())));
    List<SortKey> resultKeys =
        operands.stream()
            .flatMap(operand -> operand.resultOrder().stream())
            .map(key -> order.get(1 + keys.indexOf(key)))
            .toList();
    return new Relation(
        new PlanNode.Union(inputs, outputs),
        outputs.subList(0, names.size()),
        names,
        order,
        resultKeys.isEmpty() ? List.of() : Plans.refineOrder(order.subList(0, 1), resultKeys),
        Map.of());
  }
}
