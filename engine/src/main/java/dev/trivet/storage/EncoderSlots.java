package dev.trivet.storage;

import dev.trivet.io.Futures;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Limits the row groups that a worker encodes at once, by its cores and its free memory. */
final class EncoderSlots {
  private static final long MEMORY_BYTES_PER_ENCODER = 48_000_000;

  private final Semaphore slots;
  private final LongFunction<Runnable> awaitMemory;

  EncoderSlots(long workerBytes, LongFunction<Runnable> awaitMemory) {
    this.awaitMemory = awaitMemory;
    int coreCount = Runtime.getRuntime().availableProcessors();
    slots = new Semaphore(Math.clamp(workerBytes / MEMORY_BYTES_PER_ENCODER, 1, coreCount), true);
  }

  /**
   * Takes a slot with {@code workingBytes} of memory, and returns the action that releases both.
   *
   * @param mayWait false for a caller that holds a slot, since two such callers could deadlock
   * @return null if no slot is free and {@code mayWait} is false
   */
  @Nullable Runnable acquireSlot(long workingBytes, boolean mayWait) {
    try {
      if (!slots.tryAcquire(mayWait ? Long.MAX_VALUE : 0, TimeUnit.NANOSECONDS)) {
        return null;
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    try {
      Runnable releaseMemory = awaitMemory.apply(workingBytes);
      return () -> {
        releaseMemory.run();
        slots.release();
      };
    } catch (RuntimeException e) {
      slots.release();
      throw e;
    }
  }
}
