package dev.trivet.execution.join;

import dev.trivet.columnar.FlagSelector;
import org.jspecify.annotations.Nullable;

/** Looks up batches of codes in a {@link CellTable} that has a directory, for one thread. */
final class CellDirectoryReader {
  private final CellDirectory directory;
  private final CellPages cells;
  private final CellFormat format;

  /** Null for a directory of one page. */
  private final @Nullable WordGatherer entryGatherer;

  private final FlagSelector selector = new FlagSelector();
  private int[] pendingRows = new int[0];
  private int[] slots = new int[0];
  private int[] addresses = new int[0];

  CellDirectoryReader(CellDirectory directory, CellPages cells) {
    this.directory = directory;
    this.cells = cells;
    format = cells.format;
    WordPages entries = directory.entries();
    entryGatherer = entries.getPageCount() == 1 ? null : new WordGatherer(entries);
  }

  /** Outputs the result of {@link WordFinder#findWords}. */
  void findWords(long[] codes, int count, long[][] output) {
    long[] firstWords = output[0];
    if (slots.length < count) {
      slots = new int[firstWords.length];
      addresses = new int[firstWords.length];
      pendingRows = new int[firstWords.length];
    }
    directory.function().findSlots(codes, count, slots);
    findAddresses(count, firstWords);
    if (!directory.hasCells()) {
      flagOccupiedSlots(addresses, count, format.matchBit, firstWords);
      return;
    }
    int shift = format.matchBit - format.tagBits;
    cells.readWords(cells.findCommonPage(addresses, count), addresses, count, 0, shift, firstWords);
    if (format.tagBits > 0) {
      resolveCollisions(codes, count, shift, firstWords);
    }
    for (int word = 1; word < output.length; word++) {
      int page = cells.findCommonPage(addresses, count);
      cells.readWords(page, addresses, count, word, 0, output[word]);
    }
  }

  private void findAddresses(int count, long[] scratch) {
    if (entryGatherer == null) {
      readEntries(directory.entries().getPage(0), slots, count, format.cellBytes, addresses);
      return;
    }
    DirectoryReader.computeEntryIndexes(slots, count, addresses);
    entryGatherer.selectRows(addresses, count);
    entryGatherer.gatherWords(0, scratch);
    for (int i = 0; i < count; i++) {
      addresses[i] = CellDirectory.findCellNumber(scratch[i], slots[i]) * format.cellBytes;
    }
  }

  private static void readEntries(
      long[] page, int[] slots, int count, int cellBytes, int[] addresses) {
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      long entry = page[(slot >>> RankDirectory.ENTRY_SHIFT) + 1];
      addresses[i] = CellDirectory.findCellNumber(entry, slot) * cellBytes;
    }
  }

  private static void flagOccupiedSlots(int[] addresses, int count, int matchBit, long[] output) {
    for (int i = 0; i < count; i++) {
      output[i] = (long) (-addresses[i] >>> (Integer.SIZE - 1)) << matchBit;
    }
  }

  /**
   * Replaces the word and the address of each cell whose tag is not that of the code. A branch on
   * that would be mispredicted, so those rows are listed and advance together.
   */
  private void resolveCollisions(long[] codes, int count, int shift, long[] firstWords) {
    flagCollisions(codes, firstWords, count, shift, selector.getFlags(count));
    int pendingCount = selector.selectRows(count, pendingRows);
    for (int distance = 1; pendingCount > 0; distance++) {
      pendingCount = probeNextSlots(codes, pendingCount, distance, shift, firstWords);
    }
  }

  private void flagCollisions(long[] codes, long[] firstWords, int count, int shift, byte[] flags) {
    long tagMask = format.getTagMask();
    int tagBits = format.tagBits;
    for (int i = 0; i < count; i++) {
      flags[i] = (byte) flagCollision(firstWords[i] >>> shift, codes[i], tagMask, tagBits);
    }
  }

  /** Returns the number of rows that are still pending. */
  private int probeNextSlots(long[] codes, int count, int distance, int shift, long[] firstWords) {
    WordPages entries = directory.entries();
    long tagMask = format.getTagMask();
    // The search of a full entry ends at the empty cell.
    int cellBytes = distance > CellDirectory.SLOT_MASK ? 0 : format.cellBytes;
    int remainingCount = 0;
    for (int i = 0; i < count; i++) {
      int row = pendingRows[i];
      long entry = entries.getFirstWord(slots[row] >>> RankDirectory.ENTRY_SHIFT);
      int address = CellDirectory.findCellNumber(entry, slots[row] + distance) * cellBytes;
      long cell = cells.readWord(address, 0);
      addresses[row] = address;
      firstWords[row] = cell << shift;
      pendingRows[remainingCount] = row;
      remainingCount += (int) flagCollision(cell, codes[row], tagMask, format.tagBits);
    }
    return remainingCount;
  }

  /** Returns 1 if {@code cell} has a row with another code, and otherwise 0. */
  private static long flagCollision(long cell, long code, long tagMask, int tagBits) {
    return ((((cell ^ code) & tagMask) + tagMask) & cell) >>> tagBits;
  }
}
