package dev.trivet.optimizer.skew;

import dev.trivet.optimizer.estimate.ColumnEstimate;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.rewrite.ColumnPruner;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.SharedCopy;
import dev.trivet.optimizer.rewrite.SharedInputs;
import dev.trivet.optimizer.rewrite.Terms;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.AggregateKind;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.Plans;
import dev.trivet.plan.WindowCall;
import dev.trivet.plan.WindowCall.FrameUnit;
import dev.trivet.plan.WindowKind;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.LogicalPlans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies the rewrites of this package. */
public final class SkewRewriter {
  /** A rewrite repeats its input in the logical plan, so stacked windows multiply its size. */
  private static final int MAX_INPUT_NODE_COUNT = 200;

  private final SkewDetector detector;
  private final ColumnAllocator allocator;
  private boolean hasRewritten;

  private SkewRewriter(SkewDetector detector, ColumnAllocator allocator) {
    this.detector = detector;
    this.allocator = allocator;
  }

  /**
   * Returns an equivalent plan that emits at least {@code resultColumns}.
   *
   * @param laneCount the lanes of all workers
   * @param memoryBytes the memory of all workers
   * @param isForced whether to rewrite whatever the estimated sizes
   */
  public static PlanNode rewritePlan(
      PlanNode root,
      List<Column> resultColumns,
      Estimator estimator,
      ColumnAllocator allocator,
      int laneCount,
      double memoryBytes,
      boolean isForced) {
    SkewRewriter rewriter =
        new SkewRewriter(new SkewDetector(estimator, laneCount, memoryBytes, isForced), allocator);
    PlanNode result = PlanNodes.transformBottomUp(root, rewriter::rewriteNode);
    return rewriter.hasRewritten ? ColumnPruner.prune(result, resultColumns) : root;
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
    if (result != null) {
      detector.estimator().addKnownColumns(detector.estimator().estimate(node).columns());
    }
    return result == null ? node : LogicalPlans.select(result, node.outputs());
  }

  private @Nullable PlanNode rewriteWindow(Window window) {
    if (window.rankLimit() != null
        || window.calls().stream().anyMatch(call -> call.frame().tieKeyCount() > 0)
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
    return detector.hasOnlyLargePartitions(window.input(), window.partitionKeys())
            || (hasOnlyTotals
                && detector.canReplicateTotals(window.input(), window.partitionKeys())
                && detector.shouldRecompute(window.input()))
        ? spreadPartitions(window)
        : separateHotPartitions(window);
  }

  /** The other partitions keep the plain window. */
  private @Nullable PlanNode separateHotPartitions(Window window) {
    HotPartitions partitions = HotPartitions.findPartitions(window, detector, allocator);
    List<PlanNode> branches = new ArrayList<>();
    for (boolean isHot : List.of(false, true)) {
      SharedCopy copy = SharedCopy.create(partitions.rows(), allocator);
      Window part = copyWindow(window, copy, partitions, isHot);
      PlanNode branch = isHot ? spreadPartitions(part) : part;
      if (branch == null) {
        return null;
      }
      branches.add(
          LogicalPlans.select(
              branch,
              LogicalPlans.concatenate(
                  copy.renameColumns(window.input().outputs()),
                  part.calls().stream().map(WindowCall::output).toList())));
    }

    return new Union(branches, window.outputs());
  }

  private Window copyWindow(
      Window window, SharedCopy copy, HotPartitions partitions, boolean isHot) {
    Column number = copy.renameColumn(partitions.number());
    Expression predicate = isHot ? Conditions.isNotNull(number) : Conditions.isNull(number);
    List<Column> keys =
        isHot
            ? LogicalPlans.concatenate(List.of(number), copy.renameColumns(partitions.otherKeys()))
            : copy.renameColumns(window.partitionKeys());
    detector
        .estimator()
        .addKnownFilter(
            predicate,
            rows ->
                isHot
                    ? rows.selectRows(
                        partitions.fraction(),
                        List.of(number),
                        _ -> ColumnEstimate.ofDistinctCount(1))
                    : rows.selectRows(
                        1 - partitions.fraction(),
                        keys,
                        key -> key.withNullFraction(0).withFrequentValues(List.of())));
    return new Window(
        new Filter(copy.node(), predicate),
        keys,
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
      PlanNode split = RangeSplit.splitWindow(window, detector, allocator);
      return split == null ? groupPeers(window) : split;
    }
    SharedCopy copy =
        SharedCopy.create(
            detector.shouldRecompute(window.input())
                ? window.input()
                : SharedInputs.shareIfCostly(window.input(), allocator),
            allocator);
    List<Column> keys = copy.renameColumns(window.partitionKeys());
    List<AggregateCall> calls =
        window.calls().stream().map(call -> copy.createTotal(call, call.output())).toList();
    return Terms.joinTotals(
        copy.original(),
        window.partitionKeys(),
        new Aggregate(copy.node(), keys, calls, false),
        keys);
  }

  /**
   * Computes the aggregates over RANGE and GROUPS frames from the totals of each group of peers.
   */
  private @Nullable PlanNode groupPeers(Window window) {
    CumulativeCalls peerCalls = new CumulativeCalls(allocator, /* arePeerRanges= */ true);
    Map<Column, Expression> results = new HashMap<>();
    window.calls().stream()
        .filter(call -> call.frame().unit() != FrameUnit.ROWS && isUnorderedAggregate(call))
        .forEach(call -> results.computeIfAbsent(call.output(), _ -> peerCalls.defineResult(call)));
    if (results.isEmpty()) {
      return null;
    }
    List<WindowCall> others =
        window.calls().stream().filter(call -> !results.containsKey(call.output())).toList();
    PlanNode input =
        others.isEmpty()
            ? window.input()
            : RangeSplit.splitWindow(
                new Window(window.input(), window.partitionKeys(), window.order(), others),
                detector,
                allocator);
    if (input == null) {
      return null;
    }
    PlanNode rows = SharedInputs.shareIfCostly(input, allocator);
    return PlanNodes.defineColumns(
        peerCalls.joinOffsets(rows, rows, window.partitionKeys(), window.order()),
        window.outputs(),
        results);
  }

  private static boolean isUnorderedAggregate(WindowCall call) {
    return !(call.function() instanceof WindowKind) && call.function() != AggregateKind.STRING_AGG;
  }

  /** Without ORDER BY all rows are peers, so a RANGE frame holds them all. */
  private static boolean isTotal(WindowCall call, Window window) {
    return isUnorderedAggregate(call)
        && (call.frame().coversPartition()
            || (window.order().isEmpty() && call.frame().unit() == FrameUnit.RANGE));
  }
}
