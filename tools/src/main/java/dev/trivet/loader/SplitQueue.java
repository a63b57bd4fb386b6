package dev.trivet.loader;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.trivet.loader.DataFile.Split;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Gives out the splits of a load, and divides a large load into <b>parts</b> that are sealed one
 * after another. Staged rows take up to three times their stored size. Each part is smaller than
 * the last, so that its staged rows and the earlier parts together exceed the result by at most a
 * quarter.
 */
final class SplitQueue {
  /** The fraction of the input after each part but the last. */
  private static final double[] PART_ENDS = {0.41, 0.69, 0.875};

  /** With fewer, the threads would idle for much of the smallest part. */
  private static final int MIN_SPLITS_PER_THREAD = 4;

  private final long totalWeight;
  private final long maxStagedBytes;

  @GuardedBy("this")
  private final Queue<Split> splits;

  @GuardedBy("this")
  private long takenWeight;

  @GuardedBy("this")
  private long writtenWeight;

  @GuardedBy("this")
  private long stagedBytes;

  @GuardedBy("this")
  private double partEnd = PART_ENDS[0];

  @GuardedBy("this")
  private boolean isPartFull;

  /** A load that stages at most {@code maxStagedBytes} on all workers together is one part. */
  SplitQueue(List<Split> splits, int threadCount, long maxStagedBytes) {
    this.splits = new ArrayDeque<>(splits);
    this.maxStagedBytes =
        splits.size() < MIN_SPLITS_PER_THREAD * threadCount ? Long.MAX_VALUE : maxStagedBytes;
    totalWeight = splits.stream().mapToLong(SplitQueue::getWeight).sum();
  }

  /** Returns null at the end of the current part. */
  synchronized @Nullable Split takeSplit() {
    isPartFull |=
        takenWeight >= partEnd * totalWeight
            && (double) stagedBytes * totalWeight > (double) maxStagedBytes * writtenWeight;
    Split split = isPartFull ? null : splits.poll();
    takenWeight += split == null ? 0 : getWeight(split);
    return split;
  }

  synchronized void recordStagedBytes(Split split, long bytes) {
    writtenWeight += getWeight(split);
    stagedBytes += bytes;
  }

  /** Returns false if no split is left. */
  synchronized boolean startNextPart() {
    double fraction = (double) takenWeight / totalWeight;
    partEnd = Arrays.stream(PART_ENDS).filter(end -> end > fraction).findFirst().orElse(1);
    isPartFull = false;
    return !splits.isEmpty();
  }

  /** Batches in memory have no size. */
  private static long getWeight(Split split) {
    return Math.max(1, split.sizeBytes());
  }
}
