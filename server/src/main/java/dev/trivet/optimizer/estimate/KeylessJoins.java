package dev.trivet.optimizer.estimate;

import dev.trivet.optimizer.rewrite.Inequality;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Or;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the disjunction or range by which an input without a key is joined. Such a condition
 * looks rows up as a key does, and is far more selective than a filter of the same form.
 */
record KeylessJoins(JoinGraph graph, Selectivity selectivity) {
  /** Periods and price bands mostly partition their range. */
  private static final double RANGES_PER_VALUE = 2;

  /** Returns the selectivity of {@code condition}, which is one of {@code conditions}, or null. */
  @Nullable Double estimateCondition(
      JoinGraph.Condition condition, List<JoinGraph.Condition> conditions) {
    long keyedMask = 0;
    for (JoinGraph.KeyClass keyClass : graph.keyClasses()) {
      keyedMask |= keyClass.mask();
    }
    for (JoinGraph.Condition other : conditions) {
      keyedMask |= other.operands() == null ? 0 : other.mask();
    }
    for (int index = 0; index < graph.inputs().size(); index++) {
      JoinGraph.DependentJoin join = graph.inputs().get(index).dependentJoin();
      if (join != null && !join.conditions().contains(condition)) {
        keyedMask |= join.requiredMask() | (1L << index);
      }
    }
    if (Long.bitCount(condition.mask()) != 2 || JoinGraph.contains(keyedMask, condition.mask())) {
      return null;
    }
    if (condition.predicate() instanceof Or) {
      return selectivity.estimate(condition.predicate());
    }
    for (Inequality bound : Inequality.findImplied(condition.predicate())) {
      for (JoinGraph.Condition other : conditions) {
        for (Inequality opposite : Inequality.findImplied(other.predicate())) {
          if (isRange(bound, opposite) || isRange(opposite, bound)) {
            // Each of the two bounds contributes one factor.
            return Math.sqrt(
                Math.min(
                    1,
                    RANGES_PER_VALUE
                        / Math.min(
                            selectivity.describe(bound.smaller()).distinctCount(),
                            selectivity.describe(bound.larger()).distinctCount())));
          }
        }
      }
    }
    return null;
  }

  /** Returns whether the bounds place one value between two different columns of one input. */
  private boolean isRange(Inequality lower, Inequality upper) {
    return lower.larger().equals(upper.smaller())
        && lower.smaller() instanceof Column start
        && upper.larger() instanceof Column end
        && !start.equals(end)
        && graph.getMask(start) == graph.getMask(end);
  }
}
