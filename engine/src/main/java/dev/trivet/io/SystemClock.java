package dev.trivet.io;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operating system's clock, with timers on {@code timer}. */
public record SystemClock(ScheduledExecutorService timer) implements Clock {
  private static final Logger LOG = LoggerFactory.getLogger(SystemClock.class);

  static final SystemClock INSTANCE =
      new SystemClock(
          Executors.newSingleThreadScheduledExecutor(
              Thread.ofPlatform().name("timer").daemon().factory()));

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = timer.schedule(() -> runAndLogFailure(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  private static void runAndLogFailure(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOG.error("timer task failed", e);
    }
  }
}
