package dev.trivet.loader;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.trivet.io.Futures;

/** The heap that the threads of all concurrent loads of a process share. */
final class WriterBudget {
  /** The rest is for the caller's objects and the collector's free space. */
  private static final double HEAP_FRACTION = 0.8;

  static final WriterBudget PROCESS =
      new WriterBudget((long) (Runtime.getRuntime().maxMemory() * HEAP_FRACTION));

  private final long totalBytes;

  @GuardedBy("this")
  private long reservedBytes;

  WriterBudget(long totalBytes) {
    this.totalBytes = totalBytes;
  }

  /**
   * Reserves {@code threadBytes} for each of up to {@code maxThreadCount} threads, and returns
   * their count. It waits until one fits, or until no other load runs.
   */
  synchronized int reserveThreads(int maxThreadCount, long threadBytes) {
    try {
      while (reservedBytes > 0 && reservedBytes + threadBytes > totalBytes) {
        wait();
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    int threadCount = Math.clamp((totalBytes - reservedBytes) / threadBytes, 1, maxThreadCount);
    reservedBytes += threadCount * threadBytes;
    return threadCount;
  }

  synchronized void releaseThreads(int threadCount, long threadBytes) {
    reservedBytes -= threadCount * threadBytes;
    notifyAll();
  }
}
