package dev.trivet.plan;

import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * What a coordinator measured while it ran a {@link QueryPlan}, for EXPLAIN ANALYZE.
 *
 * @param replanCount how often the plan was replaced because an assumption was wrong
 * @param discardedAttempts the workers' last measurements of each attempt that {@code fragments}
 *     omits, by node identifier
 * @param fragments the latest attempt of each fragment that has started
 */
public record QueryStatistics(
    double planningSeconds,
    double queuedSeconds,
    double elapsedSeconds,
    long resultRowCount,
    int replanCount,
    List<Map<String, FragmentStatistics>> discardedAttempts,
    List<FragmentRun> fragments) {
  /** Returns each worker's measurements of each attempt, also of the discarded ones. */
  public Stream<Map.Entry<String, FragmentStatistics>> streamAllTasks() {
    return Stream.concat(discardedAttempts.stream(), fragments.stream().map(FragmentRun::workers))
        .flatMap(workers -> workers.entrySet().stream());
  }

  public double sumDiscarded(ToDoubleFunction<FragmentStatistics> measure) {
    return discardedAttempts.stream()
        .flatMap(workers -> workers.values().stream())
        .mapToDouble(measure)
        .sum();
  }

  /**
   * One attempt of one fragment.
   *
   * @param isCommitted false while it runs, and after it has failed or been canceled
   * @param startSeconds the attempt's start, from the query's start
   * @param workers each worker's measurements, by node identifier
   * @param operators see {@link OperatorStatistics#combineReports}
   */
  public record FragmentRun(
      int fragmentId,
      int attemptCount,
      boolean isCommitted,
      double startSeconds,
      double elapsedSeconds,
      RangeStatistics ranges,
      Map<String, FragmentStatistics> workers,
      List<OperatorStatistics> operators) {}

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
