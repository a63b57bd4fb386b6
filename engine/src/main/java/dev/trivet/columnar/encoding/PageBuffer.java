package dev.trivet.columnar.encoding;

import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.PatternLayout;
import dev.trivet.columnar.StringPattern;
import org.jspecify.annotations.Nullable;

/** The reused arrays of one decoded page, allocated on first use. */
public final class PageBuffer {
  /** Receives the result of prefetching loads, so that the compiler does not remove them. */
  public int prefetchedSum;

  private long[] values = new long[0];
  private boolean[] nulls = new boolean[0];

  private @Nullable PatternLayout layout;
  private @Nullable PageBuffer nextWordBuffer;

  /**
   * Returns the same layout while the pattern stays, since consumers cache tables by its identity.
   */
  PatternLayout getLayout(StringPattern pattern) {
    if (layout == null || !layout.getPattern().equals(pattern)) {
      layout = new PatternLayout(pattern);
    }
    return layout;
  }

  /** Returns the buffer for a further word of packed strings. */
  PageBuffer getNextWordBuffer() {
    if (nextWordBuffer == null) {
      nextWordBuffer = new PageBuffer();
    }
    return nextWordBuffer;
  }

  long[] getValues(int rowCount) {
    if (values.length < rowCount) {
      values = HeapAccount.allocateLongs(getCapacity(values.length, rowCount));
    }
    return values;
  }

  boolean[] getNulls(int rowCount) {
    if (nulls.length < rowCount) {
      nulls = new boolean[getCapacity(nulls.length, rowCount)];
    }
    return nulls;
  }

  /** Doubles up to a page, because the run count differs from page to page. */
  private static int getCapacity(int oldCapacity, int rowCount) {
    return Math.max(rowCount, Math.min(2 * oldCapacity, ChunkEncoder.PAGE_ROW_COUNT));
  }
}
