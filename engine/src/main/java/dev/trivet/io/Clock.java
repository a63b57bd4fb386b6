package dev.trivet.io;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Time and timers. Tests inject a clock that they advance themselves. */
public interface Clock {
  /** Returns the real clock. Its timers share one daemon thread. */
  static Clock getSystemClock() {
    return SystemClock.INSTANCE;
  }

  /** Returns monotonic nanoseconds from an arbitrary origin. */
  long getNanoTime();

  /** Returns milliseconds since the Unix epoch. */
  long getEpochMillis();

  /** Returns microseconds since the Unix epoch. */
  default long getEpochMicros() {
    return getEpochMillis() * 1000;
  }

  /** Runs {@code task}, which must not block, after at least {@code delayNanos}. */
  void schedule(long delayNanos, Runnable task);

  /** Blocks for {@code duration}. Interruption throws QUERY_CANCELED. */
  default void sleep(Duration duration) {
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    schedule(duration.toNanos(), () -> elapsed.complete(null));
    Futures.await(elapsed);
  }

  /** Returns the seconds since {@code startNanos}, a value of {@link #getNanoTime}. */
  default double getSecondsSince(long startNanos) {
    return (getNanoTime() - startNanos) / 1e9;
  }
}
