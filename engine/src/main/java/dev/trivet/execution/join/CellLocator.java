package dev.trivet.execution.join;

/**
 * Computes the offsets of a batch of cells of an {@link ArrayTable}, in loops that the compiler
 * vectorizes. Offset 0 is a page's empty cell.
 */
final class CellLocator {
  private final ArrayTable.Layout layout;
  private final boolean hasOnePage;

  /** The offsets as if the table had one page. */
  private int[] offsets = new int[0];

  private int[] pageOffsets = new int[0];
  private int count;

  CellLocator(ArrayTable.Layout layout) {
    this.layout = layout;
    hasOnePage = layout.getPageCount() == 1;
  }

  /** Selects the cell of each of {@code values}, whose code is its distance from {@code base}. */
  void selectCells(long[] values, long base, int newCount) {
    count = newCount;
    if (offsets.length < count) {
      offsets = new int[Math.min(2 * count, values.length)];
      pageOffsets = hasOnePage ? offsets : new int[offsets.length];
    }
    computeOffsets(
        values,
        count,
        base + layout.minimumCode(),
        layout.cellCount() - 1,
        layout.cellBytes(),
        offsets);
  }

  /** Selects the empty cell for each flagged row. */
  void deselectCells(boolean[] flags) {
    int[] output = offsets;
    for (int i = 0, end = count; i < end; i++) {
      output[i] &= (flags[i] ? 1 : 0) - 1;
    }
  }

  /** Returns false if {@code page} has none of the selected cells. */
  boolean selectPage(int page) {
    if (hasOnePage) {
      return true;
    }
    int pageBytes = layout.getCellsPerPage() * layout.cellBytes();
    return computePageOffsets(offsets, count, page * pageBytes, pageBytes, pageOffsets);
  }

  /** Returns each cell's offset in the selected page, which is 0 for a cell of another one. */
  int[] getPageOffsets() {
    return pageOffsets;
  }

  private static void computeOffsets(
      long[] values, int count, long minimum, long lastCell, int cellBytes, int[] offsets) {
    for (int i = 0; i < count; i++) {
      long cell = values[i] - minimum;
      long outside = (cell | (lastCell - cell)) >> (Long.SIZE - 1);
      offsets[i] = ((int) (cell | outside) + 1) * cellBytes;
    }
  }

  private static boolean computePageOffsets(
      int[] offsets, int count, int pageStart, int pageBytes, int[] output) {
    int usedBits = 0;
    for (int i = 0; i < count; i++) {
      int offset = offsets[i] - pageStart;
      int pageOffset = offset & ~((offset | (pageBytes - offset)) >> (Integer.SIZE - 1));
      output[i] = pageOffset;
      usedBits |= pageOffset;
    }
    return usedBits != 0;
  }
}
