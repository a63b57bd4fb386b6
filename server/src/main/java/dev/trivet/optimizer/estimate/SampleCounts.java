package dev.trivet.optimizer.estimate;

import java.util.Arrays;

/** Counts the equal keys of a row sample by their hashes. */
final class SampleCounts {
  private static final int EMPTY_SLOT = -1;

  private SampleCounts() {}

  /**
   * Returns, for each of the first {@code rowCount} hashes, its number of occurrences if it is the
   * first one, and otherwise 0.
   */
  static int[] countOccurrences(long[] hashes, int rowCount) {
    int[] firstRows = new int[4 * Integer.highestOneBit(rowCount)];
    Arrays.fill(firstRows, EMPTY_SLOT);
    int slotMask = firstRows.length - 1;
    int[] counts = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      int slot = Long.hashCode(hashes[row]) & slotMask;
      while (firstRows[slot] != EMPTY_SLOT && hashes[firstRows[slot]] != hashes[row]) {
        slot = (slot + 1) & slotMask;
      }
      if (firstRows[slot] == EMPTY_SLOT) {
        firstRows[slot] = row;
      }
      counts[firstRows[slot]]++;
    }
    return counts;
  }
}
