package dev.trivet.plan;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Has an attempt compute one node once for each range of the buckets at the start of its probe
 * path. The hash tables on that path serve all ranges, and each range has exchanges of its own.
 *
 * @param nodeIndex the node's index in the order of {@link Plans#findNodes}
 * @param rangeCount 0 if nothing below the node has to run
 * @param committedBuckets the words of a {@link BitSet} of the buckets that are in no range,
 *     because a checkpoint has their rows
 */
public record ProbeRanges(int nodeIndex, int rangeCount, long[] committedBuckets) {
  public PlanNode findNode(PlanNode root) {
    return Plans.findNodes(root, PlanNode.class).get(nodeIndex);
  }

  /** Returns those of one task's buckets that are in range {@code rangeIndex}. */
  public int[] selectBuckets(int[] taskBuckets, int rangeIndex) {
    BitSet committed = BitSet.valueOf(committedBuckets);
    int[] buckets = Arrays.stream(taskBuckets).filter(bucket -> !committed.get(bucket)).toArray();
    return Arrays.copyOfRange(
        buckets, findStart(buckets.length, rangeIndex), findStart(buckets.length, rangeIndex + 1));
  }

  /** Rounds down, because a range is committed only when its slowest task has ended it. */
  private int findStart(int bucketCount, int rangeIndex) {
    return bucketCount * rangeIndex / rangeCount;
  }
}
