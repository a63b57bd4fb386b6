package dev.trivet.worker;

import dev.trivet.io.Clock;
import java.time.Duration;

/**
 * Whether the loads for which a query was preempted still need its memory. That lasts from the
 * preemption until no load has written a large file for {@code idleTimeout}, so that consecutive
 * loads do not each restart the query.
 */
final class LoadDemand {
  private final Clock clock;
  private final Duration idleTimeout;
  private boolean isActive;
  private int writeCount;
  private long lastUseNanos;

  LoadDemand(Clock clock, Duration idleTimeout) {
    this.clock = clock;
    this.idleTimeout = idleTimeout;
  }

  synchronized void recordPreemption() {
    isActive = true;
    lastUseNanos = clock.getNanoTime();
  }

  /** Call when a load has reserved more memory than queries always leave free. */
  synchronized void beginWrite() {
    expireIfIdle();
    writeCount++;
  }

  synchronized void endWrite() {
    writeCount--;
    lastUseNanos = clock.getNanoTime();
  }

  synchronized boolean isActive() {
    expireIfIdle();
    return isActive;
  }

  private void expireIfIdle() {
    isActive &= writeCount > 0 || clock.getNanoTime() - lastUseNanos < idleTimeout.toNanos();
  }
}
