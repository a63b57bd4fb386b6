package dev.trivet.cluster;

import dev.trivet.io.Clock;
import java.time.Duration;
import java.util.function.Supplier;

/** The system's clock, with {@code skew} added to the time of day. */
record SkewedClock(Supplier<Duration> skew) implements Clock {
  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMillis() {
    return getEpochMicros() / 1000;
  }

  @Override
  public long getEpochMicros() {
    return Clock.getSystemClock().getEpochMicros() + 1000 * skew.get().toMillis();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    Clock.getSystemClock().schedule(delayNanos, task);
  }
}
