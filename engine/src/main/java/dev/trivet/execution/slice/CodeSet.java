package dev.trivet.execution.slice;

import java.util.Arrays;

/**
 * The distinct codes of one task's rows. It sorts them by owner and local index without moving a
 * row, and then maps each code to its <em>position</em> in that order.
 */
final class CodeSet {
  /** Each owner's first position is a multiple of this, so that its bit fields start a byte. */
  static final int POSITION_ALIGNMENT = Byte.SIZE;

  private static final int ENTRY_SHIFT = 5;

  private final CodeSpace space;

  /** For each 32 codes, their bits, and in the high half the position of the first. */
  private final long[] entries;

  private final int[] starts;
  private final int[] counts;

  CodeSet(CodeSpace space) {
    this.space = space;
    entries = new long[(space.getInvalidCode() >>> ENTRY_SHIFT) + 1];
    starts = new int[space.getTaskCount() + 1];
    counts = new int[space.getTaskCount()];
  }

  static long getRetainedBytes(CodeSpace space) {
    return (long) (space.getInvalidCode() >>> ENTRY_SHIFT) * Long.BYTES;
  }

  void addCodes(long[] codes, int rowCount) {
    long[] words = entries;
    for (int row = 0; row < rowCount; row++) {
      int code = (int) codes[row];
      words[code >>> ENTRY_SHIFT] |= 1L << (code & 31);
    }
  }

  /**
   * Assigns the positions of the codes of {@code owner}, and returns a bitmap of their local
   * indexes. Call it for each owner in ascending order. The invalid code has position 0.
   */
  long[] sortCodes(int owner) {
    long[] bitmap = new long[space.countLocalCodes(owner) / Long.SIZE];
    int entryCount = 1 << (space.getBlockShift() - ENTRY_SHIFT);
    starts[0] = POSITION_ALIGNMENT;
    long position = starts[owner];
    int word = 0;
    for (int block : space.getBlocks(owner)) {
      for (int entry = block * entryCount, end = entry + entryCount; entry < end; entry += 2) {
        long low = entries[entry];
        long high = entries[entry + 1];
        bitmap[word++] = low | (high << Integer.SIZE);
        entries[entry] = low | (position << Integer.SIZE);
        position += Long.bitCount(low);
        entries[entry + 1] = high | (position << Integer.SIZE);
        position += Long.bitCount(high);
      }
    }
    counts[owner] = (int) position - starts[owner];
    starts[owner + 1] = Math.ceilDiv((int) position, POSITION_ALIGNMENT) * POSITION_ALIGNMENT;
    return bitmap;
  }

  int getStart(int owner) {
    return starts[owner];
  }

  int getCodeCount(int owner) {
    return counts[owner];
  }

  int getPositionCount() {
    return starts[counts.length];
  }

  /** Fills {@code positions} for the codes in the low bits of {@code words}. */
  void findPositions(long[] words, int rowCount, int[] positions) {
    long[] table = entries;
    int codeMask = (1 << space.getCodeBitCount()) - 1;
    for (int row = 0; row < rowCount; row++) {
      int code = (int) words[row] & codeMask;
      long entry = table[code >>> ENTRY_SHIFT];
      positions[row] =
          (int) (entry >>> Integer.SIZE) + Integer.bitCount((int) entry & ((1 << code) - 1));
    }
  }

  void clear() {
    Arrays.fill(entries, 0);
  }
}
