package dev.trivet.io.disk;

import dev.trivet.io.Clock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Skips over sleeps, and can hold the disk's thread while a test queues its requests. */
public final class SkippingClock implements Clock {
  final AtomicLong nowNanos = new AtomicLong();
  volatile CompletableFuture<Void> resumption = CompletableFuture.completedFuture(null);

  @Override
  public long getNanoTime() {
    if (Thread.currentThread().getName().equals("disk-io")) {
      resumption.join();
    }
    return nowNanos.get();
  }

  @Override
  public long getEpochMillis() {
    return nowNanos.get() / 1_000_000;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    nowNanos.addAndGet(delayNanos);
    task.run();
  }
}
