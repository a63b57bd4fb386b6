package dev.trivet.storage.file;

import dev.trivet.io.Futures;
import dev.trivet.io.Sizing;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;

/** Limits the column and sort buffers of all the files that a worker writes at once. */
public final class WriteMemory {
  /** Reserved memory, and the action that releases it. */
  public record Allocation(long bytes, Runnable release) {}

  /** Supplies memory for buffers that can shrink. */
  public interface Source {
    /**
     * Waits for {@code bytes}. While queries hold those, it may reserve as few as {@code minBytes}.
     */
    Allocation awaitMemory(long bytes, long minBytes);
  }

  private static final int PERMIT_BYTES = 1 << 10;

  private final int permitCount;
  private final Source source;

  /** Not fair, so that a small load passes the large ones that wait. */
  private final Semaphore permits;

  public WriteMemory(Sizing sizing, LongFunction<Runnable> awaitMemory) {
    this(sizing, (bytes, _) -> new Allocation(bytes, awaitMemory.apply(bytes)));
  }

  public WriteMemory(Sizing sizing, Source source) {
    this.source = source;
    permitCount = Math.clamp(sizing.getFileWriteMemoryBytes() / PERMIT_BYTES, 1, Integer.MAX_VALUE);
    permits = new Semaphore(permitCount);
  }

  /** Waits for {@code bytes} of the limit and of the memory pool, and runs {@code task}. */
  public void runWithMemory(long bytes, Runnable task) {
    runWithMemory(bytes, bytes, _ -> task.run());
  }

  /**
   * Like the other {@code runWithMemory}. {@code task} gets the reserved bytes, at least {@code
   * minBytes}.
   */
  public void runWithMemory(long bytes, long minBytes, LongConsumer task) {
    int count = Math.clamp(bytes / PERMIT_BYTES, 0, permitCount);
    Futures.acquirePermits(permits, count);
    try {
      Allocation allocation = source.awaitMemory(bytes, minBytes);
      try {
        task.accept(allocation.bytes);
      } finally {
        allocation.release.run();
      }
    } finally {
      permits.release(count);
    }
  }
}
