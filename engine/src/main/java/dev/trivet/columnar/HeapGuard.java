package dev.trivet.columnar;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the buffers of {@link HeapAccount}s from exhausting the JVM's heap. Once the old generation
 * may be full it collects the garbage, and if too little is free then, fails the largest account.
 * The young generation remains as the margin for allocations that no account sees.
 */
public final class HeapGuard {
  /** An account of up to this size is never failed and never waits. */
  private static final long SMALL_ACCOUNT_BYTES = 1 << 20;

  private static final long RELEASE_POLL_NANOS = 20_000_000;
  private static final int MAX_RELEASE_POLL_COUNT = 50;

  /**
   * A refusal lasts this many times as long as its collection, which bounds their share of time.
   */
  private static final int REFUSAL_DURATION_FACTOR = 5;

  /** Only old generations support usage thresholds. */
  private static final List<MemoryPoolMXBean> OLD_GENERATION =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** What stays free for the young generation: a fifth of a small heap, and less of a large one. */
  private static final long MARGIN_BYTES = Math.clamp(512L << 20, HEAP_BYTES / 32, HEAP_BYTES / 5);

  /** Accounts that hold less in all fit the young generation, however full the old one is. */
  private static final long UNGUARDED_BYTES = MARGIN_BYTES / 8 * 5;

  private static final long CAPACITY_BYTES =
      Math.min(
          HEAP_BYTES - MARGIN_BYTES,
          OLD_GENERATION.stream()
              .mapToLong(pool -> pool.getUsage().getMax())
              .max()
              .orElse(HEAP_BYTES));

  private static final long OLD_COLLECTION_BYTES = CAPACITY_BYTES - MARGIN_BYTES / 13;

  /**
   * Higher, since it also counts the buffers in the young generation, most of which are garbage.
   */
  private static final long COLLECTION_BYTES = HEAP_BYTES - MARGIN_BYTES / 4 * 3;

  /** The distance to {@link #OLD_COLLECTION_BYTES} bounds the frequency of collections. */
  private static final long MAX_LIVE_BYTES = CAPACITY_BYTES - MARGIN_BYTES / 8 * 3;

  private static final Set<HeapAccount> LARGE_ACCOUNTS =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
  private static final ReentrantLock COLLECTION_LOCK = new ReentrantLock();

  /** The bytes admitted since the last collection, which clears {@link #collectionMarker}. */
  private static final AtomicLong YOUNG_BYTES = new AtomicLong();

  private static volatile WeakReference<Object> collectionMarker = new WeakReference<>(null);

  /** The {@link System#nanoTime} until which {@link #hasRoom} repeats its last refusal. */
  private static volatile long refusalEndNanos = System.nanoTime();

  private HeapGuard() {}

  /**
   * Returns whether the heap has room for {@code bytes} more of an operator that could spill
   * instead. It does, unless something holds far more than its pool was charged.
   */
  public static boolean hasRoom(long bytes) {
    if (getOldGenerationBytes() + bytes <= OLD_COLLECTION_BYTES) {
      return true;
    }
    COLLECTION_LOCK.lock();
    try {
      long startNanos = System.nanoTime();
      if (startNanos - refusalEndNanos < 0 || bytes > MAX_LIVE_BYTES) {
        return false;
      }
      if (getOldGenerationBytes() + bytes <= MAX_LIVE_BYTES
          || measureLiveBytes() + bytes <= MAX_LIVE_BYTES) {
        return true;
      }
      refusalEndNanos = startNanos + (System.nanoTime() - startNanos) * REFUSAL_DURATION_FACTOR;
      return false;
    } finally {
      COLLECTION_LOCK.unlock();
    }
  }

  /** Returns once the heap has room for {@code bytes}, or throws OUT_OF_MEMORY. */
  static void admitBytes(@Nullable HeapAccount requester, long bytes) {
    boolean isLarge = requester == null || requester.getHeldBytes() + bytes > SMALL_ACCOUNT_BYTES;
    if (isLarge && requester != null) {
      LARGE_ACCOUNTS.add(requester);
    }
    if (isLarge && (mayBeFull(bytes) || COLLECTION_LOCK.isLocked())) {
      try {
        COLLECTION_LOCK.lockInterruptibly();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new TrivetException(SqlState.QUERY_CANCELED, "canceling statement", e);
      }
      try {
        freeHeap(requester, bytes);
        YOUNG_BYTES.addAndGet(bytes);
      } finally {
        COLLECTION_LOCK.unlock();
      }
    } else {
      YOUNG_BYTES.addAndGet(bytes);
    }
  }

  private static boolean mayBeFull(long bytes) {
    if (collectionMarker.refersTo(null)) {
      markCollection();
    }
    long usedBytes = bytes + getOldGenerationBytes();
    return (usedBytes > OLD_COLLECTION_BYTES || usedBytes + YOUNG_BYTES.get() > COLLECTION_BYTES)
        && isGuarded(bytes, HeapAccount::getHeldBytes);
  }

  private static long getOldGenerationBytes() {
    long usedBytes = 0;
    for (MemoryPoolMXBean pool : OLD_GENERATION) {
      usedBytes += pool.getUsage().getUsed();
    }
    return usedBytes;
  }

  private static boolean isGuarded(long bytes, ToLongFunction<HeapAccount> accountBytes) {
    return bytes + Stream.of(listAccounts()).mapToLong(accountBytes).sum() > UNGUARDED_BYTES;
  }

  private static HeapAccount[] listAccounts() {
    return LARGE_ACCOUNTS.toArray(new HeapAccount[0]);
  }

  private static void freeHeap(@Nullable HeapAccount requester, long bytes) {
    if (!mayBeFull(bytes)) {
      return;
    }
    for (int pollCount = 0;
        measureLiveBytes() + bytes > MAX_LIVE_BYTES
            && isGuarded(bytes, HeapAccount::countLiveBytes);
        pollCount++) {
      long requesterBytes = bytes + (requester == null ? 0 : requester.countLiveBytes());
      if (pollCount == MAX_RELEASE_POLL_COUNT || !failLargerAccount(requesterBytes)) {
        TrivetException error = createError(requesterBytes);
        if (requester != null) {
          requester.fail(error);
        }
        throw error;
      }
      LockSupport.parkNanos(RELEASE_POLL_NANOS);
    }
  }

  private static long measureLiveBytes() {
    System.gc();
    markCollection();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static void markCollection() {
    collectionMarker = new WeakReference<>(new Object());
    YOUNG_BYTES.set(0);
  }

  /** Fails the largest account if it holds more than {@code minBytes}; returns whether it did. */
  private static boolean failLargerAccount(long minBytes) {
    HeapAccount largest = null;
    long largestBytes = Math.max(minBytes, SMALL_ACCOUNT_BYTES);
    for (HeapAccount account : listAccounts()) {
      long bytes = account.countLiveBytes();
      if (bytes > largestBytes) {
        largest = account;
        largestBytes = bytes;
      }
    }
    if (largest != null) {
      largest.fail(createError(largestBytes));
    }
    return largest != null;
  }

  private static TrivetException createError(long accountBytes) {
    return new TrivetException(
        SqlState.OUT_OF_MEMORY,
        "out of memory: the statement needs %d bytes of row buffers on a node whose heap of %d bytes is full"
            .formatted(accountBytes, HEAP_BYTES));
  }
}
