package dev.trivet.session;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.MemoryReservation;

/**
 * The coordinator's memory that one client causes: messages, parse trees, prepared statements,
 * portals and the buffers of loads. Each session has an allowance that no other can take, so small
 * statements always run. Beyond it, sessions share one {@link Pool}. Thread-safe.
 */
public final class SessionMemory implements AutoCloseable {
  /** What the sessions of one coordinator share. The other half of the heap is not theirs. */
  static final class Pool {
    private final long allowanceBytes;
    private final long sharedBytes;
    private long usedBytes;

    Pool(long heapBytes) {
      allowanceBytes = heapBytes / 8 / SessionManager.MAX_SESSION_COUNT;
      sharedBytes = heapBytes / 8 * 3;
    }
  }

  private static final double MAX_SESSION_FRACTION = 0.75;

  private final Pool pool;

  // Guarded by pool.
  private long usedBytes;
  private boolean isClosed;

  SessionMemory(Pool pool) {
    this.pool = pool;
  }

  /**
   * Reserves {@code bytes} for what {@code purpose} names. Neither this nor a later resize waits.
   *
   * @throws TrivetException with OUT_OF_MEMORY if the session or the pool has no room
   */
  public MemoryReservation reserveBytes(long bytes, String purpose) {
    Reservation reservation = new Reservation(purpose);
    reservation.resize(bytes);
    return reservation;
  }

  /** Returns how much more may be reserved for speed alone: up to half of the pool. */
  public long getSpareBytes() {
    synchronized (pool) {
      return Math.max(0, pool.sharedBytes / 2 - pool.usedBytes);
    }
  }

  /** Releases every reservation of the session. */
  @Override
  public void close() {
    synchronized (pool) {
      tryAddBytes(-usedBytes);
      isClosed = true;
    }
  }

  private boolean tryAddBytes(long deltaBytes) {
    if (isClosed) {
      return deltaBytes <= 0;
    }
    long newSharedBytes = Math.max(0, usedBytes + deltaBytes - pool.allowanceBytes);
    long newPoolBytes =
        pool.usedBytes + newSharedBytes - Math.max(0, usedBytes - pool.allowanceBytes);
    if (newPoolBytes > pool.sharedBytes
        || newSharedBytes > pool.sharedBytes * MAX_SESSION_FRACTION) {
      return false;
    }
    usedBytes += deltaBytes;
    pool.usedBytes = newPoolBytes;
    return true;
  }

  private final class Reservation implements MemoryReservation {
    private final String purpose;
    private volatile long bytes;

    Reservation(String purpose) {
      this.purpose = purpose;
    }

    @Override
    public boolean tryResize(long newBytes) {
      synchronized (pool) {
        boolean fits = tryAddBytes(newBytes - bytes);
        if (fits) {
          bytes = newBytes;
        }
        return fits;
      }
    }

    @Override
    public void resize(long newBytes) {
      synchronized (pool) {
        if (!tryResize(newBytes)) {
          throw new TrivetException(
              SqlState.OUT_OF_MEMORY,
              "out of memory: %s needs %d bytes on the coordinator, where this session holds %d, and all sessions %d of %d"
                  .formatted(purpose, newBytes, usedBytes, pool.usedBytes, pool.sharedBytes));
        }
      }
    }

    @Override
    public long getBytes() {
      return bytes;
    }

    @Override
    public void close() {
      resize(0);
    }
  }
}
