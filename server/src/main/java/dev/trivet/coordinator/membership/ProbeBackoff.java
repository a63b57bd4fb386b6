package dev.trivet.coordinator.membership;

import java.time.Duration;
import java.util.function.LongSupplier;

/** A pause between probes that doubles each time. It starts over after a long time without one. */
final class ProbeBackoff {
  /** A probe occupies its resource for up to a second. */
  static final Duration MIN_DURATION = Duration.ofSeconds(5);

  private final long maxNanos;
  private final LongSupplier getNanoTime;
  private long durationNanos;
  private long endNanos;

  ProbeBackoff(Duration maxDuration, LongSupplier getNanoTime) {
    maxNanos = maxDuration.toNanos();
    this.getNanoTime = getNanoTime;
  }

  void startPause() {
    durationNanos = isRecent() ? Math.min(2 * durationNanos, maxNanos) : MIN_DURATION.toNanos();
    endNanos = getNanoTime.getAsLong() + durationNanos;
  }

  void resetPause() {
    durationNanos = 0;
  }

  boolean isPausing() {
    return durationNanos > 0 && getNanoTime.getAsLong() - endNanos < 0;
  }

  /** Returns whether a pause runs, or has ended less than the maximum duration ago. */
  boolean isRecent() {
    return durationNanos > 0 && getNanoTime.getAsLong() - endNanos <= maxNanos;
  }
}
