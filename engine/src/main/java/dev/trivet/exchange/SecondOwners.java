package dev.trivet.exchange;

import java.util.function.IntPredicate;

/**
 * Gives a part of a repartitioned join's keys a second owner, which gets their build rows too. A
 * probe row goes there while its first owner is behind. The second owners of one task's keys are
 * spread over all other tasks.
 */
public final class SecondOwners {
  /** The part of the keys, which is also the most of an owner's probes that can move. */
  private static final double KEY_FRACTION = 0.4;

  private static final long KEY_LIMIT = (long) (KEY_FRACTION * (1 << 16));

  /** An exchange's part in a join with second owners. */
  public enum Role {
    NONE,
    BUILD,
    PROBE,
    /** Treats every second task as behind, so that tests divert rows of small tables. */
    FORCED_PROBE
  }

  private final int taskCount;
  private final boolean[] isBehind;

  SecondOwners(int taskCount) {
    this.taskCount = taskCount;
    isBehind = new boolean[taskCount];
  }

  /** Lists the rows that have a second owner, and those owners, and returns their count. */
  int findCopies(long[] hashes, int[] targets, int rowCount, int[] rows, int[] secondOwners) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[count] = row;
      secondOwners[count] = findSecondOwner(hashes[row], targets[row]);
      count += hasSecondOwner(hashes[row]) ? 1 : 0;
    }
    return count;
  }

  /** Changes the {@code targets} that are behind to second owners that are not. */
  void divertRows(long[] hashes, int[] targets, int rowCount, IntPredicate isTaskBehind) {
    boolean isAnyBehind = false;
    for (int task = 0; task < taskCount; task++) {
      isBehind[task] = isTaskBehind.test(task);
      isAnyBehind |= isBehind[task];
    }
    for (int row = 0; isAnyBehind && row < rowCount; row++) {
      int second = findSecondOwner(hashes[row], targets[row]);
      boolean diverts = isBehind[targets[row]] & hasSecondOwner(hashes[row]) & !isBehind[second];
      targets[row] = diverts ? second : targets[row];
    }
  }

  /** The high bits of a hash choose its bucket. */
  private static boolean hasSecondOwner(long hash) {
    return (hash & 0xFFFF) < KEY_LIMIT;
  }

  private int findSecondOwner(long hash, int owner) {
    int second = owner + 1 + (int) ((((hash >>> 16) & 0xFFFF) * (taskCount - 1)) >>> 16);
    return second >= taskCount ? second - taskCount : second;
  }
}
