package dev.trivet.execution.join;

/**
 * Locates the cells of sparse codes: a hash table with linear probing, of whose slots only the
 * occupied ones have a cell.
 *
 * <p>An entry covers 32 slots and a range of codes. Its low half has a bit for each occupied slot,
 * and its high half the number of cells of all earlier entries. A row takes the first free slot
 * from that of its code on, wrapping around within the entry.
 *
 * @param hasCells false if the slots alone decide the join, in which case all rows share cell 0
 */
record CellDirectory(SlotFunction function, WordPages entries, boolean hasCells) {
  static final int SLOT_MASK = (1 << RankDirectory.ENTRY_SHIFT) - 1;

  /** Returns one more than the index of the cell of {@code slot}, or 0 if that is free. */
  static int findCellNumber(long entry, int slot) {
    int bits = (int) entry << ~slot;
    return ((int) (entry >>> Integer.SIZE) + Integer.bitCount(bits)) & (bits >> (Integer.SIZE - 1));
  }

  static long getBytes(SlotFunction function) {
    return (long) RankDirectory.getEntryCount(function) * Long.BYTES;
  }
}
