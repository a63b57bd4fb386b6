package dev.trivet.sql.binder;

import dev.trivet.plan.AggregateKind;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SetFunction;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import dev.trivet.plan.WindowKind;
import dev.trivet.sql.binder.BlockCalls.BoundCall;
import dev.trivet.sql.binder.BlockCalls.BoundWindowCall;
import dev.trivet.sql.binder.BlockCalls.OrderKey;
import dev.trivet.sql.planner.LogicalPlans;
import dev.trivet.sql.planner.PlanBuilder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Adds a block's window calls to its plan, with one node for each partitioning and order. */
final class WindowPlanner {
  private static final Set<SetFunction> POSITIONAL_FUNCTIONS =
      Set.of(WindowKind.ROW_NUMBER, WindowKind.NTILE, WindowKind.LAG, WindowKind.LEAD);
  private static final Set<SetFunction> PEER_FUNCTIONS =
      Set.of(WindowKind.RANK, WindowKind.DENSE_RANK, WindowKind.PERCENT_RANK, WindowKind.CUME_DIST);
  private static final Set<SetFunction> FRAME_ORDER_FUNCTIONS =
      Set.of(
          WindowKind.FIRST_VALUE,
          WindowKind.LAST_VALUE,
          WindowKind.NTH_VALUE,
          AggregateKind.STRING_AGG);

  private WindowPlanner() {}

  private record Ordering(List<Column> partitionKeys, List<SortKey> order, int tieKeyCount) {}

  /** A call whose result depends on the order among peers sees them in {@code inputOrder}. */
  static void addWindows(
      PlanBuilder builder,
      Map<BoundWindowCall, Column> calls,
      UnaryOperator<Expression> rewriter,
      List<SortKey> inputOrder) {
    List<Expression> operands =
        calls.keySet().stream().flatMap(call -> call.getOperands().stream()).map(rewriter).toList();
    Function<Expression, Column> columns = builder.addColumns(operands).compose(rewriter);
    Map<Ordering, List<WindowCall>> windows = new LinkedHashMap<>();
    calls.forEach(
        (call, output) -> {
          SetFunction function = call.call().function();
          WindowCall.Frame frame = call.frame();
          List<SortKey> order = OrderKey.toSortKeys(call.keys().order(), columns);
          boolean ignoresPeers = ignoresPeers(function, frame);
          List<SortKey> refined =
              ignoresPeers || FRAME_ORDER_FUNCTIONS.contains(function)
                  ? LogicalPlans.refineOrder(order, inputOrder)
                  : order;
          Ordering ordering =
              new Ordering(
                  call.keys().partitionKeys().stream().map(columns).distinct().toList(),
                  refined,
                  ignoresPeers ? 0 : refined.size() - order.size());
          WindowCall planned =
              createCall(
                  call.call(),
                  new WindowCall.Frame(
                      frame.unit(), frame.start(), frame.end(), ordering.tieKeyCount()),
                  output,
                  columns);
          windows.computeIfAbsent(ordering, _ -> new ArrayList<>()).add(planned);
        });
    windows.forEach(
        (ordering, windowCalls) ->
            builder.setPlan(
                new PlanNode.Window(
                    builder.getPlan(), ordering.partitionKeys(), ordering.order(), windowCalls)));
  }

  /** Returns whether a call reads the positions of rows, and not their groups of peers. */
  private static boolean ignoresPeers(SetFunction function, WindowCall.Frame frame) {
    return POSITIONAL_FUNCTIONS.contains(function)
        || (frame.unit() == WindowCall.FrameUnit.ROWS && !PEER_FUNCTIONS.contains(function));
  }

  private static WindowCall createCall(
      BoundCall call, WindowCall.Frame frame, Column output, Function<Expression, Column> columns) {
    return new WindowCall(
        output,
        call.function(),
        call.arguments().stream().map(columns).toList(),
        call.filter() == null ? null : columns.apply(call.filter()),
        frame);
  }
}
