package dev.trivet.plan;

import java.util.List;

/**
 * A summary of a join's build keys, which scans of the same fragment wait for and then use to skip
 * pages and rows. It may pass rows that have no match, and never drops a row that has one.
 *
 * @param keys the outputs of the build side that it covers, each the key of an equality that is not
 *     null-safe. See also {@link #isProbeRange}.
 * @param global whether all tasks' parts are sent to every worker. A replicated join never needs
 *     that. Otherwise a filter that is not global covers only the task's (or bucket's) build rows,
 *     so each target must be read on the task (or bucket) whose build rows have its keys.
 * @param rangeOnly whether it holds only the minimum and the maximum of its one key, an ordered
 *     long
 */
public record RuntimeFilter(int id, List<Column> keys, boolean global, boolean rangeOnly) {
  /**
   * Applies filter {@code id} to a scan's columns, one for each of the filter's keys.
   *
   * @param isDistributionKey whether the hash of {@code columns} chose each row's bucket
   */
  public record Target(int id, List<Column> columns, boolean isDistributionKey) {}

  /**
   * Returns whether the filter of {@code join} has the opposite direction. Its key is then a column
   * of the scan that feeds the probe side of a bucket, and it holds the range of that scan's pages,
   * for the bucket's build side.
   */
  public boolean isProbeRange(PlanNode.Join join) {
    return !join.right().outputs().containsAll(keys);
  }
}
