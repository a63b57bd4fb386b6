package dev.trivet.execution.join;

/**
 * Locates a table's rows with one bit per slot. At two bytes a row it is cached much better than
 * the rows are, so a lookup costs about one cache miss, and usually none for an absent key.
 *
 * <p>An entry covers 32 slots, and rows are ordered by entry. Its low half has a bit for each slot
 * with exactly one row; such a row's index is the entry's first plus the number of lower bits. The
 * entry's other rows, duplicates and collisions, follow in no order. The high half has the index of
 * the first row, and in the sign bit whether there are such shared rows.
 *
 * <p>After the regular entries comes one without bits or sign, for the probe and build rows that
 * match nothing.
 */
final class RankDirectory {
  static final int ENTRY_SHIFT = 5;
  private static final int SIGN_SHIFT = Integer.SIZE - 1;

  final SlotFunction slotFunction;
  final WordPages entries;

  /** The row count if row {@code i} is alone in slot {@code i}, as in most small tables, or 0. */
  private final int gaplessRowCount;

  RankDirectory(SlotFunction slotFunction, WordPages entries, int gaplessRowCount) {
    this.slotFunction = slotFunction;
    this.entries = entries;
    this.gaplessRowCount = gaplessRowCount;
  }

  static int getEntryCount(SlotFunction function) {
    return (int) (function.slotCount() >>> ENTRY_SHIFT) + 1;
  }

  static long createEntry(int firstRow, int singleBits, int sharedBits) {
    long flag = -Integer.toUnsignedLong(sharedBits) & Long.MIN_VALUE;
    return flag | ((long) firstRow << Integer.SIZE) | Integer.toUnsignedLong(singleBits);
  }

  static int getFirstRow(long entry) {
    return (int) (entry >>> Integer.SIZE) & Integer.MAX_VALUE;
  }

  static int getFirstSharedRow(long entry) {
    return getFirstRow(entry) + Integer.bitCount((int) entry);
  }

  /** Returns whether the only row of a slot has the code of each key with that slot. */
  boolean isDirect() {
    return slotFunction instanceof SlotFunction.Direct;
  }

  /** Returns whether all rows of an entry have the same code. */
  boolean hasEntryPerCode() {
    return slotFunction instanceof SlotFunction.Direct direct && direct.shift() == ENTRY_SHIFT;
  }

  /**
   * Sets each slot's range to its only row, or to an empty range.
   *
   * @param sharedFlags set to 1 if the range is empty and the slot may have several rows, else to
   *     0; undefined if the table has no shared rows
   */
  void findRanges(int[] slots, int count, int[] starts, int[] ends, int[] sharedFlags) {
    if (gaplessRowCount > 0) {
      System.arraycopy(slots, 0, starts, 0, count);
      computeGaplessEnds(gaplessRowCount, count, starts, ends);
      return;
    }
    if (entries.pages.length == 1) {
      readEntries(entries.pages[0], slots, count, ends, sharedFlags);
    } else {
      readEntries(entries.pages, slots, count, ends, sharedFlags);
    }
    computeStarts(ends, sharedFlags, count, starts);
    computeFlagsAndEnds(starts, count, ends, sharedFlags);
  }

  /** Sets range {@code i} to the shared rows of the entry of {@code slots[indexes[i]]}. */
  void findSharedRanges(int[] slots, int[] indexes, int count, int[] starts, int[] ends) {
    for (int i = 0; i < count; i++) {
      int entryIndex = slots[indexes[i]] >>> ENTRY_SHIFT;
      starts[i] = getFirstSharedRow(entries.getWord(entryIndex));
      ends[i] = getFirstRow(entries.getWord(entryIndex + 1));
    }
  }

  private static void computeGaplessEnds(int rowCount, int count, int[] starts, int[] ends) {
    for (int i = 0; i < count; i++) {
      ends[i] = starts[i] + ((starts[i] - rowCount) >>> SIGN_SHIFT);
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

  private static void readEntries(long[][] pages, int[] slots, int count, int[] lows, int[] highs) {
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      int index = slot >>> ENTRY_SHIFT;
      long entry = pages[index >>> WordPages.PAGE_SHIFT][index & WordPages.OFFSET_MASK];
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
