package dev.trivet.worker;

import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.MemoryReservation;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The memory of section copies, which no query may delay. If the pool is full, one file at a time
 * is written from the heap's margin beyond the pool. A preemption would not suffice: a query whose
 * operators cannot spill needs the same memory after its restart.
 */
final class CopyMemory {
  private final MemoryPool pool;
  private final Semaphore marginPermit = new Semaphore(1);

  CopyMemory(MemoryPool pool) {
    this.pool = pool;
  }

  /** Waits for {@code bytes} of the pool or for the margin, and returns the release action. */
  Runnable awaitMemory(long bytes) {
    AtomicBoolean usesMargin = new AtomicBoolean();
    MemoryReservation reservation =
        pool.awaitReservation(
            bytes,
            _ -> {
              usesMargin.set(marginPermit.tryAcquire());
              return !usesMargin.get();
            });
    return () -> {
      reservation.close();
      if (usesMargin.get()) {
        marginPermit.release();
      }
    };
  }
}
