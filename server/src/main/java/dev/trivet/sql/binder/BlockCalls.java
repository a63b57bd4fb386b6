package dev.trivet.sql.binder;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import dev.trivet.sql.ast.WindowDefinition;
import dev.trivet.sql.planner.Plans;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The aggregate, window and GROUPING calls of one query block, each with the column that stands for
 * it in bound expressions. Equal calls share a column.
 *
 * @param deferredWindows bind windows again after the other clauses, to infer their parameters'
 *     types.
 */
record BlockCalls(
    Map<String, WindowDefinition> namedWindows,
    Map<BoundCall, Column> aggregates,
    Map<BoundWindowCall, Column> windows,
    Map<List<Expression>, Column> groupings,
    List<Runnable> deferredWindows) {

  static BlockCalls create(Map<String, WindowDefinition> namedWindows) {
    return new BlockCalls(
        namedWindows,
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new ArrayList<>());
  }

  boolean isAggregate(Column column) {
    return aggregates.containsValue(column) || groupings.containsValue(column);
  }

  /** One key of an ordering, which is not yet a column. */
  record OrderKey(Expression expression, boolean descending, boolean nullsFirst) {
    static List<Expression> getExpressions(List<OrderKey> keys) {
      return keys.stream().map(OrderKey::expression).toList();
    }

    static List<SortKey> toSortKeys(List<OrderKey> keys, Function<Expression, Column> columns) {
      return keys.stream()
          .map(key -> new SortKey(columns.apply(key.expression), key.descending, key.nullsFirst))
          .toList();
    }
  }

  /** A resolved call whose operands are not yet columns. */
  record BoundCall(
      String function,
      List<Expression> arguments,
      boolean distinct,
      @Nullable Expression filter,
      List<OrderKey> order) {

    List<Expression> getOperands() {
      List<Expression> operands = new ArrayList<>(arguments);
      operands.addAll(OrderKey.getExpressions(order));
      if (filter != null) {
        operands.add(filter);
      }
      return operands;
    }

    /**
     * Applies {@code mapper} once to each operand instance, so a sort key that is an argument
     * remains one.
     */
    BoundCall mapOperands(UnaryOperator<Expression> mapper) {
      IdentityHashMap<Expression, Expression> results = new IdentityHashMap<>();
      UnaryOperator<Expression> mapOnce = operand -> results.computeIfAbsent(operand, mapper);
      return new BoundCall(
          function,
          arguments.stream().map(mapOnce).toList(),
          distinct,
          filter == null ? null : mapOnce.apply(filter),
          order.stream()
              .map(
                  key ->
                      new OrderKey(
                          mapOnce.apply(key.expression()), key.descending(), key.nullsFirst()))
              .toList());
    }
  }

  /** The partitioning and order of a window. */
  record WindowKeys(List<Expression> partitionKeys, List<OrderKey> order) {
    List<Expression> getOperands() {
      return Plans.concatenate(partitionKeys, OrderKey.getExpressions(order));
    }
  }

  /** A call with an OVER clause. */
  record BoundWindowCall(BoundCall call, WindowKeys keys, WindowCall.Frame frame) {
    List<Expression> getOperands() {
      return Plans.concatenate(call.getOperands(), keys.getOperands());
    }
  }
}
