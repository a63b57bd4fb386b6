package dev.trivet.execution.join;

import java.util.Arrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
/**
 * An array of longs of any length, in pages. A page is allocated when any thread first writes to
 * it, so that a table grows while its input is released. Unwritten words are arbitrary.
 */
final class WordPages {
  static final int PAGE_SHIFT = 17;
  static final int PAGE_LENGTH = 1 << PAGE_SHIFT;
  static final int OFFSET_MASK = PAGE_LENGTH - 1;
  private static final ArrayPool<long[]> POOL = new ArrayPool<>(() -> new long[PAGE_LENGTH]);
  private static final VarHandle PAGE = MethodHandles.arrayElementVarHandle(long[][].class);
  private static final long[] UNALLOCATED = new long[0];

  /** For reading. Kernels have a loop without this indirection for the case of one page. */
  final long[][] pages;

  private final long length;

  WordPages(long length) {
    this.length = length;
    pages = new long[Math.toIntExact(Math.ceilDiv(length, PAGE_LENGTH))][];
    Arrays.fill(pages, UNALLOCATED);
  }

  long getRetainedBytes() {
    return length * Long.BYTES;
  }

  long getWord(long index) {
    return pages[(int) (index >>> PAGE_SHIFT)][(int) index & OFFSET_MASK];
  }

  void setWord(long index, long value) {
    getWritablePage((int) (index >>> PAGE_SHIFT))[(int) index & OFFSET_MASK] = value;
  }

  /** Copies the first {@code count} of {@code values} to {@code firstIndex} and following. */
  void setWords(long firstIndex, long[] values, int count) {
    for (int start = 0, copiedCount; start < count; start += copiedCount) {
      long index = firstIndex + start;
      int offset = (int) index & OFFSET_MASK;
      copiedCount = Math.min(count - start, PAGE_LENGTH - offset);
      long[] page = getWritablePage((int) (index >>> PAGE_SHIFT));
      System.arraycopy(values, start, page, offset, copiedCount);
    }
  }

  /** Ends the use of this array. A later read throws. */
  void recycle() {
    for (int i = 0; i < pages.length; i++) {
      long[] page = pages[i];
      pages[i] = UNALLOCATED;
      if (page.length == PAGE_LENGTH) {
        POOL.returnArray(page);
      }
    }
  }

  private long[] getWritablePage(int pageIndex) {
    long[] page = pages[pageIndex];
    return page.length > 0 ? page : allocatePage(pageIndex);
  }

  private long[] allocatePage(int pageIndex) {
    long remainingLength = length - ((long) pageIndex << PAGE_SHIFT);
    long[] page =
        remainingLength < PAGE_LENGTH ? new long[(int) remainingLength] : POOL.takeArray();
    PAGE.compareAndSet(pages, pageIndex, UNALLOCATED, page);
    return (long[]) PAGE.getVolatile(pages, pageIndex);
  }
}
