package dev.trivet.execution.join;

import dev.trivet.columnar.ByteRanges;
import dev.trivet.columnar.ByteStringVector;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.IntConsumer;

/** Appends one lane's records to {@link StringPages}. */
final class StringAppender {
  private static final int MIN_PAGE_BYTES = 1024;
  private static final int ARRAY_HEADER_BYTES = 32;

  private final StringPages pages;
  private final Queue<Integer> pageIndexes = new ArrayDeque<>();
  private byte[] page = new byte[0];
  private long pageReference;
  private int position;
  private long allocatedBytes;
  private int maxRecordBytes;
  private int[] recordBytes = new int[0];

  StringAppender(StringPages pages) {
    this.pages = pages;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  int getMaxRecordBytes() {
    return maxRecordBytes;
  }

  /** Stores a record for each row of {@code columns}, and outputs its reference. */
  void writeRecords(ByteStringVector[] columns, int rowCount, long[] references) {
    if (recordBytes.length < rowCount) {
      recordBytes = new int[references.length];
    }
    Arrays.fill(recordBytes, 0, rowCount, columns.length);
    for (ByteStringVector column : columns) {
      addLengths(column, rowCount);
    }
    for (int row = 0; row < rowCount; row++) {
      if (recordBytes[row] > page.length - position - StringPages.PADDING_BYTES) {
        addPage(recordBytes[row] + StringPages.PADDING_BYTES);
      }
      maxRecordBytes = Math.max(maxRecordBytes, recordBytes[row]);
      references[row] = pageReference + position;
      for (ByteStringVector column : columns) {
        position = writeString(column, row, page, position);
      }
    }
  }

  /**
   * Releases this writer's pages that precede the record at {@code reference}, and passes the index
   * of each to {@code onRelease}.
   */
  void releasePagesBefore(long reference, IntConsumer onRelease) {
    while (pageIndexes.element() < reference >>> StringPages.OFFSET_BITS) {
      onRelease.accept(pageIndexes.element());
      pages.releasePage(pageIndexes.remove());
    }
  }

  /** Returns a cursor that holds no page of another writer, which may release it meanwhile. */
  StringCursor openCursor() {
    return new StringCursor(pages, pages.selectPages(pageIndexes));
  }

  void releaseAllPages() {
    while (!pageIndexes.isEmpty()) {
      pages.releasePage(pageIndexes.remove());
    }
  }

  private void addLengths(ByteStringVector column, int rowCount) {
    boolean[] nulls = column.nulls();
    for (int row = 0; row < rowCount; row++) {
      int length = nulls != null && nulls[row] ? 0 : column.getEnd(row) - column.getStart(row);
      recordBytes[row] += length + (length + 1 < StringPages.LONG_HEADER ? 0 : Long.BYTES);
    }
  }

  /** Returns the offset after the string. */
  private static int writeString(ByteStringVector column, int row, byte[] output, int offset) {
    if (column.isNull(row)) {
      output[offset] = 0;
      return offset + 1;
    }
    int start = column.getStart(row);
    int length = column.getEnd(row) - start;
    int dataOffset = offset + 1;
    output[offset] = (byte) Math.min(length + 1, StringPages.LONG_HEADER);
    if (length + 1 >= StringPages.LONG_HEADER) {
      ByteRanges.writeWord(output, dataOffset, length);
      dataOffset += Long.BYTES;
    }
    ByteRanges.copyWithOverrun(column.data(), start, output, dataOffset, length);
    return dataOffset + length;
  }

  /** Pages grow with the data, so that they are few and at most a fifth is unused. */
  private void addPage(int minLength) {
    int maxLength = Math.min(pages.maxPageBytes, 1 << StringPages.OFFSET_BITS);
    int length = Integer.highestOneBit(Math.clamp(allocatedBytes / 4, MIN_PAGE_BYTES, maxLength));
    page = new byte[minLength > length / 8 ? minLength : length - ARRAY_HEADER_BYTES];
    int index = pages.addPage(page);
    pageIndexes.add(index);
    pageReference = (long) index << StringPages.OFFSET_BITS;
    position = 0;
    allocatedBytes += page.length;
  }
}
