package dev.trivet.execution.join;

/**
 * Locates rows that are sorted by slot: slot {@code s} holds rows {@code offsets[s]} up to {@code
 * offsets[s + 1]}. After the regular slots come an empty one, for probe rows that match nothing,
 * and one for build rows that match nothing.
 *
 * <p>It is filled by a counting sort. Counts are shifted by two slots, so that assigning the rows
 * leaves the offsets.
 */
final class OffsetDirectory {
  private static final int SLOTS_PER_ROW = 2;
  private static final int MIN_DIRECT_SLOT_COUNT = 1 << 14;

  private final SlotFunction slotFunction;
  private final int[] offsets;

  /** Creates a directory of a table's rows from {@code firstRow} up to {@code endRow}, its last. */
  OffsetDirectory(int firstRow, int endRow, long minimumCode, long codeRange) {
    // If most of a table's rows are here, they are duplicates, and need fewer slots.
    int slotCount = Math.min((endRow - firstRow) * SLOTS_PER_ROW, endRow / 2) + 1;
    int maxDirectSlotCount = firstRow == endRow ? 0 : Math.max(slotCount, MIN_DIRECT_SLOT_COUNT);
    slotFunction = SlotFunction.create(minimumCode, codeRange, maxDirectSlotCount, slotCount);
    offsets = new int[slotFunction.slotCount() + 4];
    offsets[0] = firstRow;
  }

  boolean isDirect() {
    return slotFunction.isDirect();
  }

  int getSlotCount() {
    return slotFunction.slotCount();
  }

  int getFirstRow(int slot) {
    return offsets[slot];
  }

  long getRetainedBytes() {
    return (long) offsets.length * Integer.BYTES;
  }

  /** Counts one row for each code. Overwrites {@code slots}. */
  void countCodes(long[] codes, int count, int[] slots) {
    findBuildSlots(codes, count, slots);
    for (int i = 0; i < count; i++) {
      offsets[slots[i] + 2]++;
    }
  }

  /** Ends the counting. */
  void computeOffsets() {
    for (int slot = 1; slot < offsets.length; slot++) {
      offsets[slot] += offsets[slot - 1];
    }
  }

  /** Gives each counted code the next free row of its slot. */
  void assignRows(long[] codes, int count, int[] rows) {
    findBuildSlots(codes, count, rows);
    for (int i = 0; i < count; i++) {
      rows[i] = offsets[rows[i] + 1]++;
    }
  }

  /** Sets each code's range to the rows of its slot. */
  void findRanges(long[] codes, int count, int[] starts, int[] ends) {
    slotFunction.findSlots(codes, count, starts);
    for (int i = 0; i < count; i++) {
      int slot = starts[i];
      starts[i] = offsets[slot];
      ends[i] = offsets[slot + 1];
    }
  }

  private void findBuildSlots(long[] codes, int count, int[] slots) {
    slotFunction.findSlots(codes, count, slots);
    for (int i = 0; i < count; i++) {
      slots[i] += (int) (codes[i] >>> (Long.SIZE - 1));
    }
  }
}
