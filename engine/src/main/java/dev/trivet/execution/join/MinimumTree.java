package dev.trivet.execution.join;

import dev.trivet.io.cpu.TimeSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds the elements of an array that do not exceed a limit, each in logarithmic time. */
final class MinimumTree {
  private static final int FAN_OUT_BITS = 3;
  private static final int CHILD_MASK = (1 << FAN_OUT_BITS) - 1;

  /** The values, and then for each level the minimums of its aligned blocks. */
  private final long[][] levels;

  MinimumTree(long[] values) {
    List<long[]> allLevels = new ArrayList<>();
    allLevels.add(values);
    for (long[] children = values; children.length > 1; children = allLevels.getLast()) {
      long[] parents = new long[Math.ceilDiv(children.length, CHILD_MASK + 1)];
      Arrays.fill(parents, Long.MAX_VALUE);
      for (int i = 0; i < children.length; i++) {
        parents[i >> FAN_OUT_BITS] = Math.min(parents[i >> FAN_OUT_BITS], children[i]);
      }
      allLevels.add(parents);
      TimeSlice.checkpoint();
    }
    levels = allLevels.toArray(long[][]::new);
  }

  /**
   * Returns the greatest index up to {@code last} whose value is at most {@code limit}. One must
   * exist.
   */
  int findLast(int last, long limit) {
    int level = 0;
    int index = last;
    while (levels[level][index] > limit) {
      if ((index & CHILD_MASK) == 0) {
        index >>= FAN_OUT_BITS;
        level++;
      }
      index--;
    }
    while (level > 0) {
      long[] children = levels[--level];
      index = (index << FAN_OUT_BITS) | CHILD_MASK;
      while (children[index] > limit) {
        index--;
      }
    }
    return index;
  }
}
