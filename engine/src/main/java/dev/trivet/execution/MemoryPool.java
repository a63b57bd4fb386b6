package dev.trivet.execution;

import dev.trivet.columnar.HeapGuard;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Wait;
import dev.trivet.io.WorkMeter;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Enforces a worker's {@code memory_bytes}, or one query's grant within it.
 *
 * <p>{@link MemoryReservation#tryResize} stops short of the limit. The headroom is for the working
 * sets that operators need in order to spill, so an operator that came first cannot starve one that
 * comes later. The cache may fill most of it, because an eviction needs no memory.
 *
 * <p>Before an operator of a grant has to spill, the pool evicts the cache, then lends headroom if
 * the grant is small, and then asks the grant's {@link QueryReclaimer}.
 */
public final class MemoryPool {
  /** Takes memory from other queries for one grant. */
  public interface QueryReclaimer {
    /** May block. Returns whether a reservation that lacks {@code missingBytes} should retry. */
    boolean tryReclaimBytes(long missingBytes);
  }

  /** Background work does not wait for queries that together hold at most this part of the pool. */
  public static final double MIN_AWAITED_FRACTION = 1.0 / 8;

  private static final double SPILLABLE_FRACTION = 0.8;

  /** Background work may enter the headroom a little, so that a small load rarely waits. */
  private static final double BACKGROUND_FRACTION = 0.85;

  /** The rest serves small working sets without an eviction. */
  private static final double CACHE_FRACTION = 0.95;

  /** The part of the pool that is kept for queries which need at most twice as much in all. */
  private static final double SMALL_QUERY_FRACTION = 1.0 / 32;

  /** A growing operator spills if the heap is full, whatever the pool has left. */
  private static final long HEAP_CHECK_BYTES = 1 << 20;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** Another operator's brief peak may hold the headroom, so a working set polls this often. */
  private static final int WORKING_SET_POLL_COUNT = 400;

  private final AtomicLong awaitedBytes = new AtomicLong();
  private final MemoryPool root;
  private final long spillableLimitBytes;
  private final long limitBytes;
  private final QueryReclaimer queryReclaimer;
  private volatile @Nullable LongPredicate reclaimer;
  private volatile @Nullable LongPredicate optionalReclaimer;

  // Guarded by root.
  private long usedBytes;
  private long peakBytes;
  private long grantedBytes;
  private volatile long cacheBytes;

  /** The headroom that the spillable operators of small grants hold. Guarded by root. */
  private long borrowedBytes;

  public MemoryPool(long limitBytes) {
    this.root = this;
    this.limitBytes = limitBytes;
    this.spillableLimitBytes = getSpillableBytes(limitBytes);
    this.queryReclaimer = _ -> false;
  }

  private MemoryPool(MemoryPool root, long grantBytes, QueryReclaimer queryReclaimer) {
    this.root = root;
    this.queryReclaimer = queryReclaimer;
    this.limitBytes = root.limitBytes;
    this.spillableLimitBytes = grantBytes;
  }

  /** Returns how much of a pool of {@code limitBytes} hash tables and sorts can fill. */
  public static long getSpillableBytes(long limitBytes) {
    return (long) (limitBytes * SPILLABLE_FRACTION);
  }

  /** Returns how much of a pool of {@code limitBytes} its cache can fill. */
  public static long getCacheableBytes(long limitBytes) {
    return (long) (limitBytes * CACHE_FRACTION);
  }

  /** Returns a pool within this one whose operators spill once they hold {@code grantBytes}. */
  public MemoryPool createGrant(long grantBytes) {
    return createGrant(grantBytes, _ -> false);
  }

  public MemoryPool createGrant(long grantBytes, QueryReclaimer queryReclaimer) {
    return new MemoryPool(root, grantBytes, queryReclaimer);
  }

  /**
   * Registers a cache, which is asked to release at least a given number of bytes before any
   * reservation is refused, and returns whether it released any. It is called without locks held.
   */
  public void setReclaimer(LongPredicate newReclaimer) {
    reclaimer = newReclaimer;
  }

  /** Like {@link #setReclaimer}, for the part of the cache that optional memory may evict. */
  public void setOptionalReclaimer(LongPredicate newReclaimer) {
    optionalReclaimer = newReclaimer;
  }

  /** Sets the size of the cache, unless that needs more memory than is free. */
  public boolean tryResizeCache(long newBytes) {
    if (!hasHeapRoom(root.cacheBytes, newBytes)) {
      return false;
    }
    synchronized (root) {
      long deltaBytes = newBytes - root.cacheBytes;
      if (deltaBytes > 0 && root.usedBytes + deltaBytes > getCacheableBytes(limitBytes)) {
        return false;
      }
      root.addBytes(deltaBytes);
      root.cacheBytes = newBytes;
      return true;
    }
  }

  /** Returns an empty reservation, which is charged to the caller's {@link WorkMeter}. */
  public MemoryReservation createReservation() {
    return new Reservation();
  }

  /**
   * Reserves a working set of background work, at most half the pool. It waits until queries have
   * released enough, and meanwhile they spill as if it were reserved. If queries hold little memory
   * and it still does not fit, waiting cannot help, and the reservation is empty.
   */
  public MemoryReservation awaitReservation(long workingBytes) {
    return awaitReservation(workingBytes, _ -> true);
  }

  /**
   * Like the other {@code awaitReservation}. At each poll, {@code continuesWait} gets the
   * nanoseconds so far. If it returns false, the reservation may be empty.
   */
  public MemoryReservation awaitReservation(long workingBytes, LongPredicate continuesWait) {
    long startNanos = System.nanoTime();
    long bytes = Math.min(workingBytes, limitBytes / 2);
    long maxBytes = (long) (limitBytes * BACKGROUND_FRACTION);
    Reservation reservation = new Reservation();
    root.awaitedBytes.addAndGet(bytes);
    try {
      boolean mayWait = true;
      while (!reservation.resizeWithin(bytes, maxBytes, maxBytes) && mayWait) {
        sleepUntilNextPoll();
        synchronized (root) {
          mayWait = root.grantedBytes > limitBytes * MIN_AWAITED_FRACTION;
        }
        mayWait = mayWait && continuesWait.test(System.nanoTime() - startNanos);
      }
      return reservation;
    } finally {
      root.awaitedBytes.addAndGet(-bytes);
    }
  }

  /** Returns whether background work of {@code workingBytes} fits the headroom that it may use. */
  public boolean fitsBesideQueries(long workingBytes) {
    return workingBytes <= limitBytes * (BACKGROUND_FRACTION - SPILLABLE_FRACTION);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    synchronized (root) {
      return usedBytes;
    }
  }

  /** Returns the used bytes without those of the cache. */
  public long getReservedBytes() {
    synchronized (root) {
      return usedBytes - cacheBytes;
    }
  }

  /** Returns the used bytes, up to the size at which operators spill. */
  public long getUsedSpillableBytes() {
    return Math.min(getUsedBytes(), spillableLimitBytes);
  }

  /** Returns the largest use since the last call, and starts a new interval. */
  public long takePeakBytes() {
    synchronized (root) {
      long peak = peakBytes;
      peakBytes = usedBytes;
      return peak;
    }
  }

  /** Returns a grant's memory to its pool. Its reservations must not be used afterwards. */
  public void releaseAll() {
    synchronized (root) {
      root.addBytes(-usedBytes);
      root.grantedBytes -= usedBytes;
      usedBytes = 0;
      setBorrowedBytes(0);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Pools have identity.
  private boolean isGrant() {
    return root != this;
  }

  private static boolean hasHeapRoom(long oldBytes, long newBytes) {
    return newBytes / HEAP_CHECK_BYTES <= oldBytes / HEAP_CHECK_BYTES
        || HeapGuard.hasRoom(newBytes - oldBytes);
  }

  private long getSmallQueryBytes() {
    return isGrant() ? (long) (limitBytes * SMALL_QUERY_FRACTION) : 0;
  }

  private void setBorrowedBytes(long newBytes) {
    root.borrowedBytes += newBytes - borrowedBytes;
    borrowedBytes = newBytes;
  }

  private void addBytes(long deltaBytes) {
    usedBytes += deltaBytes;
    peakBytes = Math.max(peakBytes, usedBytes);
  }

  private final class Reservation implements MemoryReservation {
    private final WorkMeter meter = WorkMeter.getCurrent();
    private volatile long bytes;

    @Override
    public boolean tryResize(long newBytes) {
      long oldBytes = bytes;
      if (!tryResizeSpillable(newBytes)) {
        return false;
      }
      if (hasHeapRoom(oldBytes, newBytes)) {
        return true;
      }
      resize(oldBytes);
      return false;
    }

    @Override
    public boolean tryResizeBriefly(long newBytes) {
      return resizeWithin(newBytes, limitBytes, limitBytes);
    }

    @Override
    public boolean tryResizeOptional(long newBytes) {
      long rootBytes = root.spillableLimitBytes - root.awaitedBytes.get();
      return retryAfterCacheEviction(
              newBytes, rootBytes, root.optionalReclaimer, () -> applyOptional(newBytes, rootBytes))
          == 0;
    }

    @Override
    public boolean tryResizeWithoutPreemption(long newBytes) {
      return resizeWithin(
          newBytes, spillableLimitBytes, root.spillableLimitBytes - root.awaitedBytes.get());
    }

    @Override
    public boolean tryResizeWorkingSet(long newBytes) {
      long maxBytes = limitBytes - getSmallQueryBytes();
      return resizeWithin(newBytes, maxBytes, maxBytes);
    }

    @Override
    public boolean tryResizeInHeadroom(long newBytes) {
      return resizeWithin(newBytes, spillableLimitBytes, limitBytes - getSmallQueryBytes());
    }

    @Override
    public void resize(long newBytes) {
      long keptBytes = getSmallQueryBytes();
      boolean isSmall = getUsedBytes() - bytes + newBytes <= 2 * keptBytes;
      long maxBytes = isSmall ? limitBytes : limitBytes - keptBytes;
      // A small query outwaits the large ones, which release their memory when they fail.
      int maxPollCount = WORKING_SET_POLL_COUNT * (isSmall ? 5 : 1);
      for (int pollCount = 0; !resizeWithin(newBytes, maxBytes, maxBytes); pollCount++) {
        if (newBytes > maxBytes || pollCount == maxPollCount) {
          throw new TrivetException(
              SqlState.OUT_OF_MEMORY,
              "out of memory: an operator needs %d bytes, and %d of memory_bytes = %d are in use"
                  .formatted(newBytes, root.getUsedBytes(), limitBytes));
        }
        if (!queryReclaimer.tryReclaimBytes(newBytes - bytes)) {
          sleepUntilNextPoll();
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

    private boolean tryResizeSpillable(long newBytes) {
      long missingBytes;
      do {
        long rootBytes = root.spillableLimitBytes - root.awaitedBytes.get();
        missingBytes = applyAfterCacheEviction(newBytes, spillableLimitBytes, rootBytes);
        if (missingBytes == 0 || tryBorrowHeadroom(newBytes)) {
          return true;
        }
      } while (missingBytes > 0 && queryReclaimer.tryReclaimBytes(missingBytes));
      return false;
    }

    private long applyOptional(long newBytes, long rootBytes) {
      synchronized (root) {
        return root.grantedBytes + newBytes - bytes > rootBytes / 2
            ? -1
            : apply(newBytes, spillableLimitBytes / 2, rootBytes);
      }
    }

    private boolean tryBorrowHeadroom(long newBytes) {
      long rootBytes = limitBytes - getSmallQueryBytes();
      return retryAfterCacheEviction(
              newBytes, rootBytes, root.reclaimer, () -> applyBorrowed(newBytes, rootBytes))
          == 0;
    }

    /** Bounded for each grant and for all together, because working sets need the rest. */
    private long applyBorrowed(long newBytes, long rootBytes) {
      long smallBytes = getSmallQueryBytes();
      synchronized (root) {
        long deltaBytes = newBytes - bytes;
        if (usedBytes + deltaBytes > smallBytes
            || root.borrowedBytes + deltaBytes > 2 * smallBytes) {
          return -1;
        }
        long missingBytes = apply(newBytes, spillableLimitBytes, rootBytes);
        if (missingBytes == 0) {
          setBorrowedBytes(borrowedBytes + deltaBytes);
        }
        return missingBytes;
      }
    }

    private boolean resizeWithin(long newBytes, long grantBytes, long rootBytes) {
      return applyAfterCacheEviction(newBytes, grantBytes, rootBytes) == 0;
    }

    private long applyAfterCacheEviction(long newBytes, long grantBytes, long rootBytes) {
      return retryAfterCacheEviction(
          newBytes, rootBytes, root.reclaimer, () -> apply(newBytes, grantBytes, rootBytes));
    }

    /** {@code attempt} returns the same values as {@link #apply}. */
    private long retryAfterCacheEviction(
        long newBytes, long rootBytes, @Nullable LongPredicate cache, LongSupplier attempt) {
      long missingBytes = attempt.getAsLong();
      // Another lane or a scan may take the released bytes first.
      for (boolean hasReleased = true; missingBytes > 0 && cache != null && hasReleased; ) {
        if (root.getReservedBytes() + newBytes - bytes > rootBytes) {
          break; // Even an empty cache would leave too little.
        }
        hasReleased = cache.test(missingBytes);
        missingBytes = attempt.getAsLong();
      }
      return missingBytes;
    }

    /** Returns 0 on success, the bytes that the root pool lacks, or -1 if the grant is used up. */
    private long apply(long newBytes, long grantBytes, long rootBytes) {
      synchronized (root) {
        long deltaBytes = newBytes - bytes;
        boolean isGrant = isGrant();
        if (deltaBytes > 0 && isGrant && usedBytes + deltaBytes > grantBytes) {
          return -1;
        }
        long missingBytes = root.getReservedBytes() + deltaBytes - rootBytes;
        if (missingBytes <= 0) {
          missingBytes =
              root.usedBytes + deltaBytes - Math.max(rootBytes, getCacheableBytes(limitBytes));
        }
        if (deltaBytes > 0 && missingBytes > 0) {
          return missingBytes;
        }
        root.addBytes(deltaBytes);
        if (isGrant) {
          addBytes(deltaBytes);
          root.grantedBytes += deltaBytes;
          setBorrowedBytes(Math.clamp(usedBytes, 0, borrowedBytes));
        }
        meter.addMemoryBytes(deltaBytes);
        bytes = newBytes;
        return 0;
      }
    }
  }

  private static void sleepUntilNextPoll() {
    try (WorkMeter.Activation _ = WorkMeter.suspendCurrent(Wait.MEMORY)) {
      Clock.getSystemClock().sleep(POLL_INTERVAL);
    }
  }
}
