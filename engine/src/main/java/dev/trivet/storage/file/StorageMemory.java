package dev.trivet.storage.file;

import dev.trivet.io.Sizing;
import java.util.function.LongPredicate;

/** Reports the memory of indexes and staged rows to the worker's pool. */
public final class StorageMemory {
  private final Sizing sizing;
  private final LongPredicate resizeReservation;
  private long usedBytes;

  public StorageMemory(Sizing sizing, LongPredicate resizeReservation) {
    this.sizing = sizing;
    this.resizeReservation = resizeReservation;
  }

  public Sizing getSizing() {
    return sizing;
  }

  /** Records a change in use, which may be negative. Returns false if the pool has no room. */
  public synchronized boolean addBytes(long bytes) {
    usedBytes += bytes;
    return resizeReservation.test(usedBytes);
  }
}
