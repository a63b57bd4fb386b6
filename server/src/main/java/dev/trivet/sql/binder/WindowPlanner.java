package dev.trivet.sql.binder;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.WindowCall;
import dev.trivet.sql.binder.BlockCalls.BoundCall;
import dev.trivet.sql.binder.BlockCalls.BoundWindowCall;
import dev.trivet.sql.binder.BlockCalls.OrderKey;
import dev.trivet.sql.binder.BlockCalls.WindowKeys;
import dev.trivet.sql.planner.PlanBuilder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Adds a block's window calls to its plan, with one node for each partitioning and order. */
final class WindowPlanner {
  private WindowPlanner() {}

  static void addWindows(
      PlanBuilder builder, Map<BoundWindowCall, Column> calls, UnaryOperator<Expression> rewriter) {
    List<Expression> operands =
        calls.keySet().stream().flatMap(call -> call.getOperands().stream()).map(rewriter).toList();
    Function<Expression, Column> columns = builder.addColumns(operands).compose(rewriter);
    Map<WindowKeys, List<WindowCall>> windows = new LinkedHashMap<>();
    calls.forEach(
        (call, output) ->
            windows
                .computeIfAbsent(call.keys(), _ -> new ArrayList<>())
                .add(createCall(call, output, columns)));
    windows.forEach(
        (keys, windowCalls) ->
            builder.setPlan(
                new PlanNode.Window(
                    builder.getPlan(),
                    keys.partitionKeys().stream().map(columns).distinct().toList(),
                    OrderKey.toSortKeys(keys.order(), columns),
                    windowCalls)));
  }

  private static WindowCall createCall(
      BoundWindowCall windowCall, Column output, Function<Expression, Column> columns) {
    BoundCall call = windowCall.call();
    return new WindowCall(
        output,
        call.function(),
        call.arguments().stream().map(columns).toList(),
        call.filter() == null ? null : columns.apply(call.filter()),
        windowCall.frame());
  }
}
