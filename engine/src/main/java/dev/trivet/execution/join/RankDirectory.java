package dev.trivet.execution.join;

import java.util.Arrays;

/**
 * Locates the rows that are alone in their slot, with one bit per slot: such a row's index is the
 * number of set bits before its own. At two bytes a row the directory mostly stays cached, so a
 * lookup costs one cache miss, and usually none for an absent key.
 *
 * <p>An entry covers 32 slots. Its low half has their bits. While rows are being marked, its high
 * half has a bit for each slot with several rows. After {@link #computeRanks} it has the index of
 * the entry's first row, and in the sign bit whether any of its slots has several rows.
 */
final class RankDirectory {
  /** About 12% of distinct codes then share their slot. */
  private static final int HASH_SLOTS_PER_ROW = 8;

  private static final int DIRECT_SLOTS_PER_ROW = 16;
  private static final int MIN_DIRECT_SLOT_COUNT = 1 << 17;
  private static final int MIN_HASH_SLOT_COUNT = 1 << 14;
  private static final int ENTRY_SHIFT = 5;
  private static final int SIGN_SHIFT = Integer.SIZE - 1;

  private final SlotFunction slotFunction;
  private final long[] entries;

  /** Whether every slot has exactly one row, as the keys of most small tables do. */
  private boolean isComplete;

  RankDirectory(int rowCount, long minimumCode, long codeRange) {
    slotFunction =
        SlotFunction.create(
            minimumCode,
            codeRange,
            Math.max(MIN_DIRECT_SLOT_COUNT, (long) rowCount * DIRECT_SLOTS_PER_ROW),
            Math.max(MIN_HASH_SLOT_COUNT, (long) rowCount * HASH_SLOTS_PER_ROW));
    entries = new long[(slotFunction.slotCount() >>> ENTRY_SHIFT) + 1];
  }

  boolean isDirect() {
    return slotFunction.isDirect();
  }

  long getRetainedBytes() {
    return (long) entries.length * Long.BYTES;
  }

  /** Records one row for each code. Overwrites {@code slots}. */
  void markCodes(long[] codes, int count, int[] slots) {
    slotFunction.findSlots(codes, count, slots);
    long[] output = entries;
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      long bit = Integer.toUnsignedLong(1 << slot);
      long entry = output[slot >>> ENTRY_SHIFT];
      output[slot >>> ENTRY_SHIFT] = entry | bit | ((entry & bit) << Integer.SIZE);
    }
  }

  /** Ends the marking, and returns the number of rows that are alone in their slot. */
  int computeRanks() {
    long outsideBit = Integer.toUnsignedLong(1 << slotFunction.slotCount());
    entries[entries.length - 1] &= ~(outsideBit | (outsideBit << Integer.SIZE));
    long rank = 0;
    for (int i = 0; i < entries.length; i++) {
      long sharedBits = entries[i] >>> Integer.SIZE;
      long singleBits = entries[i] & ~sharedBits & 0xFFFF_FFFFL;
      entries[i] = (-sharedBits & Long.MIN_VALUE) | (rank << Integer.SIZE) | singleBits;
      rank += Long.bitCount(singleBits);
    }
    isComplete = rank == slotFunction.slotCount();
    return (int) rank;
  }

  /**
   * Sets each code's range to the only row of its slot, or to an empty range.
   *
   * @param sharedFlags set to 1 if the range is empty and the slot may have several rows, else to 0
   */
  void findRanges(long[] codes, int count, int[] starts, int[] ends, int[] sharedFlags) {
    slotFunction.findSlots(codes, count, starts);
    if (isComplete) {
      setRangesToSlots(slotFunction.slotCount(), count, starts, ends);
      Arrays.fill(sharedFlags, 0, count, 0);
    } else {
      readEntries(entries, starts, count, ends, sharedFlags);
      computeStarts(ends, sharedFlags, count, starts);
      computeFlagsAndEnds(starts, count, ends, sharedFlags);
    }
  }

  private static void setRangesToSlots(int slotCount, int count, int[] starts, int[] ends) {
    for (int i = 0; i < count; i++) {
      ends[i] = Math.min(starts[i] + 1, slotCount);
    }
  }

  /**
   * Outputs each entry's high half, and its low half with the slot's own bit as the sign. The other
   * steps are separate loops so that the compiler vectorizes them.
   */
  private static void readEntries(long[] entries, int[] slots, int count, int[] lows, int[] highs) {
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      long entry = entries[slot >>> ENTRY_SHIFT];
      lows[i] = (int) entry << ~slot;
      highs[i] = (int) (entry >>> Integer.SIZE);
    }
  }

  /** An empty range starts at row 0, so that reading its row misses no cache. */
  private static void computeStarts(int[] lows, int[] highs, int count, int[] starts) {
    for (int i = 0; i < count; i++) {
      int rank = (highs[i] & Integer.MAX_VALUE) + Integer.bitCount(lows[i] << 1);
      starts[i] = rank & (lows[i] >> SIGN_SHIFT);
    }
  }

  /** Replaces {@code lows} with the ends, and {@code highs} with the shared flags. */
  private static void computeFlagsAndEnds(int[] starts, int count, int[] lows, int[] highs) {
    for (int i = 0; i < count; i++) {
      int low = lows[i];
      highs[i] = (highs[i] & ~low) >>> SIGN_SHIFT;
      lows[i] = starts[i] + (low >>> SIGN_SHIFT);
    }
  }
}
