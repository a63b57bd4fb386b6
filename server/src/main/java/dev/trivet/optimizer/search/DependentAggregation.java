package dev.trivet.optimizer.search;

import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.Estimate;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.JoinTrees;
import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.optimizer.rewrite.SharedRewrites;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.Plans;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes a plan that groups the large right side of an outer, semi, anti or mark join by its keys
 * first. Such a join cannot replicate its small left side, so all rows of the right one would cross
 * an exchange, often to few tasks.
 */
public final class DependentAggregation {
  /** Only a join that can replicate its build rows has another way to spread such a key. */
  private static final double MIN_HOT_KEY_FRACTION = 0.02;

  private final Estimator estimator;
  private final ColumnAllocator allocator;
  private final double minReduction;
  private final SharedRewrites sharedRewrites = new SharedRewrites();
  private boolean hasChanged;

  private DependentAggregation(Estimator estimator, ColumnAllocator allocator, boolean isForced) {
    this.estimator = estimator;
    this.allocator = allocator;
    minReduction = isForced ? 0 : EagerAggregation.MIN_REDUCTION;
  }

  /** Returns a plan with the rows of {@code root}, or null if it has no such join. */
  public static @Nullable PlanNode propose(PlanNode root, RuleContext context) {
    return propose(
        root,
        context.getEstimator(),
        context.getAllocator(),
        context.isForced(Optimization.EAGER_AGGREGATION));
  }

  static @Nullable PlanNode propose(
      PlanNode root, Estimator estimator, ColumnAllocator allocator, boolean isForced) {
    DependentAggregation aggregation = new DependentAggregation(estimator, allocator, isForced);
    PlanNode rewritten = aggregation.rewritePlan(root);
    return aggregation.hasChanged ? rewritten : null;
  }

  private PlanNode rewritePlan(PlanNode node) {
    if (Plans.findNodes(node, Join.class).stream()
        .allMatch(join -> join.type() == JoinType.INNER)) {
      return node;
    }
    if (canReorder(node)) {
      return nestLeftJoins(rewriteInputs(node));
    }
    PlanNode rewritten = sharedRewrites.mapChildren(node, this::rewritePlan);
    return rewritten instanceof Aggregate aggregate && canReorder(aggregate.input())
        ? splitAggregate(aggregate)
        : rewritten;
  }

  private boolean canReorder(PlanNode node) {
    return JoinGraph.canExtend(node, 0)
        && !estimator.getJoinEstimator(node).getGraph().hasVolatileCondition();
  }

  private PlanNode rewriteInputs(PlanNode root) {
    JoinGraph graph = estimator.getJoinEstimator(root).getGraph();
    for (int index = 0; index < graph.inputs().size(); index++) {
      graph = graph.withInput(index, rewritePlan(graph.inputs().get(index).node()));
      JoinGraph.Input summary = ExistenceSummary.summarize(graph.inputs().get(index), allocator);
      if (summary != null && isReducing((Aggregate) summary.node())) {
        graph = graph.withInput(index, summary);
        hasChanged = true;
      }
    }
    return JoinTrees.writeGraph(graph, root.outputs());
  }

  /** Turns {@code (small LEFT JOIN a) LEFT JOIN b} into {@code small LEFT JOIN (a LEFT JOIN b)}. */
  private PlanNode nestLeftJoins(PlanNode root) {
    JoinEstimator joins = estimator.getJoinEstimator(root);
    JoinGraph graph = joins.getGraph();
    for (long first : findLargeLeftInputs(joins, minReduction)) {
      long mask = first;
      for (int index = Long.numberOfTrailingZeros(first) + 1;
          index < graph.inputs().size();
          index++) {
        mask |= canNest(graph, mask, 1L << index) ? 1L << index : 0;
      }
      if (mask != first) {
        hasChanged = true;
        return nestLeftJoins(JoinTrees.writeNested(graph, mask, root.outputs()));
      }
    }
    return root;
  }

  private static boolean canNest(JoinGraph graph, long mask, long inputMask) {
    JoinGraph.DependentJoin join = graph.findDependentJoin(inputMask);
    return join != null
        && join.type() == JoinType.LEFT
        && JoinGraph.contains(mask, join.requiredMask())
        && JoinGraph.findKeys(join.conditions(), mask, inputMask).stream()
            .anyMatch(key -> !key.nullSafe() && key.left() instanceof Column);
  }

  private PlanNode splitAggregate(Aggregate aggregate) {
    JoinEstimator joins = estimator.getJoinEstimator(aggregate.input());
    for (long inputMask : findLargeLeftInputs(joins, Math.min(1, minReduction))) {
      OuterAggregateSplit split =
          OuterAggregateSplit.create(aggregate, joins.getGraph(), inputMask, allocator);
      if (split != null && isReducing(split.createEarlyAggregate())) {
        hasChanged = true;
        return split.createPlan(rewritePlan(split.createEarlyAggregate()));
      }
    }
    return aggregate;
  }

  /**
   * Returns the LEFT inputs that have {@code minRatio} rows for each row of every input that their
   * condition reads.
   */
  private long[] findLargeLeftInputs(JoinEstimator joins, double minRatio) {
    JoinGraph graph = joins.getGraph();
    return IntStream.range(0, graph.inputs().size())
        .mapToLong(index -> 1L << index)
        .filter(
            inputMask -> {
              JoinGraph.DependentJoin join = graph.findDependentJoin(inputMask);
              return join != null
                  && join.type() == JoinType.LEFT
                  && graph.getNodes(join.requiredMask()).stream()
                      .allMatch(
                          left ->
                              minRatio * estimator.estimate(left).rowCount()
                                  <= joins.estimateRowCount(inputMask));
            })
        .toArray();
  }

  /** Also requires that equal keys are interchangeable, since a group keeps only one of them. */
  private boolean isReducing(Aggregate aggregate) {
    Estimate rows = estimator.estimate(aggregate.input());
    return !aggregate.keys().isEmpty()
        && aggregate.keys().stream().allMatch(key -> key.type().isCanonical())
        && (minReduction * estimator.estimate(aggregate).rowCount() <= rows.rowCount()
            || (aggregate.keys().size() == 1
                && rows.getColumn(aggregate.keys().getFirst()).getLargestFraction()
                    >= MIN_HOT_KEY_FRACTION));
  }
}
