package dev.trivet.execution.join;

import org.jspecify.annotations.Nullable;

/** Looks up batches of codes in a {@link CellTable} that has a directory, for one thread. */
final class CellDirectoryReader {
  private final CellDirectory directory;
  private final CellPages cells;
  private final CellFormat format;

  /** Null for a directory of one page. */
  private final @Nullable WordGatherer entryGatherer;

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

  /** Replaces the word and the address of each cell whose tag is not that of the code. */
  private void resolveCollisions(long[] codes, int count, int shift, long[] firstWords) {
    long tagMask = format.getTagMask();
    int signShift = Long.SIZE - 1 - format.matchBit;
    for (int i = 0; i < count; i++) {
      long word = firstWords[i];
      long occupiedMask = (word << signShift) >> (Long.SIZE - 1);
      if ((((word >>> shift) ^ codes[i]) & tagMask & occupiedMask) != 0) {
        firstWords[i] = probeLaterSlots(i, codes[i]) << shift;
      }
    }
  }

  /** Sets the address of the code at {@code index} of the batch, and returns its cell's word 0. */
  private long probeLaterSlots(int index, long code) {
    int slot = slots[index];
    long entry = directory.entries().getFirstWord(slot >>> RankDirectory.ENTRY_SHIFT);
    int occupiedCount = Integer.numberOfTrailingZeros(Integer.rotateRight(~(int) entry, slot));
    for (int distance = 1; distance < occupiedCount; distance++) {
      int address = CellDirectory.findCellNumber(entry, slot + distance) * format.cellBytes;
      long word = cells.readWord(address, 0);
      if (((word ^ code) & format.getTagMask()) == 0) {
        addresses[index] = address;
        return word;
      }
    }
    addresses[index] = 0;
    return 0;
  }
}
