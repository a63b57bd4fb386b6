package dev.trivet.optimizer.search;

import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Scan;

/**
 * Chooses {@link PerBucket#groupSize}. Each run of its input opens scans, starts threads and builds
 * tables, which takes as long as scanning about 100,000 rows (journal/bucket-groups.md).
 */
final class BucketGroups {
  /** The tables of a group fit the second-level cache. */
  private static final double MAX_STATE_BYTES = 1 << 20;

  /** The plan's memory does not include the larger tables. */
  private static final double MAX_MEMORY_FRACTION = 1.0 / 32;

  /** Bounds the tables after a wrong estimate. Larger groups would gain under 5%. */
  private static final double MAX_STORED_ROW_COUNT = 1_500_000;

  private final SearchContext context;
  private double stateBytes;
  private double maxTableRowCount;

  private BucketGroups(SearchContext context) {
    this.context = context;
  }

  /** Returns the group size of a {@link PerBucket} whose input is {@code input}. */
  static int chooseGroupSize(SearchContext context, Candidate input) {
    if (!context.settings().allows(Optimization.BUCKET_GROUPS)) {
      return 1;
    }
    BucketGroups groups = new BucketGroups(context);
    groups.addSteps(input);
    double maxStateBytes =
        Math.min(MAX_STATE_BYTES, MAX_MEMORY_FRACTION * context.model().getMemoryLimitBytes());
    double fraction =
        Math.min(maxStateBytes / groups.stateBytes, MAX_STORED_ROW_COUNT / groups.maxTableRowCount);
    int bucketCount = context.model().getBucketCount();
    return Math.clamp((long) (fraction * bucketCount), 1, bucketCount);
  }

  private void addSteps(Candidate candidate) {
    switch (candidate.step()) {
      case Step.Source(Scan scan) ->
          maxTableRowCount =
              Math.max(
                  maxTableRowCount,
                  (double)
                      context
                          .estimator()
                          .getScanEstimator(scan)
                          .getTable()
                          .statistics()
                          .rowCount());
      case Step.Operator operator -> {
        stateBytes += operator.perBucket() ? operator.input().size().getTableBytes() : 0;
        addSteps(operator.input());
      }
      case Step.HashJoin join -> {
        if (join.maxResidentBytes() != Join.NO_MEMORY_LIMIT) {
          stateBytes = Double.POSITIVE_INFINITY;
        }
        stateBytes += join.perBucket() ? join.build().size().getTableBytes() : 0;
        addSteps(join.probe());
        addSteps(join.build());
      }
      case Step.Concatenate union -> union.inputs().forEach(this::addSteps);
      default -> {}
    }
  }
}
