package dev.trivet.io.disk;

import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The last free space of a file system, which data files leave to the small records that their own
 * deletion needs, and to a catalog on the same file system. Thread-safe.
 */
final class SpaceReserve {
  private static final long MAX_RESERVED_BYTES = 256 << 20;
  private static final int CAPACITY_DIVISOR = 32;
  private static final long MAX_ALLOWANCE_BYTES = 4 << 20;

  private final long reservedBytes;
  private final Supplier<OptionalLong> findUsableBytes;

  /** Of the admitted appends that have not ended, which the free space may not show yet. */
  private final AtomicLong pendingBytes = new AtomicLong();

  /** The bytes that are admitted without another measurement. */
  private final AtomicLong allowanceBytes = new AtomicLong();

  SpaceReserve(long capacityBytes, Supplier<OptionalLong> findUsableBytes) {
    reservedBytes = Math.min(MAX_RESERVED_BYTES, capacityBytes / CAPACITY_DIVISOR);
    this.findUsableBytes = findUsableBytes;
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns whether the append leaves the reserve. If so, {@link #endAppend} must follow it. */
  boolean tryBeginAppend(long byteCount) {
    long totalBytes = pendingBytes.addAndGet(byteCount);
    if (allowanceBytes.addAndGet(-byteCount) >= 0) {
      return true;
    }
    long spareBytes = findUsableBytes.get().orElse(Long.MAX_VALUE) - reservedBytes - totalBytes;
    if (spareBytes < 0) {
      endAppend(byteCount);
      return false;
    }
    // Other processes on the file system have allowances too.
    allowanceBytes.set(Math.min(MAX_ALLOWANCE_BYTES, spareBytes / 16));
    return true;
  }

  void endAppend(long byteCount) {
    pendingBytes.addAndGet(-byteCount);
  }
}
