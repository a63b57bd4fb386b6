package dev.trivet.optimizer.skew;

import dev.trivet.optimizer.estimate.Estimate;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.planner.PlanProperties;
import java.util.List;

/**
 * Finds the partitions that are too large for one lane.
 *
 * @param laneCount the lanes of all workers
 * @param memoryBytes the memory of all workers
 * @param isForced whether partitions of any size count as large
 */
record SkewDetector(Estimator estimator, int laneCount, double memoryBytes, boolean isForced) {
  /** Below this, one lane sorts the rows faster than a second fragment can start. */
  static final double MIN_ROW_COUNT = 200_000;

  /** A rewrite about doubles the work, so a partition must have this many lanes' shares. */
  private static final double MIN_LANE_SHARES = 2;

  /** Up to this many partitions are all treated as large if one is. */
  static final int MAX_PARTITION_COUNT = 1024;

  /**
   * With this many rows of each partition on each lane, joining the partitions' totals costs less
   * than a sort.
   */
  private static final double MIN_LANE_ROWS_PER_PARTITION = 10;

  private static final double MAX_STORED_MEMORY_FRACTION = 0.25;

  boolean hasFewPartitions(PlanNode input, List<Column> keys) {
    return estimator.estimate(input).rowCount()
        >= laneCount
            * Math.max(
                MIN_ROW_COUNT,
                MIN_LANE_ROWS_PER_PARTITION * estimator.countKeyCombinations(input, keys));
  }

  boolean hasLargePartition(PlanNode input, List<Column> keys) {
    Estimate rows = estimator.estimate(input);
    // Only the sample shows that the columns of a composite key are hot together.
    return isForced
        || rows.findLargestFraction(keys) >= getMinFraction(rows)
        || (keys.size() > 1
            && estimator
                .getFrequentKeys()
                .findInSource(input, List.copyOf(keys), /* nullSafe= */ true)
                .stream()
                .anyMatch(key -> key.fraction() >= getMinFraction(rows)));
  }

  /** Returns whether sending every partition's totals to every lane moves no more than the rows. */
  boolean canReplicateTotals(PlanNode input, List<Column> keys) {
    return estimator.countKeyCombinations(input, keys) * laneCount
        <= estimator.estimate(input).rowCount();
  }

  /** Returns whether computing {@code input} twice is exact, and avoids storing it on disk. */
  boolean shouldRecompute(PlanNode input) {
    return estimator.estimateSize(input).getEncodedBytes()
            > MAX_STORED_MEMORY_FRACTION * memoryBytes
        && PlanProperties.isRepeatable(input);
  }

  boolean hasOnlyLargePartitions(PlanNode input, List<Column> keys) {
    return keys.isEmpty()
        || (!isForced && estimator.countKeyCombinations(input, keys) <= MAX_PARTITION_COUNT);
  }

  /** Returns the fraction of {@code rows} from which a partition is large. */
  double getMinFraction(Estimate rows) {
    return isForced ? 0.1 : Math.max(MIN_ROW_COUNT / rows.rowCount(), MIN_LANE_SHARES / laneCount);
  }
}
