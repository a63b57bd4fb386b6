package dev.trivet.execution.join;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Stores build rows in {@link CellPages}, for one lane. It writes no byte of another cell. */
final class CellWriter {
  private static final VarHandle SHORT_VIEW =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final CellPages cells;
  private final CellFormat format;
  private final long[] values;

  CellWriter(CellPages cells, int maxChunkRowCount) {
    this.cells = cells;
    format = cells.format;
    values = new long[maxChunkRowCount];
  }

  /**
   * Stores each row of {@code chunk} at its address. For a format without tag bits, returns whether
   * any of those cells already had a row.
   */
  boolean storeRows(RowChunk chunk, int[] addresses) {
    int count = chunk.rowCount;
    narrowFirstWords(format.wordCount == 1 ? chunk.words : copyWords(chunk, 0), count);
    int previousBits = storeValues(0, addresses, count);
    for (int word = 1; word < format.wordCount; word++) {
      long[] _ = copyWords(chunk, word);
      int _ = storeValues(word, addresses, count);
    }
    return (previousBits & 1) != 0;
  }

  /** Loads the cells into the cache, in a loop so short that its misses overlap. */
  void prefetchCells(int[] addresses, int count) {
    cells.readWords(cells.findCommonPage(addresses, count), addresses, count, 0, 0, values);
  }

  /** Returns {@link #values}, filled with one word of each row. */
  private long[] copyWords(RowChunk chunk, int word) {
    for (int row = 0; row < chunk.rowCount; row++) {
      values[row] = chunk.words[row * chunk.wordCount + word];
    }
    return values;
  }

  private void narrowFirstWords(long[] words, int count) {
    long[] output = values;
    long tagMask = format.getTagMask();
    int shift = format.matchBit - format.tagBits;
    for (int row = 0; row < count; row++) {
      long word = words[row];
      output[row] = ((word >>> shift) & ~tagMask) | (tagMask + 1) | (word & tagMask);
    }
  }

  /** Returns the union of the first bytes that were overwritten. */
  private int storeValues(int word, int[] addresses, int count) {
    long[] input = values;
    int width = format.getWordBytes(word);
    int wordOffset = format.getWordOffset(word);
    int pageBytes = cells.pageBytes;
    byte[] page = cells.pages[0];
    int pageStart = 0;
    int previousBits = 0;
    for (int row = 0; row < count; row++) {
      int address = addresses[row];
      if (address <= pageStart || address - pageStart > pageBytes) {
        int pageIndex = cells.findPage(address);
        page = cells.pages[pageIndex];
        pageStart = pageIndex * pageBytes;
      }
      int offset = address - pageStart + wordOffset;
      long value = input[row];
      previousBits |= page[offset];
      // Two overlapping stores write any width.
      if (width >= Integer.BYTES) {
        int highOffset = width - Integer.BYTES;
        INT_VIEW.set(page, offset, (int) value);
        INT_VIEW.set(page, offset + highOffset, (int) (value >>> (highOffset * Byte.SIZE)));
      } else if (width >= Short.BYTES) {
        int highOffset = width - Short.BYTES;
        SHORT_VIEW.set(page, offset, (short) value);
        SHORT_VIEW.set(page, offset + highOffset, (short) (value >>> (highOffset * Byte.SIZE)));
      } else {
        page[offset] = (byte) value;
      }
    }
    return previousBits;
  }
}
