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

  final SlotFunction slotFunction;
  final WordPages entries;

  /** The row count if row {@code i} is alone in slot {@code i}, as in most small tables, or 0. */
  final int gaplessRowCount;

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
}
