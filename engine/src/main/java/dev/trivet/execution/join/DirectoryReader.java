package dev.trivet.execution.join;

/**
 * Looks up batches of codes in a {@link RankDirectory}, for one thread. The steps are separate
 * loops so that the compiler vectorizes the arithmetic.
 */
final class DirectoryReader {
  private static final int SIGN_SHIFT = Integer.SIZE - 1;

  private final RankDirectory directory;
  private final WordGatherer gatherer;
  private int[] slots = new int[0];

  DirectoryReader(RankDirectory directory) {
    this.directory = directory;
    gatherer = new WordGatherer(directory.entries);
  }

  /**
   * Sets each code's range to the only row of its slot, or to an empty range.
   *
   * @param sharedFlags set to 1 if the range is empty and the slot may have several rows, else to
   *     0; undefined if the table has no shared rows
   */
  void findRanges(
      long[] codes, int count, int[] starts, int[] ends, int[] sharedFlags, long[] scratch) {
    if (directory.gaplessRowCount > 0) {
      directory.slotFunction.findSlots(codes, count, starts);
      computeGaplessEnds(directory.gaplessRowCount, count, starts, ends);
      return;
    }
    if (slots.length < count) {
      slots = new int[starts.length];
    }
    directory.slotFunction.findSlots(codes, count, slots);
    if (WordGatherer.isCached(directory.entries)) {
      readCachedEntries(directory.entries.getPage(0), slots, count, ends, sharedFlags);
    } else {
      computeEntryIndexes(slots, count, starts);
      gatherer.selectRows(starts, count);
      gatherer.gatherWords(0, scratch);
      splitEntries(scratch, slots, count, ends, sharedFlags);
    }
    computeStarts(ends, sharedFlags, count, starts);
    computeFlagsAndEnds(starts, count, ends, sharedFlags);
  }

  /**
   * Sets range {@code i} to the shared rows of the entry of the last batch's {@code indexes[i]}.
   */
  void findSharedRanges(int[] indexes, int count, int[] starts, int[] ends, long[] scratch) {
    for (int i = 0; i < count; i++) {
      ends[i] = slots[indexes[i]] >>> RankDirectory.ENTRY_SHIFT;
    }
    gatherer.selectRows(ends, count);
    gatherer.gatherWords(0, scratch);
    for (int i = 0; i < count; i++) {
      starts[i] = RankDirectory.getFirstSharedRow(scratch[i]);
      ends[i]++;
    }
    gatherer.selectRows(ends, count);
    gatherer.gatherWords(0, scratch);
    for (int i = 0; i < count; i++) {
      ends[i] = RankDirectory.getFirstRow(scratch[i]);
    }
  }

  private static void computeGaplessEnds(int rowCount, int count, int[] starts, int[] ends) {
    for (int i = 0; i < count; i++) {
      ends[i] = starts[i] + ((starts[i] - rowCount) >>> SIGN_SHIFT);
    }
  }

  static void computeEntryIndexes(int[] slots, int count, int[] output) {
    for (int i = 0; i < count; i++) {
      output[i] = slots[i] >>> RankDirectory.ENTRY_SHIFT;
    }
  }

  /** Outputs each entry's high half, and its low half with the slot's own bit as the sign. */
  private static void splitEntries(
      long[] entries, int[] slots, int count, int[] lows, int[] highs) {
    for (int i = 0; i < count; i++) {
      lows[i] = (int) entries[i] << ~slots[i];
      highs[i] = (int) (entries[i] >>> Integer.SIZE);
    }
  }

  /** Like {@link #splitEntries}, from the directory's only page. */
  private static void readCachedEntries(
      long[] page, int[] slots, int count, int[] lows, int[] highs) {
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      long entry = page[(slot >>> RankDirectory.ENTRY_SHIFT) + 1];
      lows[i] = (int) entry << ~slot;
      highs[i] = (int) (entry >>> Integer.SIZE);
    }
  }

  /** An empty range starts at row -1, so that reading its row misses no cache. */
  private static void computeStarts(int[] lows, int[] highs, int count, int[] starts) {
    for (int i = 0; i < count; i++) {
      int rank = (highs[i] & Integer.MAX_VALUE) + Integer.bitCount(lows[i] << 1);
      starts[i] = rank | ~(lows[i] >> SIGN_SHIFT);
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
