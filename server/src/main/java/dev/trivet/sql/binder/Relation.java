package dev.trivet.sql.binder;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.sql.planner.PlanContext;
import dev.trivet.sql.planner.Plans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A bound query.
 *
 * @param columns distinct outputs of {@code plan}, which may have others
 * @param order the order of the rows, which {@code plan} does not establish. The calls that read
 *     all rows see it.
 * @param resultOrder the keys of {@code order} by which a LIMIT and the client's result are sorted.
 *     It lacks those that would make a LIMIT compute all pairs of a join.
 * @param untypedValues for each column that is a quoted literal or NULL, that value. The column is
 *     TEXT, but a set operation or an INSERT gives the value another type.
 */
record Relation(
    PlanNode plan,
    List<Column> columns,
    List<String> names,
    List<SortKey> order,
    List<SortKey> resultOrder,
    Map<Column, Expression> untypedValues) {

  static Relation of(PlanNode plan, List<Column> columns, List<String> names) {
    return new Relation(plan, columns, names, List.of(), List.of(), Map.of());
  }

  /** Returns all outputs of {@code plan} under their own names. */
  static Relation of(PlanNode plan) {
    return of(plan, plan.outputs(), plan.outputs().stream().map(Column::name).toList());
  }

  /** Returns the column at {@code index}, or its value if that has no type yet. */
  Expression getValue(int index) {
    return untypedValues.getOrDefault(columns.get(index), columns.get(index));
  }

  /** Replaces each of {@code untypedValues} with the element of {@code row} at its index. */
  Relation withLiteralValues(List<Expression> row) {
    Map<Column, Expression> values = new HashMap<>(untypedValues);
    for (int index = 0; index < columns.size(); index++) {
      values.replace(columns.get(index), row.get(index));
    }
    return new Relation(plan, columns, names, order, resultOrder, values);
  }

  Relation withPlan(PlanNode newPlan) {
    return new Relation(newPlan, columns, names, order, resultOrder, untypedValues);
  }

  /** Returns the rows in the order of {@code keys}, whose ties keep the present order. */
  Relation sortByKeys(List<SortKey> keys) {
    return new Relation(
        plan,
        columns,
        names,
        Plans.refineOrder(keys, order),
        Plans.refineOrder(keys, resultOrder),
        untypedValues);
  }

  Relation selectFirstColumns(int count) {
    return of(plan, columns.subList(0, count), names.subList(0, count));
  }

  Relation withNames(List<String> newNames) {
    return new Relation(plan, columns, newNames, order, resultOrder, untypedValues);
  }

  /** Returns one use of this CTE, with columns that no other use has. */
  Relation instantiate(PlanContext context) {
    if (context.isFirstUse((PlanNode.Shared) plan)) {
      return new Relation(plan, columns, names, order, resultOrder, Map.of());
    }
    PlanContext.Copy copy = context.copy(plan);
    return new Relation(
        copy.plan(),
        columns.stream().map(copy::getColumn).toList(),
        names,
        copyKeys(order, copy),
        copyKeys(resultOrder, copy),
        Map.of());
  }

  private static List<SortKey> copyKeys(List<SortKey> keys, PlanContext.Copy copy) {
    return keys.stream()
        .map(key -> new SortKey(copy.getColumn(key.column()), key.descending(), key.nullsFirst()))
        .toList();
  }
}
