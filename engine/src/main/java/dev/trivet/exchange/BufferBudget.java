package dev.trivet.exchange;

import java.util.HashSet;
import java.util.Set;

/**
 * A hard limit on one kind of exchange memory, divided by max-min fairness.
 *
 * <p>A lease grows only into free bytes, and only its holder shrinks it, once its buffers have
 * shrunk. Nothing waits for a lease: an exchange that gets little uses small blocks.
 */
final class BufferBudget {
  /** What each exchange may hold without a lease, like any operator's batch. */
  static final int RESERVE_BYTES = 128 << 10;

  /** The rest lets a new exchange advance while the holders of large leases are stalled. */
  static final double SHARED_FRACTION = 0.92;

  final class Lease {
    private long requestedBytes;
    private long heldBytes;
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
        long otherBytes = usedBytes - heldBytes;
        long availableBytes =
            Math.max(getSharedBytes() - otherBytes, (totalBytes - otherBytes) / 2);
        long allowedBytes =
            Math.min(Math.min(bytes, fairBytes), Math.max(heldBytes, availableBytes));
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

    private void setHeldBytes(long bytes) {
      usedBytes += bytes - heldBytes;
      heldBytes = bytes;
    }
  }

  private final Set<Lease> leases = new HashSet<>();
  private long totalBytes;
  private long usedBytes;
  private long fairBytes;

  BufferBudget(long totalBytes) {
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

  private long getSharedBytes() {
    return (long) (totalBytes * SHARED_FRACTION);
  }

  private void updateFairBytes() {
    long remainingBytes = getSharedBytes();
    int unsatisfiedCount = leases.size();
    for (int previousCount = -1; unsatisfiedCount > 0 && unsatisfiedCount != previousCount; ) {
      fairBytes = remainingBytes / unsatisfiedCount;
      previousCount = unsatisfiedCount;
      remainingBytes = getSharedBytes();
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
