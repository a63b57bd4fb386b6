package dev.trivet.worker;

import dev.trivet.columnar.HeapGuard;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.io.Clock;
import dev.trivet.storage.file.WriteMemory.Allocation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the wait of write buffers for the memory of queries. After a timeout, a buffer takes its
 * {@link Part} of the heap's margin beyond the pool, and any rest from the pool's headroom.
 */
final class WriteMargin {
  /**
   * Serves one buffer at a time. A write holds buffers of several kinds, so each kind has a part.
   */
  static final class Part {
    private final long marginBytes;

    /** Guarded by the {@link WriteMargin}. */
    private boolean isInUse;

    Part(long marginBytes) {
      this.marginBytes = marginBytes;
    }
  }

  private final MemoryPool pool;
  private final Clock clock;
  private final long timeoutNanos;

  /** Until then the margin is available without a wait, so that a write waits only once. */
  private long reuseEndNanos;

  /** A check of a full heap collects the garbage, so none follows a refusal until then. */
  private long refusalEndNanos;

  WriteMargin(MemoryPool pool, Clock clock, Duration timeout) {
    this.pool = pool;
    this.clock = clock;
    timeoutNanos = timeout.toNanos();
    reuseEndNanos = clock.getNanoTime();
    refusalEndNanos = reuseEndNanos;
  }

  /**
   * Like the other {@code awaitMemory} for a buffer that cannot shrink, and returns the release
   * action.
   */
  Runnable awaitMemory(Part part, long bytes, LongConsumer reportWait) {
    return awaitMemory(part, bytes, bytes, reportWait).release();
  }

  /**
   * Waits for {@code bytes} of the pool or the margin. If the headroom lacks the rest, it reserves
   * only {@code part}, provided that has {@code minBytes}. At each poll, {@code reportWait} gets
   * the nanoseconds so far.
   */
  Allocation awaitMemory(Part part, long bytes, long minBytes, LongConsumer reportWait) {
    long startNanos = clock.getNanoTime();
    AtomicReference<@Nullable Allocation> margin = new AtomicReference<>();
    MemoryReservation reservation =
        pool.awaitReservation(
            bytes,
            waitNanos -> {
              reportWait.accept(waitNanos);
              margin.set(tryAcquireMargin(part, bytes, minBytes, startNanos));
              return margin.get() == null;
            });
    Allocation fromMargin = margin.get();
    if (fromMargin == null) {
      return new Allocation(bytes, reservation::close);
    }
    return new Allocation(
        fromMargin.bytes(),
        () -> {
          reservation.close();
          fromMargin.release().run();
        });
  }

  /** Returns null if the caller must wait. */
  private synchronized @Nullable Allocation tryAcquireMargin(
      Part part, long bytes, long minBytes, long startNanos) {
    long nowNanos = clock.getNanoTime();
    boolean isDue = nowNanos - startNanos >= timeoutNanos || nowNanos - reuseEndNanos < 0;
    if (part.isInUse || !isDue || nowNanos - refusalEndNanos < 0) {
      return null;
    }
    // Unlike the pool itself, a grant leaves the part that is kept for small queries.
    MemoryReservation rest = pool.createGrant(Long.MAX_VALUE).createReservation();
    long reservedBytes =
        rest.tryResizeWorkingSet(Math.max(0, bytes - part.marginBytes))
            ? bytes
            : Math.min(bytes, part.marginBytes);
    if (reservedBytes < minBytes) {
      return null;
    }
    if (!HeapGuard.hasRoom(reservedBytes)) {
      rest.close();
      refusalEndNanos = clock.getNanoTime() + timeoutNanos;
      return null;
    }
    part.isInUse = true;
    reuseEndNanos = clock.getNanoTime() + timeoutNanos;
    return new Allocation(reservedBytes, () -> releaseMargin(part, rest));
  }

  private synchronized void releaseMargin(Part part, MemoryReservation rest) {
    rest.close();
    part.isInUse = false;
    reuseEndNanos = clock.getNanoTime() + timeoutNanos;
  }
}
