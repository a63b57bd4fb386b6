package dev.trivet.storage.scan;

import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Sizing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The read-ahead budget of a worker's scans, and their buffers. Full-size buffers are reused: they
 * outlive young collections, so new ones would fill the old generation at the disks' rate.
 */
public final class ScanBuffers {
  /** Scans whose lanes have not started read only while all scans hold less of the budget. */
  private static final double PREFETCH_BUDGET_FRACTION = 2.0 / 3;

  /** The disks are about to become idle if less than this fraction of the budget is queued. */
  private static final double IDLE_BUDGET_FRACTION = 1.0 / 8;

  private final long budgetBytes;
  private final int bufferBytes;
  private final Deque<byte[]> freeBuffers = new ArrayDeque<>();
  private long heldBytes;
  private int holderCount;
  private long queuedBytes;
  private @Nullable CompletableFuture<Void> prefetchSignal;

  public ScanBuffers(Sizing sizing) {
    budgetBytes = sizing.getReadAheadBytes();
    bufferBytes = sizing.getScanBufferBytes();
  }

  long getBudgetBytes() {
    return budgetBytes;
  }

  /** Returns the bytes that fit a reusable buffer. */
  int getMaxLength() {
    return bufferBytes - ByteInput.PADDING_BYTES;
  }

  /**
   * Returns how much a scan that holds {@code ownBytes} may hold: a fraction of what the others
   * leave, so that a later scan always finds room, and at least a third of an equal share.
   *
   * @param isConsumed whether a lane has started to read the scan
   */
  synchronized long getLimitBytes(long ownBytes, boolean isConsumed) {
    long availableBytes = budgetBytes - (heldBytes - ownBytes);
    return Math.max(availableBytes * (isConsumed ? 2 : 1), budgetBytes / (holderCount + 1)) / 3;
  }

  /** Records the change in the bytes that one scan holds. */
  void changeHeldBytes(long oldBytes, long newBytes) {
    synchronized (this) {
      heldBytes += newBytes - oldBytes;
      holderCount += Long.signum(newBytes) - Long.signum(oldBytes);
    }
    completePrefetchSignal();
  }

  /** Records the start of a read, or with negative {@code bytes} its end. */
  void addQueuedBytes(long bytes) {
    synchronized (this) {
      queuedBytes += bytes;
    }
    completePrefetchSignal();
  }

  /** Like {@link #getLimitBytes}, for a scan that reads while the disks would be idle. */
  synchronized long getPrefetchLimitBytes(long ownBytes) {
    return (long) (PREFETCH_BUDGET_FRACTION * budgetBytes) - (heldBytes - ownBytes);
  }

  /** Returns a future that completes once few reads are queued and the budget has room. */
  public synchronized CompletableFuture<Void> getPrefetchSignal() {
    if (allowsPrefetch()) {
      return CompletableFuture.completedFuture(null);
    }
    if (prefetchSignal == null) {
      prefetchSignal = new CompletableFuture<>();
    }
    return prefetchSignal;
  }

  /** Returns an array for {@code length} bytes and a decoder's padding. */
  byte[] takeBuffer(int length) {
    if (length < bufferBytes / 2 || length > getMaxLength()) {
      return HeapAccount.allocateBytes(length + ByteInput.PADDING_BYTES);
    }
    byte[] buffer = pollFreeBuffer();
    return buffer == null ? new byte[bufferBytes] : buffer;
  }

  /** Takes back a buffer that no thread or disk request uses any longer. */
  synchronized void recycleBuffer(byte[] buffer) {
    if (buffer.length == bufferBytes
        && heldBytes + (long) freeBuffers.size() * bufferBytes <= budgetBytes) {
      freeBuffers.push(buffer);
    }
  }

  private boolean allowsPrefetch() {
    return queuedBytes < IDLE_BUDGET_FRACTION * budgetBytes && getPrefetchLimitBytes(0) > 0;
  }

  private void completePrefetchSignal() {
    CompletableFuture<Void> signal;
    synchronized (this) {
      if (prefetchSignal == null || !allowsPrefetch()) {
        return;
      }
      signal = prefetchSignal;
      prefetchSignal = null;
    }
    signal.complete(null);
  }

  private synchronized byte @Nullable [] pollFreeBuffer() {
    return freeBuffers.poll();
  }
}
