package dev.trivet.storage;

import java.util.function.LongPredicate;

/** Reports the memory of indexes and staged rows to the worker's pool. */
final class StorageMemory {
  private final long workerBytes;
  private final LongPredicate resizeReservation;
  private long usedBytes;

  StorageMemory(long workerBytes, LongPredicate resizeReservation) {
    this.workerBytes = workerBytes;
    this.resizeReservation = resizeReservation;
  }

  /** Returns the size of the worker's whole pool. */
  long getWorkerBytes() {
    return workerBytes;
  }

  /** Records a change in use, which may be negative. Returns false if the pool has no room. */
  synchronized boolean addBytes(long bytes) {
    usedBytes += bytes;
    return resizeReservation.test(usedBytes);
  }
}
