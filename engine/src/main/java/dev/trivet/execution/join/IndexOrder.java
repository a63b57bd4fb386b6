package dev.trivet.execution.join;

import dev.trivet.execution.LaneTeam;
import dev.trivet.execution.PreemptibleSort;
import dev.trivet.io.cpu.TimeSlice;

/**
 * Sorts the valid rows of {@link IndexPoints} by the slot of their hash, then by primary
 * coordinate.
 */
final class IndexOrder {
  private static final int ROW_BITS = Integer.SIZE - 1;
  private static final int STEP_ROW_COUNT = 1 << 14;

  /** The first position of each slot, and then the count of valid rows. */
  final int[] slotStarts;

  /** The row at each position. The failed rows follow the valid ones. */
  final int[] rows;

  private final IndexPoints points;

  /** The caller leads {@code team}. */
  IndexOrder(IndexPoints points, int slotCount, LaneTeam team) {
    this.points = points;
    slotStarts = new int[slotCount + 1];
    for (int row = 0; row < points.states.length; row++) {
      yieldPeriodically(row);
      if (points.states[row] != IndexPoints.EXCLUDED) {
        slotStarts[findSlot(row)]++;
      }
    }
    for (int slot = 0; slot < slotCount; slot++) {
      slotStarts[slot + 1] += slotStarts[slot];
    }
    rows = new int[slotStarts[slotCount]];
    for (int row = points.states.length - 1; row >= 0; row--) {
      yieldPeriodically(row);
      if (points.states[row] != IndexPoints.EXCLUDED) {
        rows[--slotStarts[findSlot(row)]] = row;
      }
    }
    long[] entries = new long[rows.length];
    forEachSlot(team, (start, end) -> sortRows(entries, start, end));
  }

  /** Receives the positions of one slot. */
  interface SlotTask {
    void processSlot(int start, int end);
  }

  static int getSlot(int hash, int slotCount) {
    return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
  }

  /** Makes a loop over consecutive values of {@code index} preemptible. */
  static void yieldPeriodically(int index) {
    if ((index + 1) % STEP_ROW_COUNT == 0) {
      TimeSlice.checkpoint();
    }
  }

  /** Runs {@code task} on some lane for each slot that has rows. */
  void forEachSlot(LaneTeam team, SlotTask task) {
    int slotCount = slotStarts.length - 1;
    team.forEachIndex(
        Math.ceilDiv(slotCount, STEP_ROW_COUNT),
        () ->
            step -> {
              int endSlot = Math.min(slotCount, (step + 1) * STEP_ROW_COUNT);
              for (int slot = step * STEP_ROW_COUNT; slot < endSlot; slot++) {
                if (slotStarts[slot] < slotStarts[slot + 1]) {
                  task.processSlot(slotStarts[slot], slotStarts[slot + 1]);
                }
              }
            });
  }

  private int findSlot(int row) {
    int slotCount = slotStarts.length - 1;
    return points.states[row] == IndexPoints.FAILED
        ? slotCount
        : getSlot(points.hashes[row], slotCount);
  }

  /** Sorts by the 32 highest bits that vary, with the row in the same word, and then each tie. */
  private void sortRows(long[] entries, int start, int end) {
    if (end - start < 2) {
      return;
    }
    long[] coordinates = points.primary;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = start; i < end; i++) {
      minimum = Math.min(minimum, coordinates[rows[i]]);
      maximum = Math.max(maximum, coordinates[rows[i]]);
    }
    if (minimum == maximum) {
      return;
    }
    int shift = Math.max(0, Integer.SIZE - Long.numberOfLeadingZeros(maximum - minimum));
    for (int i = start; i < end; i++) {
      yieldPeriodically(i);
      entries[i] = (((coordinates[rows[i]] - minimum) >>> shift) << ROW_BITS) | rows[i];
    }
    PreemptibleSort.sortLongs(entries, start, end);
    for (int i = start, tieStart = start; i < end; i++) {
      rows[i] = (int) entries[i] & Integer.MAX_VALUE;
      if (shift > 0 && (i + 1 == end || (entries[i] ^ entries[i + 1]) >>> ROW_BITS != 0)) {
        sortRows(entries, tieStart, i + 1);
        tieStart = i + 1;
      }
    }
  }
}
