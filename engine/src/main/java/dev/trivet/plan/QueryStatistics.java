package dev.trivet.plan;

import java.util.List;
import java.util.Map;

/**
 * What a coordinator measured while it ran a {@link QueryPlan}, for EXPLAIN ANALYZE.
 *
 * @param replanCount how often the plan was replaced because an assumption was wrong
 */
public record QueryStatistics(
    double planningSeconds,
    double queuedSeconds,
    double elapsedSeconds,
    long resultRowCount,
    int replanCount,
    List<FragmentRun> fragments) {
  /**
   * The committed attempt of one fragment.
   *
   * @param startSeconds the attempt's start, from the query's start
   * @param workers each worker's measurements, by node identifier
   */
  public record FragmentRun(
      int fragmentId,
      int attemptCount,
      double startSeconds,
      double elapsedSeconds,
      RangeStatistics ranges,
      Map<String, FragmentStatistics> workers) {}

  /**
   * An attempt's {@link ProbeRanges}.
   *
   * @param resumedFraction the part of the buckets whose rows it read from checkpoints
   * @param reusedTableCount the hash tables that its tasks kept from the previous attempt
   */
  public record RangeStatistics(int rangeCount, double resumedFraction, int reusedTableCount) {
    public static final RangeStatistics NONE = new RangeStatistics(0, 0, 0);
  }
}
