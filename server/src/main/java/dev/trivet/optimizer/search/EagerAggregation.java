package dev.trivet.optimizer.search;

import dev.trivet.execution.aggregation.SplitAggregates;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.JoinTrees;
import dev.trivet.optimizer.rewrite.ExpressionErrors;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Proposes plans that aggregate before the last joins: those that only look up grouping columns.
 * The early aggregate groups by the join keys instead, and a second one merges its groups. That is
 * exact even if a late input has duplicate keys, because each duplicate repeats a whole group.
 */
final class EagerAggregation {
  /** Groups that fit in the processor's caches on every task. */
  private static final double FEW_GROUPS = 50_000;

  static final double MIN_REDUCTION = 4;

  /** Fewer rows do not repay the second aggregate and its exchange. */
  private static final double MIN_ROW_COUNT = 1000;

  private final Aggregate aggregate;
  private final SplitAggregates split;
  private final JoinEstimator joins;
  private final JoinGraph graph;
  private final JoinConnectivity connectivity;
  private final Map<Column, Expression> definitions;
  private final List<Column> arguments;

  /** A plan with the outputs of the original aggregate, and its two aggregates. */
  record Proposal(PlanNode root, List<Aggregate> aggregates) {}

  private EagerAggregation(Aggregate aggregate, SplitAggregates split, JoinEstimator joins) {
    this.aggregate = aggregate;
    this.split = split;
    this.joins = joins;
    graph = joins.getGraph();
    connectivity = new JoinConnectivity(graph);
    definitions = PlanNodes.mapByIndex(aggregate.input().outputs(), graph.outputExpressions());
    arguments = PlanNodes.findInputColumns(List.of(), aggregate.calls());
  }

  /** Returns up to two equivalent plans, for the cost model to compare with {@code aggregate}. */
  static List<Proposal> propose(SearchContext context, Aggregate aggregate) {
    // Corrections apply to row counts, so the group counts beside them remain too low.
    if (!JoinGraph.isRoot(aggregate.input())
        || context.correctionCount() > 0
        || !context.settings().allows(Optimization.EAGER_AGGREGATION)) {
      return List.of();
    }
    SplitAggregates split = SplitAggregates.split(aggregate.calls(), context.allocator());
    return split == null
        ? List.of()
        : new EagerAggregation(
                aggregate, split, context.estimator().getJoinEstimator(aggregate.input()))
            .propose();
  }

  private List<Proposal> propose() {
    // The early aggregate also sees rows that a late join drops, and those must raise no error.
    boolean canMove = arguments.stream().noneMatch(this::canFail) && !graph.hasVolatileCondition();
    long fewGroupsMask = 0;
    long reducingMask = 0;
    for (long early = canMove ? removeOneInput(graph.getFullMask()) : 0;
        early != 0;
        early = removeOneInput(early)) {
      double groupCount = countGroups(early);
      double rowCount = joins.estimateRowCount(early);
      if (rowCount >= MIN_ROW_COUNT && groupCount * MIN_REDUCTION <= rowCount) {
        reducingMask = early;
        fewGroupsMask = groupCount <= FEW_GROUPS ? early : fewGroupsMask;
      }
    }
    return LongStream.of(fewGroupsMask, reducingMask)
        .filter(mask -> mask != 0)
        .distinct()
        .mapToObj(this::createProposal)
        .toList();
  }

  /**
   * Returns {@code early} without the input whose deferral leaves the fewest groups, or 0 if none
   * can wait.
   */
  private long removeOneInput(long early) {
    long argumentMask =
        graph.getMask(PlanNodes.findColumns(arguments.stream().map(this::resolve).toList()));
    long best = 0;
    double fewestGroups = Double.POSITIVE_INFINITY;
    for (long rest = early & ~argumentMask; rest != 0; rest &= rest - 1) {
      long input = Long.lowestOneBit(rest);
      JoinGraph.DependentJoin join = graph.findDependentJoin(input);
      if ((join == null || join.type() == JoinType.LEFT)
          && connectivity.isConnected(early & ~input)) {
        double groupCount = countGroups(early & ~input);
        if (groupCount < fewestGroups) {
          best = early & ~input;
          fewestGroups = groupCount;
        }
      }
    }
    return best;
  }

  private double countGroups(long early) {
    List<Expression> keys = findEarlyKeys(early).stream().map(this::resolve).toList();
    // Without keys an empty input would become a group, and equal keys must be interchangeable.
    boolean isValid = !keys.isEmpty() && keys.stream().allMatch(key -> key.type().isCanonical());
    return isValid ? joins.countCombinations(keys, early) : Double.POSITIVE_INFINITY;
  }

  /**
   * Returns the grouping keys that the early inputs determine, and the columns that later steps
   * read.
   */
  private List<Column> findEarlyKeys(long early) {
    Set<Column> keys = new LinkedHashSet<>(graph.findSharedColumns(early));
    for (Column key : aggregate.keys()) {
      if (isComputedEarly(key, early)) {
        keys.add(key);
      } else {
        Expressions.findColumns(resolve(key)).stream()
            .filter(column -> JoinGraph.contains(early, graph.getMask(column)))
            .forEach(keys::add);
      }
    }
    return List.copyOf(keys);
  }

  private boolean isComputedEarly(Column key, long early) {
    return JoinGraph.contains(early, graph.getMask(Expressions.findColumns(resolve(key))))
        && !canFail(key);
  }

  private Proposal createProposal(long early) {
    List<Column> earlyKeys = findEarlyKeys(early);
    List<Column> earlyColumns = PlanNodes.concat(earlyKeys, arguments).stream().distinct().toList();
    PlanNode earlyRows =
        PlanNodes.defineColumns(
            JoinTrees.joinInputs(graph, null, 0, early), earlyColumns, definitions);
    Aggregate first = new Aggregate(earlyRows, earlyKeys, split.partialCalls(), false);
    Map<Column, Expression> lateDefinitions = new HashMap<>(definitions);
    lateDefinitions.keySet().removeAll(Set.copyOf(earlyKeys));
    PlanNode lateRows =
        PlanNodes.defineColumns(
            JoinTrees.joinInputs(graph, first, early, graph.getFullMask() & ~early),
            PlanNodes.findInputColumns(aggregate.keys(), split.finalCalls()),
            lateDefinitions);
    Aggregate second = new Aggregate(lateRows, aggregate.keys(), split.finalCalls(), false);
    return new Proposal(
        PlanNodes.defineColumns(second, aggregate.outputs(), split.results()),
        List.of(first, second));
  }

  private Expression resolve(Column column) {
    return Expressions.substitute(column, definitions);
  }

  private boolean canFail(Column column) {
    return ExpressionErrors.canFail(resolve(column), graph.getNodes(graph.getFullMask()));
  }
}
