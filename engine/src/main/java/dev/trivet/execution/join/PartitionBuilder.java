package dev.trivet.execution.join;

import dev.trivet.io.cpu.TimeSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Fills the directory entries and the rows of a table's partitions, for one lane. A partition fits
 * the processor's cache, and shares no word with another.
 */
final class PartitionBuilder {
  static final int MAX_COMPARED_ROW_COUNT = 32;

  /** Covers a partition of twice the average size, and the rows before and after one hot key. */
  private static final int MAX_UNORDERED_WINDOW_COUNT = 2;

  private final long codeMask;
  private final SlotFunction function;
  private final long[] codes;
  private final int[] slots;

  /** While rows are marked, an entry's high half has a bit for each slot with several rows. */
  private final long[] entries;

  /** Each entry's row count, and later the index of its next shared row. */
  private final int[] cursors;

  private int firstEntry;
  private int entryCount;

  PartitionBuilder(long codeMask, SlotFunction function, int maxEntryCount, int maxRowCount) {
    this.codeMask = codeMask;
    this.function = function;
    codes = new long[Math.min(maxRowCount, RowChunk.WORD_CAPACITY)];
    slots = new int[codes.length];
    entries = new long[maxEntryCount];
    cursors = new int[maxEntryCount];
  }

  /**
   * The rows of a partition that share their slot, without those that match nothing.
   *
   * @param maxEntryRowCount the most such rows of one entry, through which a lookup searches
   */
  record SharedRows(int rowCount, int maxEntryRowCount) {}

  /** Stores the entries of {@code partition}, whose rows start at index {@code firstRow}. */
  SharedRows storeEntries(int partition, List<RowChunk> chunks, int firstRow, WordPages directory) {
    selectPartition(partition);
    Arrays.fill(entries, 0);
    Arrays.fill(cursors, 0);
    for (RowChunk chunk : chunks) {
      findSlots(chunk);
      markSlots(chunk.rowCount);
    }
    if (firstEntry + entryCount == RankDirectory.getEntryCount(function)) {
      entries[entryCount - 1] = 0;
      cursors[entryCount - 1] = 0;
    }
    SharedRows sharedRows = computeRanks(firstRow);
    directory.storeRange(entries, entryCount, firstEntry);
    return sharedRows;
  }

  /**
   * Stores the rows of {@code partition}, which end before {@code endRow}, by the entries in {@code
   * directory}. Removes {@code chunks} meanwhile, so that only a small multiple of {@code
   * windowRowCount} rows exist twice.
   */
  void storeRows(
      int partition,
      List<RowChunk> chunks,
      int endRow,
      int windowRowCount,
      WordPages directory,
      WordPages words) {
    selectPartition(partition);
    directory.loadRange(firstEntry, entryCount, entries);
    for (int i = 0; i < entryCount; i++) {
      cursors[i] = RankDirectory.getFirstSharedRow(entries[i]);
    }
    if (countWindows(windowRowCount) > MAX_UNORDERED_WINDOW_COUNT) {
      orderByWindow(chunks, windowRowCount);
    }
    Collections.reverse(chunks);
    while (!chunks.isEmpty()) {
      RowChunk chunk = chunks.removeLast();
      findSlots(chunk);
      assignRows(chunk.rowCount);
      words.storeRows(
          chunk.words, slots, chunk.rowCount, RankDirectory.getFirstRow(entries[0]), endRow - 1);
      chunk.recycle();
    }
  }

  /** Returns whether two rows of the stored partition may have the same code. */
  boolean mayHaveDuplicates(WordPages words) {
    for (int i = 0; i < entryCount; i++) {
      if (entries[i] < 0) {
        int start = RankDirectory.getFirstSharedRow(entries[i]);
        int count = cursors[i] - start;
        if (count > MAX_COMPARED_ROW_COUNT || hasDuplicate(words, start, count)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasDuplicate(WordPages words, int start, int count) {
    for (int i = 0; i < count; i++) {
      codes[i] = words.getFirstWord(start + i) & codeMask;
      for (int other = 0; other < i; other++) {
        if (codes[other] == codes[i]) {
          return true;
        }
      }
    }
    return false;
  }

  /** A window is the entries whose first rows are in one range. An entry is filled in sequence. */
  private int findWindow(int entryIndex, int windowRowCount) {
    return (RankDirectory.getFirstRow(entries[entryIndex]) - RankDirectory.getFirstRow(entries[0]))
        / windowRowCount;
  }

  private int countWindows(int windowRowCount) {
    int lastWindow = findWindow(entryCount - 1, windowRowCount);
    if (lastWindow < MAX_UNORDERED_WINDOW_COUNT) {
      return lastWindow + 1;
    }
    return (int)
        IntStream.range(0, entryCount)
            .map(index -> findWindow(index, windowRowCount))
            .distinct()
            .count();
  }

  /** The first chunks of a skewed partition would otherwise allocate all of its pages. */
  private void orderByWindow(List<RowChunk> chunks, int windowRowCount) {
    List<List<RowChunk>> windows =
        Stream.<List<RowChunk>>generate(ArrayList::new)
            .limit(findWindow(entryCount - 1, windowRowCount) + 1)
            .toList();
    while (!chunks.isEmpty()) {
      RowChunk chunk = chunks.removeLast();
      findSlots(chunk);
      int wordCount = chunk.wordCount;
      for (int row = 0; row < chunk.rowCount; row++) {
        int index = (slots[row] >>> RankDirectory.ENTRY_SHIFT) - firstEntry;
        RowChunk output =
            RowChunk.getOpenChunk(windows.get(findWindow(index, windowRowCount)), wordCount);
        System.arraycopy(
            chunk.words, row * wordCount, output.words, output.rowCount++ * wordCount, wordCount);
      }
      chunk.recycle();
    }
    windows.forEach(chunks::addAll);
  }

  private void selectPartition(int partition) {
    firstEntry = partition * entries.length;
    entryCount = Math.min(entries.length, RankDirectory.getEntryCount(function) - firstEntry);
  }

  private void findSlots(RowChunk chunk) {
    TimeSlice.checkpoint();
    chunk.readCodes(codeMask, codes);
    function.findSlots(codes, chunk.rowCount, slots);
  }

  private void markSlots(int count) {
    for (int i = 0; i < count; i++) {
      int index = (slots[i] >>> RankDirectory.ENTRY_SHIFT) - firstEntry;
      long bit = Integer.toUnsignedLong(1 << slots[i]);
      long entry = entries[index];
      entries[index] = entry | bit | ((entry & bit) << Integer.SIZE);
      cursors[index]++;
    }
  }

  private SharedRows computeRanks(int firstRow) {
    int row = firstRow;
    int sharedCount = 0;
    int maxEntrySharedCount = 0;
    for (int i = 0; i < entryCount; i++) {
      int sharedBits = (int) (entries[i] >>> Integer.SIZE);
      int singleBits = (int) entries[i] & ~sharedBits;
      int entrySharedCount = cursors[i] - Integer.bitCount(singleBits);
      entries[i] = RankDirectory.createEntry(row, singleBits, sharedBits);
      sharedCount += entrySharedCount;
      maxEntrySharedCount = Math.max(maxEntrySharedCount, entrySharedCount);
      row += cursors[i];
    }
    return new SharedRows(sharedCount, maxEntrySharedCount);
  }

  /** Replaces each slot with its row's index. */
  private void assignRows(int count) {
    for (int i = 0; i < count; i++) {
      int index = (slots[i] >>> RankDirectory.ENTRY_SHIFT) - firstEntry;
      long entry = entries[index];
      int bits = (int) entry << ~slots[i];
      int singleMask = bits >> (Integer.SIZE - 1);
      int singleRow = RankDirectory.getFirstRow(entry) + Integer.bitCount(bits << 1);
      int sharedRow = cursors[index];
      cursors[index] = sharedRow + 1 + singleMask;
      slots[i] = (singleRow & singleMask) | (sharedRow & ~singleMask);
    }
  }
}
