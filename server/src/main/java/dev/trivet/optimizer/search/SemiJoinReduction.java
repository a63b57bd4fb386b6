package dev.trivet.optimizer.search;

import dev.trivet.expression.ExpressionPrinter;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.JoinTrees;
import dev.trivet.optimizer.estimate.Reduction;
import dev.trivet.optimizer.rewrite.GroupingKeys;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.optimizer.rewrite.SharedRewrites;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Shared;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Proposes a plan in which a grouped subquery computes only the groups that its join can match. A
 * selective part of the other side, the <em>reducer</em>, is semi-joined below the subquery's
 * aggregates and windows. Unlike a runtime filter, this also works from the preserved side of an
 * outer join and by null-safe keys, and the estimates know of it.
 */
public final class SemiJoinReduction {
  private static final double MAX_KEPT_FRACTION = 0.3;

  /** A reducer grows by an input only if that leaves at most this part of the groups. */
  private static final double MAX_GROWTH_FRACTION = 0.7;

  /** A reducer may hold earlier reducers, so each one can double the plan. */
  private static final int MAX_REDUCTION_COUNT = 8;

  private final Estimator estimator;
  private final ColumnAllocator allocator;
  private final double maxKeptFraction;
  private final SharedRewrites sharedRewrites = new SharedRewrites();
  private int reductionCount;

  /** The join of the inputs in {@code mask}. Each key has the subquery's column first. */
  private record Reducer(long mask, List<Predicates.Equality> keys, double keptFraction) {}

  private SemiJoinReduction(RuleContext context) {
    maxKeptFraction =
        context.isForced(Optimization.SEMI_JOIN_REDUCTION)
            ? Double.POSITIVE_INFINITY
            : MAX_KEPT_FRACTION;
    estimator = context.getEstimator();
    allocator = context.getAllocator();
  }

  /** Returns a plan with the rows of {@code root}, or null if no subquery has a reducer. */
  public static @Nullable PlanNode propose(PlanNode root, RuleContext context) {
    SemiJoinReduction reduction = new SemiJoinReduction(context);
    PlanNode reduced = reduction.reducePlan(root);
    return reduction.reductionCount == 0 ? null : reduced;
  }

  /**
   * Works from the top, so that a semi join that has entered a subquery can reduce those within it.
   */
  private PlanNode reducePlan(PlanNode node) {
    if (!JoinGraph.canExtend(node, MAX_REDUCTION_COUNT)) {
      return sharedRewrites.mapChildren(node, this::reducePlan);
    }
    JoinGraph graph = estimator.getJoinEstimator(node).getGraph();
    if (graph.hasVolatileCondition()) {
      return sharedRewrites.mapChildren(node, this::reducePlan);
    }
    PlanNode reduced = node;
    for (int index = 0;
        index < graph.inputs().size() && reductionCount < MAX_REDUCTION_COUNT;
        index++) {
      reduced = reduceInput(reduced, index);
    }
    graph = estimator.getJoinEstimator(reduced).getGraph();
    int earlierCount = reductionCount;
    for (int index = 0; index < graph.inputs().size(); index++) {
      graph = graph.withInput(index, reducePlan(graph.inputs().get(index).node()));
    }
    return reductionCount == earlierCount ? reduced : JoinTrees.writeGraph(graph, node.outputs());
  }

  private PlanNode reduceInput(PlanNode root, int index) {
    JoinEstimator joins = estimator.getJoinEstimator(root);
    Reducer reducer = findReducer(joins, index);
    if (reducer == null) {
      return root;
    }
    reductionCount++;
    JoinGraph graph = shareInputs(joins.getGraph(), reducer.mask());
    List<Expression> values = reducer.keys().stream().map(Predicates.Equality::right).toList();
    PlanNode rows =
        new Project(
            JoinTrees.joinInputs(graph, null, 0, reducer.mask()),
            values.stream()
                .map(value -> allocator.allocate(ExpressionPrinter.print(value), value.type()))
                .toList(),
            values);
    SemiJoinPushdown pushdown = new SemiJoinPushdown(rows, reducer.keys(), allocator);
    JoinGraph.Input input = graph.inputs().get(index);
    PlanNode reduced = pushdown.reduce(input.node());
    JoinGraph.DependentJoin join = input.dependentJoin();
    if (join == null || join.type() == JoinType.SEMI) {
      estimator.addReduction(
          new Reduction(
              PlanNodes.findColumns(List.of(reducer.keys().getFirst().left(), values.getFirst())),
              pushdown.getReducerKey(),
              estimator.estimate(input.node()).rowCount()
                  / estimator.estimate(reduced).rowCount()));
    }
    return JoinTrees.writeGraph(graph.withInput(index, reduced), root.outputs());
  }

  /** Only a scan is both cheap to repeat and certain to return the same rows again. */
  private JoinGraph shareInputs(JoinGraph graph, long mask) {
    JoinGraph shared = graph;
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      int index = Long.numberOfTrailingZeros(rest);
      PlanNode node = graph.inputs().get(index).node();
      if (!(node instanceof Scan || node instanceof Shared)) {
        shared = shared.withInput(index, PlanNodes.createShared(node, allocator));
      }
    }
    return shared;
  }

  private @Nullable Reducer findReducer(JoinEstimator joins, int targetIndex) {
    JoinGraph graph = joins.getGraph();
    PlanNode target = graph.inputs().get(targetIndex).node();
    long targetMask = 1L << targetIndex;
    Reducer best = null;
    for (long rest = graph.getFullMask() & ~targetMask;
        rest != 0 && !(target instanceof Scan);
        rest &= rest - 1) {
      long seed = Long.lowestOneBit(rest);
      if (findKeys(graph, targetMask, seed).isEmpty()) {
        continue;
      }
      Reducer reducer = createReducer(joins, seed, targetMask);
      reducer =
          graph.findDependentJoin(seed) == null ? growReducer(joins, reducer, targetMask) : reducer;
      if (reducer.keptFraction() < (best == null ? maxKeptFraction : best.keptFraction())) {
        best = reducer;
      }
    }
    return best;
  }

  private static Reducer createReducer(JoinEstimator joins, long mask, long targetMask) {
    List<Predicates.Equality> keys = findKeys(joins.getGraph(), targetMask, mask);
    return new Reducer(
        mask,
        keys,
        joins.countCombinations(keys.stream().map(Predicates.Equality::right).toList(), mask)
            / joins.countCombinations(
                keys.stream().map(Predicates.Equality::left).toList(), targetMask));
  }

  /** Adds the scans whose inner or semi joins drop rows of {@code reducer}, or supply more keys. */
  private static Reducer growReducer(JoinEstimator joins, Reducer reducer, long targetMask) {
    long mask = reducer.mask();
    JoinGraph graph = joins.getGraph();
    JoinConnectivity connectivity = new JoinConnectivity(graph);
    for (long rest = graph.getFullMask() & ~mask & ~targetMask; rest != 0; rest &= rest - 1) {
      long input = Long.lowestOneBit(rest);
      JoinGraph.DependentJoin join = graph.findDependentJoin(input);
      if ((join == null || join.type() == JoinType.SEMI)
          && graph.getNodes(input).getFirst() instanceof Scan
          && connectivity.isConnected(mask | input)) {
        Reducer grown = createReducer(joins, mask | input, targetMask);
        if (grown.keptFraction() <= MAX_GROWTH_FRACTION * reducer.keptFraction()
            && joins.estimateRowCount(grown.mask())
                <= JoinEstimator.MAX_TRUSTED_FAN_OUT * joins.estimateRowCount(mask)) {
          return growReducer(joins, grown, targetMask);
        }
      }
    }
    return reducer;
  }

  /**
   * Returns the equalities on grouping keys that a row of the target must satisfy with a row of
   * {@code mask} in order to affect the result.
   */
  private static List<Predicates.Equality> findKeys(JoinGraph graph, long targetMask, long mask) {
    JoinGraph.DependentJoin targetJoin = graph.findDependentJoin(targetMask);
    List<Predicates.Equality> keys;
    if (graph.findDependentJoin(mask) != null) {
      keys = targetJoin == null ? graph.findSemiJoinKeys(mask) : List.of();
    } else {
      keys =
          targetJoin == null
              ? graph.findInnerKeys(targetMask, mask)
              : JoinGraph.findKeys(targetJoin.conditions(), targetMask, mask);
    }
    PlanNode target = graph.getNodes(targetMask).getFirst();
    return keys.stream()
        .filter(
            key ->
                GroupingKeys.isGroupingKey(target, key.left())
                    && !ExpressionProperties.canFail(key.right()))
        .toList();
  }
}
