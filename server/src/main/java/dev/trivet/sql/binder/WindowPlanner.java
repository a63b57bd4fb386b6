package dev.trivet.sql.binder;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import dev.trivet.sql.binder.BlockCalls.BoundCall;
import dev.trivet.sql.binder.BlockCalls.BoundWindowCall;
import dev.trivet.sql.binder.BlockCalls.OrderKey;
import dev.trivet.sql.planner.PlanBuilder;
import dev.trivet.sql.planner.Plans;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Adds a block's window calls to its plan, with one node for each partitioning and order. */
final class WindowPlanner {
  private static final Set<String> POSITIONAL_FUNCTIONS =
      Set.of("row_number", "ntile", "lag", "lead");
  private static final Set<String> PEER_FUNCTIONS =
      Set.of("rank", "dense_rank", "percent_rank", "cume_dist");
  private static final Set<String> FRAME_ORDER_FUNCTIONS =
      Set.of("first_value", "last_value", "nth_value", "string_agg", "array_agg");
  private static final WindowCall.Frame WHOLE_PARTITION =
      new WindowCall.Frame(
          WindowCall.FrameUnit.ROWS,
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_FOLLOWING, null));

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
    // The order-sensitive calls of one window need one node, in which they see the same order of
    // ties.
    List<BlockCalls.WindowKeys> keysWithSortedPeers =
        calls.keySet().stream()
            .filter(
                call ->
                    FRAME_ORDER_FUNCTIONS.contains(call.call().function())
                        && chooseFrame(call, inputOrder).unit() != WindowCall.FrameUnit.ROWS)
            .map(BoundWindowCall::keys)
            .toList();
    Map<Ordering, List<WindowCall>> windows = new LinkedHashMap<>();
    calls.forEach(
        (call, output) -> {
          WindowCall.Frame frame = chooseFrame(call, inputOrder);
          String function = call.call().function();
          List<SortKey> order = OrderKey.toSortKeys(call.keys().order(), columns);
          if (dependsOnPosition(function, frame) && !keysWithSortedPeers.contains(call.keys())) {
            order = Plans.refineOrder(order, inputOrder);
          } else if (dependsOnPosition(function, frame)
              || FRAME_ORDER_FUNCTIONS.contains(function)) {
            int peerKeyCount = order.size();
            order = Plans.refineOrder(order, inputOrder);
            frame =
                new WindowCall.Frame(
                    frame.unit(), frame.start(), frame.end(), order.size() - peerKeyCount);
          }
          WindowCall planned = createCall(call.call(), frame, output, columns);
          Ordering ordering =
              new Ordering(
                  call.keys().partitionKeys().stream().map(columns).distinct().toList(),
                  order,
                  frame.tieKeyCount());
          windows.computeIfAbsent(ordering, _ -> new ArrayList<>()).add(planned);
        });
    windows.forEach(
        (ordering, windowCalls) ->
            builder.setPlan(
                new PlanNode.Window(
                    builder.getPlan(), ordering.partitionKeys(), ordering.order(), windowCalls)));
  }

  private static WindowCall.Frame chooseFrame(BoundWindowCall call, List<SortKey> inputOrder) {
    return !inputOrder.isEmpty() && canUseWholePartition(call) ? WHOLE_PARTITION : call.frame();
  }

  /**
   * Returns whether an order-sensitive call has the same result with a frame that ignores peers.
   */
  private static boolean canUseWholePartition(BoundWindowCall call) {
    String function = call.call().function();
    WindowCall.Frame frame = call.frame();
    return FRAME_ORDER_FUNCTIONS.contains(function)
        && frame.unit() != WindowCall.FrameUnit.ROWS
        && (call.keys().order().isEmpty()
            || (frame.start().equals(WHOLE_PARTITION.start())
                && frame.end().equals(WHOLE_PARTITION.end()))
            || (function.equals("first_value") && frame.equals(Plans.DEFAULT_FRAME)));
  }

  /**
   * More sort keys split groups of peers, so only a call that ignores those groups can take them.
   */
  private static boolean dependsOnPosition(String function, WindowCall.Frame frame) {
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
