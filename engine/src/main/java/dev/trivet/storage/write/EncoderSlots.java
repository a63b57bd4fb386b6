package dev.trivet.storage.write;

import dev.trivet.io.Futures;
import dev.trivet.io.Sizing;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;

/** Limits the row groups that a worker encodes at once, by its cores and its free memory. */
public final class EncoderSlots {
  private static final long MEMORY_BYTES_PER_ENCODER = 48_000_000;

  private final int slotCount;
  private final Semaphore slots;
  private final LongFunction<Runnable> awaitMemory;

  public EncoderSlots(Sizing sizing, LongFunction<Runnable> awaitMemory) {
    this.awaitMemory = awaitMemory;
    slotCount = Math.clamp(sizing.memoryBytes() / MEMORY_BYTES_PER_ENCODER, 1, sizing.laneCount());
    slots = new Semaphore(slotCount, true);
  }

  int getSlotCount() {
    return slotCount;
  }

  /**
   * Takes a slot with {@code workingBytes} of memory, and returns the action that releases both.
   */
  Runnable acquireSlot(long workingBytes) {
    Futures.acquirePermits(slots, 1);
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
