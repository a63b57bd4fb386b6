package dev.trivet.optimizer.search;

import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.Estimate;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that an operator has in common with later joins, aggregates and windows. One
 * exchange by such a <em>key list</em> serves them all (journal/shared-partitioning.md).
 */
final class SharedKeys {
  /** With fewer values for each task, hashing is less even than the cost model assumes. */
  private static final double MIN_VALUES_PER_TASK = 300;

  /** Each list adds candidates to every operator below it. */
  private static final int MAX_LIST_COUNT = 6;

  private final SearchContext context;

  SharedKeys(SearchContext context) {
    this.context = context;
  }

  /**
   * Returns {@code keyLists} as outputs of {@code input}. A list loses each key that {@code mapper}
   * maps to no column, and is dropped if the remaining keys may be skewed.
   */
  List<List<Column>> mapLists(
      List<List<Column>> keyLists, PlanNode input, Function<Column, @Nullable Expression> mapper) {
    Set<List<Column>> mappedLists = new LinkedHashSet<>();
    for (List<Column> keys : keyLists) {
      List<Column> mapped = new ArrayList<>();
      for (Column key : keys) {
        if (mapper.apply(key) instanceof Column column) {
          mapped.add(column);
        }
      }
      if (mapped.size() == keys.size() || canPartition(input, mapped)) {
        mappedLists.add(mapped);
      }
    }
    return mappedLists.stream().limit(MAX_LIST_COUNT).toList();
  }

  /** Returns the part of each of {@code keyLists} that is among the {@code keys} of an operator. */
  List<List<Column>> intersectLists(
      List<List<Column>> keyLists, PlanNode input, List<Column> keys) {
    return mapLists(keyLists, input, key -> keys.contains(key) ? key : null);
  }

  /** Returns whether statistics describe the skew of {@code keys}, and show enough values. */
  boolean canPartition(PlanNode node, List<Column> keys) {
    Estimate rows = context.estimator().estimate(node);
    return keys.stream().allMatch(key -> rows.getColumn(key).origin() != null)
        && hasEnoughValues(rows.countKeyCombinations(keys));
  }

  /**
   * Returns the columns by which the inputs in {@code mask} join each input that is too large to
   * replicate.
   */
  List<List<Column>> findLaterJoinKeys(JoinEstimator joins, long mask) {
    JoinGraph graph = joins.getGraph();
    List<List<Column>> keyLists = new ArrayList<>();
    for (long rest = graph.getFullMask() & ~mask; rest != 0; rest &= rest - 1) {
      long other = Long.lowestOneBit(rest);
      if (joins.estimateRowCount(other) * getTaskCount() >= joins.estimateRowCount(mask)) {
        keyLists.add(
            findEqualities(graph, mask, other).stream()
                .map(Predicates.Equality::left)
                .filter(Column.class::isInstance)
                .map(Column.class::cast)
                .toList());
      }
    }
    keyLists.removeIf(List::isEmpty);
    return keyLists;
  }

  /**
   * Returns the proper subsets of the keys of {@code problem} that are in one of {@code keyIdSets}.
   */
  List<List<JoinProblem.Key>> findKeySubsets(JoinProblem problem, List<BitSet> keyIdSets) {
    if (problem.keys().size() < 2) {
      return List.of();
    }
    List<List<JoinProblem.Key>> subsets = new ArrayList<>();
    for (BitSet ids : keyIdSets) {
      List<JoinProblem.Key> keys = new ArrayList<>(problem.keys());
      keys.removeIf(
          key ->
              !key.probe().equalIds().intersects(ids) && !key.build().equalIds().intersects(ids));
      if (!keys.isEmpty()
          && keys.size() < problem.keys().size()
          && !subsets.contains(keys)
          && canPartitionJoin(problem, keys)) {
        subsets.add(keys);
      }
    }
    return subsets;
  }

  private boolean canPartitionJoin(JoinProblem problem, List<JoinProblem.Key> keys) {
    List<Expression> values = JoinProblem.getDefinitions(keys, JoinProblem.Side.PROBE);
    return hasEnoughValues(problem.estimator().countCombinations(values, problem.probeMask()))
        && keys.stream()
            .allMatch(
                key ->
                    key.probe().estimate().origin() != null
                        && key.build().estimate().origin() != null);
  }

  private static List<Predicates.Equality> findEqualities(JoinGraph graph, long mask, long other) {
    JoinGraph.DependentJoin join = graph.findDependentJoin(other);
    join = join == null ? graph.findDependentJoin(mask) : join;
    return join == null
        ? graph.findInnerKeys(mask, other)
        : JoinGraph.findKeys(join.conditions(), mask, other);
  }

  private boolean hasEnoughValues(double valueCount) {
    return context.settings().allows(Optimization.PARTITION_REUSE)
        && valueCount > 1
        && (valueCount >= MIN_VALUES_PER_TASK * getTaskCount()
            || context.settings().forces(Optimization.PARTITION_REUSE));
  }

  private int getTaskCount() {
    return context.model().getHashTasks().taskCount();
  }
}
