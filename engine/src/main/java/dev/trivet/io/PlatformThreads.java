package dev.trivet.io;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads for blocking calls that would stall the carrier of a virtual thread. */
public final class PlatformThreads {
  private PlatformThreads() {}

  /** Returns an executor of platform threads that end when they are idle. */
  public static ExecutorService createExecutor(String threadName, int threadCount) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(threadName).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  /**
   * Cancels the queued tasks of {@code executor}, and interrupts the running ones. It returns at
   * once, although the interruption of a thread in a stalled file system blocks.
   */
  public static void cancelTasks(ExecutorService executor) {
    Thread.startVirtualThread(
        () -> {
          for (Runnable task : executor.shutdownNow()) {
            if (task instanceof Future<?> future) {
              future.cancel(false);
            }
          }
        });
  }
}
