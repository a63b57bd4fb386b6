package dev.trivet.io.disk;

import dev.trivet.io.Clock;
import java.time.Duration;

/** The size of a node's temporary files, and its recent maximum. Thread-safe. */
public final class TemporaryUsage {
  /** A deleted file keeps its blocks until its requests end and the file system frees them. */
  static final Duration PEAK_INTERVAL = Duration.ofSeconds(2);

  private final Clock clock;
  private long usedBytes;
  private long peakBytes;
  private long previousPeakBytes;
  private long intervalStartNanos;

  public TemporaryUsage(Clock clock) {
    this.clock = clock;
    intervalStartNanos = clock.getNanoTime();
  }

  /** {@code byteCount} is positive before a write, and negative before a deletion. */
  public synchronized void addBytes(long byteCount) {
    advanceInterval();
    usedBytes += byteCount;
    peakBytes = Math.max(peakBytes, usedBytes);
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the maximum size over the last one to two times {@link #PEAK_INTERVAL}. */
  public synchronized long getRecentPeakBytes() {
    advanceInterval();
    return Math.max(peakBytes, previousPeakBytes);
  }

  private void advanceInterval() {
    long intervalCount = (clock.getNanoTime() - intervalStartNanos) / PEAK_INTERVAL.toNanos();
    if (intervalCount > 0) {
      previousPeakBytes = intervalCount == 1 ? peakBytes : usedBytes;
      peakBytes = usedBytes;
      intervalStartNanos += intervalCount * PEAK_INTERVAL.toNanos();
    }
  }
}
