package dev.trivet.optimizer.search;

import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.ColumnEstimate.Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A global runtime filter that holds only the minimum and the maximum of one build key, and so
 * costs the same for a build side of any size (journal/range-filters.md).
 *
 * @param passFraction the part of the probe rows within that range
 */
record RangeFilter(int keyIndex, double passFraction) {
  /** Repartitioning this many rows costs a task more than the filter's messages do. */
  private static final double MIN_DROPPED_ROWS_PER_TASK = 20_000;

  /**
   * Returns the filter by the most selective of {@code keyIndexes}, or null if none drops enough of
   * {@code probeRowCount} rows.
   */
  static @Nullable RangeFilter chooseFilter(
      SearchContext context, JoinProblem problem, List<Integer> keyIndexes, double probeRowCount) {
    if (!context.usesRuntimeFilters()
        || !context.settings().allows(Optimization.RANGE_FILTERS)
        || problem.type().keepsUnmatchedLeft()) {
      return null;
    }
    RangeFilter best = null;
    for (int index : keyIndexes) {
      JoinProblem.Key key = problem.keys().get(index);
      if (!key.nullSafe() && key.build().column().type().isOrderedLong()) {
        double fraction = estimatePassFraction(problem, key);
        if (best == null || fraction < best.passFraction) {
          best = new RangeFilter(index, fraction);
        }
      }
    }
    if (best == null || context.settings().forces(Optimization.RANGE_FILTERS)) {
      return best;
    }
    return best.passFraction <= RuntimeFilterPlacer.MAX_MATCH_FRACTION
            && probeRowCount * (1 - best.passFraction)
                >= MIN_DROPPED_ROWS_PER_TASK * context.model().getScanTasks().taskCount()
        ? best
        : null;
  }

  private static double estimatePassFraction(JoinProblem problem, JoinProblem.Key key) {
    Range probe = problem.estimator().findRange(key.probe().column(), problem.probeMask());
    Range build = problem.estimator().findRange(key.build().column(), problem.buildMask());
    return probe == null || build == null
        ? 1
        : Math.max(problem.matchFraction(), probe.getOverlapFraction(build));
  }
}
