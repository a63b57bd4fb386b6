package dev.trivet.io.network;

import dev.trivet.io.Clock;
import dev.trivet.io.Stopwatch;
import dev.trivet.io.Usage;

/**
 * Measures a real link by the bytes that its sockets accept while it is saturated. One slow
 * receiver also causes a backlog, so the link counts as saturated only while most of the
 * connections that carry exchanges have one.
 */
final class BacklogMeter {
  /** A shorter backlog is a burst, or a receiver that waited for a core. */
  private static final double MIN_PERIOD_SECONDS = 0.1;

  /** Sockets that accept nothing for this long lead to a frozen peer or a cut path. */
  private static final double STALL_SECONDS = 1;

  private final Clock clock;
  private final Stopwatch saturation = new Stopwatch();
  private int connectionCount;
  private int backlogCount;
  private long periodStartNanos;
  private long lastWriteNanos;
  private long periodBytes;
  private long writtenBytes;
  private Usage usage = Usage.NONE;

  BacklogMeter(Clock clock) {
    this.clock = clock;
  }

  /** Adds to the number of connections, and to the number of those that have a backlog. */
  synchronized void addCounts(int connectionDelta, int backlogDelta) {
    boolean wasSaturated = isSaturated();
    connectionCount += connectionDelta;
    backlogCount += backlogDelta;
    if (!wasSaturated && isSaturated()) {
      startPeriod();
    }
    saturation.setRunning(isSaturated(), clock.getNanoTime());
  }

  synchronized long getSaturatedNanos() {
    return saturation.getElapsedNanos(clock.getNanoTime());
  }

  synchronized int getConnectionCount() {
    return connectionCount;
  }

  synchronized long getWrittenBytes() {
    return writtenBytes;
  }

  synchronized void addWrittenBytes(long bytes) {
    writtenBytes += bytes;
    if (!isSaturated()) {
      return;
    }
    periodBytes += bytes;
    double seconds = clock.getSecondsSince(periodStartNanos);
    if (clock.getSecondsSince(lastWriteNanos) >= STALL_SECONDS) {
      startPeriod();
    } else if (seconds >= MIN_PERIOD_SECONDS) {
      usage = usage.add(new Usage(periodBytes, seconds));
      startPeriod();
    }
    lastWriteNanos = clock.getNanoTime();
  }

  /** Returns the totals of the saturated periods since the last call. */
  synchronized Usage takeUsage() {
    Usage taken = usage;
    usage = Usage.NONE;
    return taken;
  }

  private boolean isSaturated() {
    return 2 * backlogCount > connectionCount;
  }

  private void startPeriod() {
    periodStartNanos = clock.getNanoTime();
    lastWriteNanos = periodStartNanos;
    periodBytes = 0;
  }
}
