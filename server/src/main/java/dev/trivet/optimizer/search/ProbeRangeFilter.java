package dev.trivet.optimizer.search;

import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.ColumnEstimate.Range;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import org.jspecify.annotations.Nullable;

/**
 * A filter on the build side of a join per bucket, by the range that the page indexes of the probe
 * scan give for one key. A condition on the probe's date thereby limits an identifier that rises
 * with it.
 */
record ProbeRangeFilter(JoinKey key, Scan buildScan) {
  /** Returns the filter by the first key that is selective enough, or null. */
  static @Nullable ProbeRangeFilter chooseFilter(
      SearchContext context, Join join, Step.HashJoin step) {
    // A scan may ignore its runtime filters, and emit rows whose matches were dropped.
    if (!step.perBucket()
        || join.isReplicated()
        || join.type().keepsUnmatchedLeft()
        || join.type().keepsUnmatchedRight()
        || !context.settings().allows(Optimization.RANGE_FILTERS)) {
      return null;
    }
    for (JoinKey key : join.keys()) {
      Scan buildScan = findSourceScan(join.right(), key.right());
      if (buildScan != null
          && findSourceScan(join.left(), key.left()) != null
          && !key.nullSafe()
          && key.left().type().isOrderedLong()
          && !join.right().outputs().contains(key.left())
          && (context.settings().forces(Optimization.RANGE_FILTERS)
              || isSelective(step.problem(), key))) {
        return new ProbeRangeFilter(key, buildScan);
      }
    }
    return null;
  }

  /** The probe scan also has the runtime filters of the joins that follow this one. */
  private static boolean isSelective(JoinProblem problem, JoinKey key) {
    JoinEstimator estimator = problem.estimator();
    Range probe =
        estimator.findRange(key.left(), estimator.getGraph().getFullMask() & ~problem.buildMask());
    Range build = estimator.findRange(key.right(), problem.buildMask());
    return probe != null
        && build != null
        && build.getOverlapFraction(probe) <= RuntimeFilterPlacer.MAX_MATCH_FRACTION;
  }

  /** Returns the scan of which each row of {@code node} extends one row and has its {@code key}. */
  private static @Nullable Scan findSourceScan(PlanNode node, Column key) {
    return switch (node) {
      case Scan scan -> scan.outputs().contains(key) ? scan : null;
      case Filter filter -> findSourceScan(filter.input(), key);
      case Project project
          when project.outputs().contains(key)
              && project.expressions().get(key.findIndex(project.outputs())).equals(key) ->
          findSourceScan(project.input(), key);
      case Join join when !join.type().tracksRightMatches() -> findSourceScan(join.left(), key);
      default -> null;
    };
  }
}
