package dev.trivet.execution.join;

import java.util.Arrays;
import java.util.Collection;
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
  static final int REFERENCE_BITS = 44;

  /** A reference is stored in the highest bits of a row's last word. */
  static final int REFERENCE_SHIFT = Long.SIZE - REFERENCE_BITS;

  static final int OFFSET_BITS = 25;

  /** Unused bytes after a page's records, since a short string is read as three words. */
  static final int PADDING_BYTES = 3 * Long.BYTES;

  static final int LONG_HEADER = 255;
  static final byte[] RELEASED = new byte[0];

  /** The limit for all pages of the table. A larger record has a page of its own. */
  final int maxPageBytes;

  private byte[][] pages;
  private int pageCount = 1;
  private long retainedBytes;

  StringPages(int stringCount, int maxPageBytes) {
    this.maxPageBytes = maxPageBytes;
    pages = new byte[][] {new byte[stringCount + PADDING_BYTES]};
  }

  /** Returns every page added so far. */
  synchronized byte[][] getPages() {
    return Arrays.copyOf(pages, pageCount);
  }

  /** Like {@link #getPages()}, with {@link #RELEASED} at all but {@code indexes}. */
  synchronized byte[][] selectPages(Collection<Integer> indexes) {
    byte[][] selected = new byte[pageCount][];
    Arrays.fill(selected, RELEASED);
    indexes.forEach(index -> selected[index] = pages[index]);
    return selected;
  }

  synchronized long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the index of {@code page}. */
  synchronized int addPage(byte[] page) {
    Objects.checkIndex(pageCount, 1 << (REFERENCE_BITS - OFFSET_BITS));
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    pages[pageCount] = page;
    retainedBytes += page.length;
    return pageCount++;
  }

  synchronized void releasePage(int index) {
    retainedBytes -= pages[index].length;
    pages[index] = RELEASED;
  }
}
