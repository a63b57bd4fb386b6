package dev.trivet.execution.join;

import java.util.Arrays;
import java.util.Objects;
/**
 * The strings of a table's rows, in arrival order. All strings of a row form one record, so they
 * cost one cache miss together, and the row's words hold its reference: a page index and an offset.
 * Reference 0 is a record of NULLs.
 *
 * <p>A string starts with a byte that is 0 for NULL and otherwise its length plus one, or {@link
 * #LONG_HEADER} before a word that holds the length.
 */
final class StringPages {
  static final int REFERENCE_BITS = 42;

  /** A reference is stored in the highest bits of a row's last word. */
  static final int REFERENCE_SHIFT = Long.SIZE - REFERENCE_BITS;

  static final int OFFSET_BITS = 20;

  /** A larger record has a page of its own. */
  static final int PAGE_BYTES = 1 << OFFSET_BITS;

  static final int LONG_HEADER = 255;
  private static final ArrayPool<byte[]> POOL = new ArrayPool<>(() -> new byte[PAGE_BYTES]);
  private static final byte[] RECYCLED = new byte[0];

  private byte[][] pages;
  private int pageCount = 1;
  private long retainedBytes;

  StringPages(int stringCount) {
    pages = new byte[][] {new byte[stringCount]};
  }

  /** Returns an array that has every page added so far. */
  synchronized byte[][] getPages() {
    return pages;
  }

  synchronized long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the index of a new page. */
  int addPage(int length) {
    byte[] page = length == PAGE_BYTES ? POOL.takeArray() : new byte[length];
    synchronized (this) {
      Objects.checkIndex(pageCount, 1 << (REFERENCE_BITS - OFFSET_BITS));
      if (pageCount == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pageCount);
      }
      pages[pageCount] = page;
      retainedBytes += length;
      return pageCount++;
    }
  }

  synchronized void recyclePage(int index) {
    retainedBytes -= pages[index].length;
    if (pages[index].length == PAGE_BYTES) {
      POOL.returnArray(pages[index]);
    }
    pages[index] = RECYCLED;
  }

  synchronized void recycle() {
    for (int index = 1; index < pageCount; index++) {
      recyclePage(index);
    }
  }
}
