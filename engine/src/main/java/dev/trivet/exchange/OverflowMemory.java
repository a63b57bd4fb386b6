package dev.trivet.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * The buffers of one attempt that no lease of a {@link BufferBudget} covers, because a row is
 * oversized or the budget is exhausted. They are working sets in the worker's memory pool.
 */
final class OverflowMemory {
  /** One batch, which any operator may hold: a small query must not fail on a full pool. */
  private static final int MAX_UNRESERVED_BYTES = 512 << 10;

  /** One holder's part. */
  final class Share {
    private long shareBytes;

    void setBytes(long bytes) {
      if (bytes != shareBytes) {
        addBytes(bytes - shareBytes);
        shareBytes = bytes;
      }
    }
  }

  private final LongPredicate tryResize;
  private final Consumer<TrivetException> onFailure;

  @GuardedBy("this")
  private long totalBytes;

  @GuardedBy("this")
  private boolean closed;

  /** {@code tryResize} resizes a reservation in the pool without blocking. */
  OverflowMemory(LongPredicate tryResize, Consumer<TrivetException> onFailure) {
    this.tryResize = tryResize;
    this.onFailure = onFailure;
  }

  /** Returns a share, which one thread at a time may use. */
  Share createShare() {
    return new Share();
  }

  synchronized void addBytes(long bytes) {
    totalBytes += bytes;
    if (!closed && !tryResize.test(totalBytes) && totalBytes > MAX_UNRESERVED_BYTES) {
      onFailure.accept(
          new TrivetException(
              SqlState.OUT_OF_MEMORY,
              "out of memory: exchanges need %d bytes beyond their budget, and memory_bytes is used up"
                  .formatted(totalBytes)));
    }
  }

  synchronized void close() {
    closed = true;
    var _ = tryResize.test(0);
  }
}
