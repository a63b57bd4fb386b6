package dev.trivet.coordinator.transaction;

import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.storage.statistics.ColumnStatistics;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.write.WriteSummary;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Chooses the replica that encodes each section of a large load; the others copy it. The copies are
 * a file of their own, which costs a scan another seek for each column. So every replica of a small
 * load encodes it.
 *
 * @param replicaIdsByBucket the encoder comes first; empty if every replica encodes
 */
record EncoderAssignment(Map<Integer, List<String>> replicaIdsByBucket) {
  /** A column of each file takes at least this many times as long to read as a seek. */
  private static final int MIN_COLUMN_SEEK_RATIO = 10;

  /** Fewer rows are encoded in about the time that another file and its sync take. */
  private static final long MIN_ROWS_PER_ENCODER = 500_000;

  /** {@code workers} are those that have received all their rows. */
  static EncoderAssignment assignBuckets(
      List<List<String>> replicas, WriteSummary summary, List<WorkerStatus> workers) {
    long[] rowCounts = summary.bucketRowCounts();
    double seekBytes =
        workers.stream().mapToDouble(worker -> worker.rates().getSeekBytes()).max().orElse(0);
    Map<Integer, List<String>> replicaIdsByBucket = new HashMap<>();
    if (summary.getRowCount() < MIN_ROWS_PER_ENCODER * workers.size()
        || estimateColumnBytes(summary.statistics())
            < MIN_COLUMN_SEEK_RATIO * seekBytes * workers.size()) {
      return new EncoderAssignment(replicaIdsByBucket);
    }
    Map<String, Long> assignedRowCounts = new HashMap<>();
    workers.stream()
        .filter(worker -> !worker.isDegraded())
        .forEach(worker -> assignedRowCounts.put(worker.getNodeId(), 0L));
    for (int bucket = 0; bucket < rowCounts.length; bucket++) {
      long rowCount = rowCounts[bucket];
      List<String> nodeIds = replicas.get(bucket);
      String encoderId =
          nodeIds.stream()
              .min(
                  Comparator.comparingLong(
                      nodeId -> assignedRowCounts.getOrDefault(nodeId, Long.MAX_VALUE)))
              .orElseThrow();
      assignedRowCounts.computeIfPresent(encoderId, (_, count) -> count + rowCount);
      replicaIdsByBucket.put(
          bucket, Stream.concat(Stream.of(encoderId), nodeIds.stream()).distinct().toList());
    }
    return new EncoderAssignment(replicaIdsByBucket);
  }

  /** Returns the {@code replicaIds} of a request that seals {@code buckets}. */
  List<List<String>> listReplicaIds(int[] buckets) {
    return replicaIdsByBucket.isEmpty()
        ? List.of()
        : Arrays.stream(buckets).mapToObj(replicaIdsByBucket::get).toList();
  }

  /** Returns the mean stored size of a column: a byte for each row, and half of its strings. */
  private static double estimateColumnBytes(TableStatistics statistics) {
    return statistics.rowCount()
        + statistics.columns().stream().mapToLong(ColumnStatistics::valueBytes).average().orElse(0)
            / 2;
  }
}
