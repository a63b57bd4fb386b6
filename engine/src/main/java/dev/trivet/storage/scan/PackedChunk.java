package dev.trivet.storage.scan;

import dev.trivet.columnar.encoding.PackedPage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one cached chunk that scans have decoded. A scan also holds the encoded blocks, so
 * the {@link BufferCache} may discard these pages while they are being read.
 */
final class PackedChunk {
  /** Memory is reserved for this many pages at once, because all lanes share the cache's lock. */
  private static final int RESERVATION_PAGE_COUNT = 16;

  interface Reserver {
    boolean reserveBytes(PackedChunk chunk, long bytes);
  }

  private final Reserver reserver;

  /** Is read without a lock: all fields of a page are final, and a stale null costs only time. */
  private final @Nullable PackedPage[] pages;

  private volatile boolean isAccepting;
  private volatile int encodedPageCount;

  // Guarded by this. The cache never takes this lock.
  private int firstAddedPage;
  private int packedPageCount;
  private long unusedBytes;

  PackedChunk(int pageCount, Reserver reserver) {
    this.reserver = reserver;
    pages = new PackedPage[pageCount];
  }

  @Nullable PackedPage findPage(int page) {
    return pages[page];
  }

  /**
   * Loads the small objects of {@code count} pages into the CPU cache. Those of one page are a
   * chain of three misses, but the chains overlap here. The caller must store the result.
   */
  int prefetchPages(int firstPage, int count) {
    int sum = 0;
    for (int page = firstPage; page < Math.min(pages.length, firstPage + count); page++) {
      PackedPage packed = pages[page];
      sum += packed == null ? 0 : packed.prefetchHeaders();
    }
    return sum;
  }

  /** Returns whether a scan should pack the pages that {@link #findPage} lacks. */
  boolean isAccepting() {
    return isAccepting;
  }

  /** Accepts the {@code cachedPageCount} pages whose blocks are cached, until memory is refused. */
  void startAccepting(int cachedPageCount) {
    encodedPageCount = cachedPageCount;
    isAccepting = true;
  }

  /** Keeps {@code packed} if the cache has memory for it. */
  synchronized void offerPage(int page, PackedPage packed) {
    if (!isAccepting || pages[page] != null) {
      return;
    }
    PackedPage first = pages[firstAddedPage];
    long bytes = packed.getRetainedBytes() + (first == null ? packed.getDictionaryBytes() : 0);
    if (bytes > unusedBytes) {
      int pageCount =
          Math.clamp((long) encodedPageCount - packedPageCount, 1, RESERVATION_PAGE_COUNT);
      long addedBytes = bytes - unusedBytes + (pageCount - 1) * packed.getRetainedBytes();
      if (!reserver.reserveBytes(this, addedBytes)) {
        isAccepting = false;
        return;
      }
      unusedBytes += addedBytes;
    }
    unusedBytes -= bytes;
    packedPageCount++;
    firstAddedPage = first == null ? page : firstAddedPage;
    pages[page] = packed.detachStrings(first);
  }

  /** Frees the pages at once, also if scans still refer to this chunk. */
  void discardPages() {
    isAccepting = false;
    Arrays.fill(pages, null);
  }
}
