package dev.trivet.storage.write;

import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.BucketSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What the writers of one load sent.
 *
 * @param failedNodes the error of each node that missed rows; its replicas must not be committed
 */
public record WriteSummary(
    long[] bucketRowCounts, Map<String, String> failedNodes, TableStatistics statistics) {
  /** Returns the summary of a load of no rows. */
  public static WriteSummary createEmpty(LoadTarget target) {
    return new WriteSummary(
        new long[target.replicaMap().getBucketCount()],
        Map.of(),
        TableStatistics.createEmpty(target.layout().getTypes()));
  }

  public long getRowCount() {
    return Arrays.stream(bucketRowCounts).sum();
  }

  /** Returns the buckets that have rows. */
  public BucketSet getBuckets() {
    return BucketSet.of(
        IntStream.range(0, bucketRowCounts.length).filter(bucket -> bucketRowCounts[bucket] > 0));
  }

  /** Returns the summary of this writer's and {@code other}'s rows. */
  public WriteSummary merge(WriteSummary other) {
    long[] rowCounts = new long[bucketRowCounts.length];
    Arrays.setAll(rowCounts, bucket -> bucketRowCounts[bucket] + other.bucketRowCounts[bucket]);
    Map<String, String> failures = new TreeMap<>(failedNodes);
    failures.putAll(other.failedNodes);
    return new WriteSummary(rowCounts, failures, statistics.merge(other.statistics));
  }

  /** Returns the merged summary of all writers of the load to {@code target}. */
  public static WriteSummary mergeAll(LoadTarget target, List<WriteSummary> summaries) {
    return summaries.stream().reduce(createEmpty(target), WriteSummary::merge);
  }
}
