package dev.trivet.execution.partition;

import static dev.trivet.execution.partition.PartitionRun.PARTITION_COUNT;

import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Divides runs into cache-sized ranges of partitions or subpartitions, which any lanes take. */
final class PartitionRanges {
  /** The groups, or held rows, that keep an operator in a core's cache, in batches. */
  private static final int RANGE_BATCH_COUNT = 4;

  /** A partition is split once it is this many times too large. */
  private static final int MIN_SPLIT_COUNT = 4;

  private static final int MIN_RANGES_PER_LANE = 4;

  private final List<PartitionRun> runs;
  private final int rangeCount;
  private final int splitCount;
  private final long rowBytes;
  private final AtomicInteger nextRangeIndex = new AtomicInteger();

  /** An operator would hold {@code entryCount} groups or rows for all of {@code runs}. */
  PartitionRanges(List<PartitionRun> runs, long entryCount, int laneCount, int batchRowCount) {
    this.runs = runs;
    long targetCount = Math.ceilDiv(entryCount, (long) RANGE_BATCH_COUNT * batchRowCount);
    long minRangeCount = laneCount == 1 ? 1 : (long) MIN_RANGES_PER_LANE * laneCount;
    rangeCount = (int) Math.min(Math.max(targetCount, minRangeCount), PARTITION_COUNT);
    splitCount = (int) Math.min(Math.ceilDiv(targetCount, PARTITION_COUNT), PARTITION_COUNT);
    rowBytes =
        Math.ceilDiv(
            runs.stream().mapToLong(PartitionRun::allocatedBytes).sum(),
            Math.max(1, runs.stream().mapToLong(run -> run.getRowCount()).sum()));
  }

  /** Passes ranges to {@code reader} until none is left. */
  void readRanges(PartitionReader reader) {
    Choice.RADIX_PARTITIONS.recordUse();
    int rangeIndex;
    while (reader.needsInput() && (rangeIndex = nextRangeIndex.getAndIncrement()) < rangeCount) {
      if (splitCount >= MIN_SPLIT_COUNT) {
        reader.splitPartition(runs, rangeIndex, splitCount, rowBytes);
      } else {
        reader.readRange(runs, rangeIndex, rangeCount);
      }
    }
  }
}
