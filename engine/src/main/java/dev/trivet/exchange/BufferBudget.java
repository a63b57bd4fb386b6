package dev.trivet.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * A hard limit on one kind of exchange memory, divided by max-min fairness.
 *
 * <p>Only its holder shrinks a lease, once its buffers have shrunk. Until then a new lease borrows
 * the rest of its share from the memory pool, which lends at most the budget's own size. Nothing
 * waits for a lease: an exchange that gets little uses small blocks.
 */
final class BufferBudget {
  /** What each exchange may hold without a lease, like any operator's batch. */
  static final int RESERVE_BYTES = 128 << 10;

  /** A share that the pool cannot cover is halved this often. */
  private static final int MAX_HALVING_COUNT = 3;

  final class Lease {
    private long requestedBytes;

    @GuardedBy("BufferBudget.this")
    private long heldBytes;

    @GuardedBy("BufferBudget.this")
    private boolean closed;

    /** Returns the bytes that the holder should use. If it holds more, it must shrink and trim. */
    long requestBytes(long bytes) {
      synchronized (BufferBudget.this) {
        if (closed) {
          return 0;
        }
        if (bytes != requestedBytes) {
          requestedBytes = bytes;
          leases.add(this);
          updateFairBytes();
        }
        long allowedBytes = findAllowedBytes(Math.min(bytes, fairBytes));
        setHeldBytes(Math.max(heldBytes, allowedBytes));
        return allowedBytes;
      }
    }

    /** Releases all but {@code bytes}, and returns what the lease then holds. */
    long trimBytes(long bytes) {
      synchronized (BufferBudget.this) {
        setHeldBytes(Math.min(heldBytes, bytes));
        return heldBytes;
      }
    }

    void close() {
      synchronized (BufferBudget.this) {
        closed = true;
        setHeldBytes(0);
        if (leases.remove(this)) {
          updateFairBytes();
        }
      }
    }

    @GuardedBy("BufferBudget.this")
    private long findAllowedBytes(long shareBytes) {
      long otherBytes = usedBytes - heldBytes;
      long availableBytes = Math.min(shareBytes, Math.max(heldBytes, totalBytes - otherBytes));
      for (int shift = 0;
          shift <= MAX_HALVING_COUNT && shareBytes >> shift > availableBytes;
          shift++) {
        if (tryBorrowBytes(otherBytes + (shareBytes >> shift) - totalBytes)) {
          return shareBytes >> shift;
        }
      }
      return availableBytes;
    }

    @GuardedBy("BufferBudget.this")
    private void setHeldBytes(long bytes) {
      usedBytes += bytes - heldBytes;
      heldBytes = bytes;
      if (borrowedBytes > 0) {
        var _ = tryBorrowBytes(Math.clamp(usedBytes - totalBytes, 0, borrowedBytes));
      }
    }
  }

  @GuardedBy("this")
  private final Set<Lease> leases = new HashSet<>();

  private final LongPredicate poolReservation;

  @GuardedBy("BufferBudget.this")
  private long borrowedBytes;

  private long totalBytes;

  @GuardedBy("this")
  private long usedBytes;

  @GuardedBy("this")
  private long fairBytes;

  /** {@code poolReservation} resizes a reservation in the pool, and tells whether it fits. */
  BufferBudget(long totalBytes, LongPredicate poolReservation) {
    this.poolReservation = poolReservation;
    this.totalBytes = totalBytes;
  }

  Lease createLease() {
    return new Lease();
  }

  synchronized void setTotalBytes(long bytes) {
    totalBytes = bytes;
    updateFairBytes();
  }

  synchronized long getTotalBytes() {
    return totalBytes;
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  @GuardedBy("BufferBudget.this")
  private boolean tryBorrowBytes(long bytes) {
    boolean fits = bytes <= Math.max(totalBytes, borrowedBytes) && poolReservation.test(bytes);
    borrowedBytes = fits ? bytes : borrowedBytes;
    return fits;
  }

  @GuardedBy("this")
  private void updateFairBytes() {
    long remainingBytes = totalBytes;
    int unsatisfiedCount = leases.size();
    for (int previousCount = -1; unsatisfiedCount > 0 && unsatisfiedCount != previousCount; ) {
      fairBytes = remainingBytes / unsatisfiedCount;
      previousCount = unsatisfiedCount;
      remainingBytes = totalBytes;
      unsatisfiedCount = 0;
      for (Lease lease : leases) {
        if (lease.requestedBytes <= fairBytes) {
          remainingBytes -= lease.requestedBytes;
        } else {
          unsatisfiedCount++;
        }
      }
    }
  }
}
