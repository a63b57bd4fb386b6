package dev.trivet.storage.file;

import dev.trivet.io.Futures;
import dev.trivet.io.Sizing;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;

/** Limits the column and sort buffers of all the files that a worker writes at once. */
public final class WriteMemory {
  private static final int PERMIT_BYTES = 1 << 10;

  private final int permitCount;
  private final LongFunction<Runnable> awaitMemory;

  /** Not fair, so that a small load passes the large ones that wait. */
  private final Semaphore permits;

  public WriteMemory(Sizing sizing, LongFunction<Runnable> awaitMemory) {
    this.awaitMemory = awaitMemory;
    permitCount = Math.clamp(sizing.getFileWriteMemoryBytes() / PERMIT_BYTES, 1, Integer.MAX_VALUE);
    permits = new Semaphore(permitCount);
  }

  /** Waits for {@code bytes} of the limit and of the memory pool, and runs {@code task}. */
  public void runWithMemory(long bytes, Runnable task) {
    int count = Math.clamp(bytes / PERMIT_BYTES, 0, permitCount);
    Futures.acquirePermits(permits, count);
    try {
      Runnable releaseMemory = awaitMemory.apply(bytes);
      try {
        task.run();
      } finally {
        releaseMemory.run();
      }
    } finally {
      permits.release(count);
    }
  }
}
