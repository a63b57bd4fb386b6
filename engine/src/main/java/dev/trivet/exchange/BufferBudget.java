package dev.trivet.exchange;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides a node's exchange memory evenly among the streams that carry data.
 *
 * <p>A stream takes one block in its sender's buffer and a window of blocks at its receiver. Each
 * node is the sender of as many streams as it receives, so its own count stands for its peers'.
 */
final class BufferBudget {
  /** Larger messages save no more CPU, and fall out of the cache. */
  private static final int MAX_BLOCK_BYTES = 128 << 10;

  /** Every stream's reserve, which lets it advance however many others there are. */
  static final int MIN_BLOCK_BYTES = 256;

  private static final int MAX_WINDOW = 8;

  /** One exchange's part. It counts from the first time that the exchange needs a large block. */
  final class Share {
    private final int streamCount;
    private boolean active;
    private boolean released;

    private Share(int streamCount) {
      this.streamCount = streamCount;
    }

    synchronized int acquireBlockBytes() {
      if (!active && !released) {
        active = true;
        activeStreamCount.addAndGet(streamCount);
      }
      return Math.clamp(
          getStreamBytes() / (1 + Messenger.MIN_WINDOW), MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
    }

    /** Returns the bytes of all the exchange's windows together. */
    int acquireWindowBytes() {
      return acquireBlockBytes() * Messenger.MIN_WINDOW * streamCount;
    }

    /** Returns how many blocks a stream may have in flight. */
    int getWindow() {
      return Math.clamp(getStreamBytes() / MAX_BLOCK_BYTES - 1, Messenger.MIN_WINDOW, MAX_WINDOW);
    }

    synchronized void release() {
      activeStreamCount.addAndGet(active ? -streamCount : 0);
      active = false;
      released = true;
    }

    private int getStreamBytes() {
      return totalBytes / Math.max(streamCount, activeStreamCount.get());
    }
  }

  private final int totalBytes;
  private final AtomicInteger activeStreamCount = new AtomicInteger();

  BufferBudget(int totalBytes) {
    this.totalBytes = totalBytes;
  }

  Share createShare(int streamCount) {
    return new Share(Math.max(1, streamCount));
  }
}
