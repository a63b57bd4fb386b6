package dev.trivet.storage;

import dev.trivet.io.Sizing;
import java.util.function.LongPredicate;

/** Reports the memory of indexes and staged rows to the worker's pool. */
final class StorageMemory {
  private final Sizing sizing;
  private final LongPredicate resizeReservation;
  private long usedBytes;

  StorageMemory(Sizing sizing, LongPredicate resizeReservation) {
    this.sizing = sizing;
    this.resizeReservation = resizeReservation;
  }

  Sizing getSizing() {
    return sizing;
  }

  /** Records a change in use, which may be negative. Returns false if the pool has no room. */
  synchronized boolean addBytes(long bytes) {
    usedBytes += bytes;
    return resizeReservation.test(usedBytes);
  }
}
