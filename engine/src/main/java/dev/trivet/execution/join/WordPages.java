package dev.trivet.execution.join;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Rows of equally many words, in few large pages. A page is allocated shortly before it is written,
 * so that a table grows while its input is released. Each page starts with a row of zeros, which
 * stands for row -1.
 */
final class WordPages {
  /** With its header, a page then fills whole regions of the collector. */
  private static final int HEADER_WORD_COUNT = 4;

  final int wordCount;
  private final int rowCount;
  private final int pageRowCount;
  private final long pageMultiplier;
  private final long[][] pages;
  private final Object[] pageLocks;
  private final AtomicInteger nextPage = new AtomicInteger();

  WordPages(int rowCount, int wordCount, int pageBytes) {
    this.rowCount = rowCount;
    this.wordCount = wordCount;
    pageRowCount = Math.max(2, (pageBytes / Long.BYTES - HEADER_WORD_COUNT) / wordCount - 1);
    pageMultiplier = Long.divideUnsigned(-1, pageRowCount) + 1;
    pages = new long[Math.max(1, Math.ceilDiv(rowCount, pageRowCount))][0];
    pageLocks = Stream.generate(Object::new).limit(pages.length).toArray();
  }

  /**
   * Allocates the next page that no thread has begun to, if it is among the {@code pageCount} from
   * that of {@code row} on. Clearing a page takes long, so lanes clear several ahead of their use.
   */
  void allocateAhead(int row, int pageCount) {
    // Earlier pages may belong to a large partition whose input still exists.
    int firstPage = findPage(row);
    int endPage = Math.min(pages.length, firstPage + pageCount);
    int page =
        Math.max(
            firstPage,
            nextPage.getAndUpdate(next -> next < endPage ? Math.max(next, firstPage) + 1 : next));
    if (page < endPage) {
      allocatePage(page);
    }
  }

  long getRetainedBytes() {
    return ((long) rowCount + pages.length) * wordCount * Long.BYTES;
  }

  int getPageRowCount() {
    return pageRowCount;
  }

  int getPageCount() {
    return pages.length;
  }

  long[] getPage(int page) {
    return pages[page];
  }

  /** Returns the page of a row that is not -1. */
  int findPage(int row) {
    return (int) Math.unsignedMultiplyHigh(row, pageMultiplier);
  }

  /** Returns the index of the row that precedes those of {@code page}. */
  int getBaseRow(int page) {
    return page * pageRowCount - 1;
  }

  long getFirstWord(int row) {
    int page = findPage(row);
    return pages[page][(row - getBaseRow(page)) * wordCount];
  }

  /**
   * Copies the first {@code count} rows of {@code input} to the indexes {@code rows}, which lie
   * from {@code firstRow} to {@code lastRow}.
   */
  void storeRows(long[] input, int[] rows, int count, int firstRow, int lastRow) {
    int page = findPage(firstRow);
    if (page == findPage(lastRow)) {
      long[] output = allocatePage(page);
      for (int word = 0; word < wordCount; word++) {
        storeWords(input, wordCount, word, rows, count, getBaseRow(page), output);
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      page = findPage(rows[i]);
      long[] output = allocatePage(page);
      int offset = (rows[i] - getBaseRow(page)) * wordCount;
      System.arraycopy(input, i * wordCount, output, offset, wordCount);
    }
  }

  /** Copies the first {@code count} rows of {@code input} to {@code firstRow} and following. */
  void storeRange(long[] input, int count, int firstRow) {
    for (int start = 0, copiedCount; start < count; start += copiedCount) {
      int page = findPage(firstRow + start);
      int pageRow = firstRow + start - getBaseRow(page);
      copiedCount = Math.min(count - start, pageRowCount + 1 - pageRow);
      System.arraycopy(
          input,
          start * wordCount,
          allocatePage(page),
          pageRow * wordCount,
          copiedCount * wordCount);
    }
  }

  /** Copies {@code count} rows from {@code firstRow} on to the start of {@code output}. */
  void loadRange(int firstRow, int count, long[] output) {
    for (int start = 0, copiedCount; start < count; start += copiedCount) {
      int page = findPage(firstRow + start);
      int pageRow = firstRow + start - getBaseRow(page);
      copiedCount = Math.min(count - start, pageRowCount + 1 - pageRow);
      System.arraycopy(
          pages[page], pageRow * wordCount, output, start * wordCount, copiedCount * wordCount);
    }
  }

  private static void storeWords(
      long[] input, int stride, int word, int[] rows, int count, int baseRow, long[] output) {
    for (int i = 0; i < count; i++) {
      output[(rows[i] - baseRow) * stride + word] = input[i * stride + word];
    }
  }

  /** Returns a page for writing. Lanes that write to other pages do not wait for its allocation. */
  private long[] allocatePage(int page) {
    if (pages[page].length == 0) {
      synchronized (pageLocks[page]) {
        int count = Math.min(pageRowCount, rowCount - page * pageRowCount);
        pages[page] = pages[page].length == 0 ? new long[(count + 1) * wordCount] : pages[page];
      }
    }
    return pages[page];
  }
}
