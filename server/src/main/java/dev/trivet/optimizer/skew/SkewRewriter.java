package dev.trivet.optimizer.skew;

import static dev.trivet.optimizer.skew.Terms.applyFunction;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.execution.window.WindowFunctions;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.rewrite.ColumnPruner;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.PredicatePushdown;
import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.optimizer.rewrite.SharedInputs;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.Plans;
import dev.trivet.plan.WindowCall;
import dev.trivet.plan.WindowCall.FrameUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies the rewrites of this package. */
public final class SkewRewriter {
  /** A rewrite repeats its input in the logical plan, so stacked windows multiply its size. */
  private static final int MAX_INPUT_NODE_COUNT = 200;

  private final RuleContext context;
  private final SkewDetector detector;
  private final ColumnAllocator allocator;
  private boolean hasRewritten;

  private SkewRewriter(RuleContext context) {
    this.context = context;
    allocator = context.getAllocator();
    detector =
        new SkewDetector(
            context.getEstimator(),
            context.getLaneCount(),
            context.isForced(Optimization.PARTITION_SPLITTING));
  }

  public static @Nullable PlanNode splitPartitions(PlanNode root, RuleContext context) {
    SkewRewriter rewriter = new SkewRewriter(context);
    PlanNode result = PlanNodes.transformBottomUp(root, rewriter::rewriteNode);
    return rewriter.hasRewritten ? ColumnPruner.prune(result, context.getResultColumns()) : null;
  }

  private PlanNode rewriteNode(PlanNode node) {
    PlanNode result =
        switch (node) {
          case Aggregate aggregate ->
              OrderedSetRewrite.rewriteAggregate(aggregate, detector, allocator, this::rewriteNode);
          case Window window -> rewriteWindow(window);
          default -> null;
        };
    hasRewritten |= result != null;
    return result == null ? node : PlanNodes.selectColumns(result, node.outputs());
  }

  private @Nullable PlanNode rewriteWindow(Window window) {
    if (window.rankLimit() != null
        || Plans.findNodes(window, PlanNode.class).size() > MAX_INPUT_NODE_COUNT) {
      return null;
    }
    boolean hasOnlyTotals = window.calls().stream().allMatch(call -> isTotal(call, window));
    if (hasOnlyTotals && detector.hasFewPartitions(window.input(), window.partitionKeys())) {
      return spreadPartitions(window);
    }
    if (!detector.hasLargePartition(window.input(), window.partitionKeys())) {
      return null;
    }
    Map<Column, Expression> hotNumbers =
        detector.numberHotValues(window.input(), window.partitionKeys());
    if (hotNumbers == null) {
      return hasOnlyTotals ? spreadPartitions(window) : null;
    }
    return hotNumbers.isEmpty()
        ? spreadPartitions(window)
        : separateHotPartitions(window, hotNumbers);
  }

  /**
   * The other partitions keep the plain window. The hot ones are keyed by their values' numbers,
   * whose domains tell the estimator how few they are.
   */
  private @Nullable PlanNode separateHotPartitions(
      Window window, Map<Column, Expression> hotNumbers) {
    Map<Column, Expression> definitions = new LinkedHashMap<>();
    List<Column> hotKeys = new ArrayList<>(window.partitionKeys());
    hotNumbers.forEach(
        (key, expression) -> {
          Column number = allocator.allocate("hot_" + key.name(), DataType.BIGINT);
          definitions.put(number, expression);
          hotKeys.set(hotKeys.indexOf(key), number);
        });
    Expression isCold =
        new Or(
            definitions.keySet().stream()
                .<Expression>map(number -> new Call("is_null", List.of(number), DataType.BOOLEAN))
                .toList());
    PlanNode numbered = Terms.appendColumns(window.input(), definitions);
    PlanNode rows =
        SharedInputs.isCheapAndDeterministic(numbered)
            ? numbered
            : PlanNodes.createShared(numbered, allocator);
    Window cold = copyWindow(window, rows, isCold, window.partitionKeys());
    Window hot = copyWindow(window, rows, applyFunction("not", isCold), hotKeys);
    PlanNode spread = spreadPartitions(hot);
    return spread == null
        ? null
        : new Union(
            List.of(cold, PlanNodes.selectColumns(spread, hot.outputs())),
            PlanNodes.replaceInput(window, rows).outputs());
  }

  private Window copyWindow(Window window, PlanNode rows, Expression predicate, List<Column> keys) {
    SharedCopy copy =
        rows instanceof Shared shared
            ? SharedCopy.create(shared, allocator)
            : SharedCopy.createPair(rows, allocator);
    return new Window(
        rows instanceof Shared
            ? copy.filterRows(predicate)
            : PredicatePushdown.pushPredicates(copy.filterRows(predicate), context),
        copy.renameColumns(keys),
        window.order().stream()
            .map(key -> key.withColumn(copy.renameColumn(key.column())))
            .toList(),
        window.calls().stream()
            .map(
                call ->
                    copy.renameCall(
                        call, allocator.allocate(call.output().name(), call.output().type())))
            .toList());
  }

  private @Nullable PlanNode spreadPartitions(Window window) {
    if (!window.calls().stream().allMatch(call -> isTotal(call, window))) {
      return RangeSplit.splitWindow(window, detector, allocator);
    }
    SharedCopy copy = SharedCopy.createPair(window.input(), allocator);
    List<Column> keys = copy.renameColumns(window.partitionKeys());
    List<AggregateCall> calls =
        window.calls().stream().map(call -> copy.createTotal(call, call.output())).toList();
    return Terms.joinTotals(
        copy.original(),
        window.partitionKeys(),
        new Aggregate(copy.node(), keys, calls, false),
        keys);
  }

  /** Without ORDER BY all rows are peers, so a RANGE frame holds them all. */
  private static boolean isTotal(WindowCall call, Window window) {
    return !WindowFunctions.isWindowFunction(call.function())
        && !AggregateFunctions.isConcatenation(call.function())
        && (call.frame().coversPartition()
            || (window.order().isEmpty() && call.frame().unit() == FrameUnit.RANGE));
  }
}
