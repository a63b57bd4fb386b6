package dev.trivet.execution.join;

/**
 * A table of dense key codes with one cell for each code, so that a lookup is one read.
 *
 * <p>A cell is a row's only word without its code, in as few little-endian bytes as hold it. Its
 * lowest bit is set if the code has a row. Each page starts with an empty cell, which codes outside
 * the page read, and ends with padding, since a cell is read as a whole word.
 */
final class ArrayTable implements BuildTable {
  /** With its header, its empty cell and its padding, a page fills regions of the collector. */
  private static final int PAGE_OVERHEAD_BYTES = 64;

  /** Cell {@code i} has the code {@code minimumCode + i}. */
  record Layout(long minimumCode, long cellCount, int cellBytes, int maxPageBytes) {
    int getCellsPerPage() {
      return (maxPageBytes - PAGE_OVERHEAD_BYTES) / cellBytes;
    }

    long getPageCount() {
      return Math.max(1, Math.ceilDiv(cellCount, getCellsPerPage()));
    }

    int getCellCount(int page) {
      return (int) Math.min(getCellsPerPage(), cellCount - (long) page * getCellsPerPage());
    }

    byte[] allocatePage(int page) {
      return new byte[(getCellCount(page) + 1) * cellBytes + Long.BYTES];
    }

    long getTotalBytes() {
      return cellCount * cellBytes;
    }
  }

  final Layout layout;
  final byte[][] pages;
  private final JoinSpec spec;
  private final boolean hasUniqueCodes;

  ArrayTable(JoinSpec spec, Layout layout, byte[][] pages, boolean hasUniqueCodes) {
    this.spec = spec;
    this.layout = layout;
    this.pages = pages;
    this.hasUniqueCodes = hasUniqueCodes;
  }

  @Override
  public JoinSpec getSpec() {
    return spec;
  }

  @Override
  public long getRetainedBytes() {
    return layout.getTotalBytes();
  }

  @Override
  public boolean hasUniqueCodes() {
    return hasUniqueCodes;
  }
}
