package dev.trivet.execution.join;

import dev.trivet.execution.LaneTeam;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The cells of a {@link CellTable}, in few large pages.
 *
 * <p>Cell {@code i} has the <em>address</em> {@code (i + 1) * cellBytes}, and address 0 is an empty
 * cell. Each page ends with padding, since a cell is read as whole words.
 */
final class CellPages {
  /** Addresses are ints. */
  static final long MAX_TOTAL_BYTES = Integer.MAX_VALUE - (1L << 26);

  /** With its header and its padding, a page fills regions of the collector. */
  private static final int PAGE_OVERHEAD_BYTES = 64;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  final CellFormat format;
  final int cellCount;

  /** The bytes of a full page's cells, without its empty one. */
  final int pageBytes;

  final byte[][] pages;

  /** Allocates empty cells, as the leader of {@code team}. */
  CellPages(CellFormat format, int cellCount, int maxPageBytes, LaneTeam team) {
    this.format = format;
    this.cellCount = cellCount;
    int cellBytes = format.cellBytes;
    pageBytes = ((maxPageBytes - PAGE_OVERHEAD_BYTES) / cellBytes - 1) * cellBytes;
    pages = new byte[Math.max(1, Math.ceilDiv(cellCount * cellBytes, pageBytes))][];
    team.forEachIndex(pages.length, () -> this::allocatePage);
  }

  int getTotalBytes() {
    return cellCount * format.cellBytes;
  }

  int findPage(int address) {
    return pages.length == 1 ? 0 : (address - 1) / pageBytes;
  }

  /** Outputs the address of cell {@code values[i] - minimum}, or 0 if there is no such cell. */
  void computeAddresses(long[] values, long minimum, int count, int[] addresses) {
    long lastCell = cellCount - 1L;
    int cellBytes = format.cellBytes;
    for (int i = 0; i < count; i++) {
      long cell = values[i] - minimum;
      long outside = (cell | (lastCell - cell)) >> (Long.SIZE - 1);
      addresses[i] = ((int) (cell | outside) + 1) * cellBytes;
    }
  }

  /** Returns one word of a cell. The bits above its width are arbitrary. */
  long readWord(int address, int word) {
    int page = findPage(address);
    return (long)
        LONG_VIEW.get(pages[page], address - page * pageBytes + format.getWordOffset(word));
  }

  /** Returns the page that has all of {@code addresses} other than 0, or -1. */
  int findCommonPage(int[] addresses, int count) {
    if (pages.length == 1) {
      return 0;
    }
    int minimumPredecessor = Integer.MAX_VALUE;
    int maximum = 0;
    for (int i = 0; i < count; i++) {
      minimumPredecessor = Math.min(minimumPredecessor, (addresses[i] - 1) & Integer.MAX_VALUE);
      maximum = Math.max(maximum, addresses[i]);
    }
    int page = findPage(maximum);
    return minimumPredecessor >= page * pageBytes ? page : -1;
  }

  /**
   * Outputs the {@link #readWord} of each address, shifted left by {@code shift}.
   *
   * @param commonPage the result of {@link #findCommonPage}
   */
  void readWords(int commonPage, int[] addresses, int count, int word, int shift, long[] output) {
    if (commonPage == 0 && word == 0) {
      readFirstPage(pages[0], addresses, count, shift, output);
    } else if (commonPage >= 0) {
      int base = commonPage * pageBytes - format.getWordOffset(word);
      readPage(pages[commonPage], base, addresses, count, shift, output);
    } else {
      readAnyPages(format.getWordOffset(word), addresses, count, shift, output);
    }
  }

  private static void readFirstPage(
      byte[] page, int[] addresses, int count, int shift, long[] output) {
    for (int i = 0; i < count; i++) {
      output[i] = (long) LONG_VIEW.get(page, addresses[i]) << shift;
    }
  }

  /** Address 0 reads the empty cell that starts every page. */
  private static void readPage(
      byte[] page, int base, int[] addresses, int count, int shift, long[] output) {
    for (int i = 0; i < count; i++) {
      output[i] = (long) LONG_VIEW.get(page, Math.max(0, addresses[i] - base)) << shift;
    }
  }

  private void readAnyPages(int wordOffset, int[] addresses, int count, int shift, long[] output) {
    for (int i = 0; i < count; i++) {
      int page = findPage(addresses[i]);
      output[i] =
          (long) LONG_VIEW.get(pages[page], addresses[i] - page * pageBytes + wordOffset) << shift;
    }
  }

  private void allocatePage(int page) {
    int bytes = Math.min(pageBytes, getTotalBytes() - page * pageBytes);
    pages[page] = new byte[format.cellBytes + bytes + Long.BYTES];
  }
}
