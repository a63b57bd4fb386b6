package dev.trivet.io.network;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.trivet.io.Clock;
import dev.trivet.io.Usage;

/**
 * Measures a real link by the bytes that its sockets accept while it is saturated. One slow
 * receiver also causes a backlog, so the link counts as saturated only while most of the
 * connections that carry exchanges have one.
 */
public final class BacklogMeter {
  /** A shorter backlog is a burst, or a receiver that waited for a core. */
  private static final double MIN_PERIOD_SECONDS = 0.1;

  /** Sockets that accept nothing for this long lead to a frozen peer or a cut path. */
  private static final double STALL_SECONDS = 1;

  /** With two-way traffic, TCP's rate varies by a third from one second to the next. */
  private static final double MIN_SAMPLE_SECONDS = 3;

  private static final long RECENT_NANOS = 1_000_000_000;

  private final Clock clock;
  private volatile long saturatedNanos;

  @GuardedBy("this")
  private int connectionCount;

  @GuardedBy("this")
  private int backlogCount;

  @GuardedBy("this")
  private long periodStartNanos;

  @GuardedBy("this")
  private long lastWriteNanos;

  @GuardedBy("this")
  private long periodBytes;

  @GuardedBy("this")
  private long writtenBytes;

  @GuardedBy("this")
  private Usage usage = Usage.NONE;

  BacklogMeter(Clock clock) {
    this.clock = clock;
    saturatedNanos = clock.getNanoTime() - RECENT_NANOS;
  }

  /** Adds to the number of connections, and to the number of those that have a backlog. */
  public synchronized void addCounts(int connectionDelta, int backlogDelta) {
    boolean wasSaturated = isSaturated();
    connectionCount += connectionDelta;
    backlogCount += backlogDelta;
    if (!wasSaturated && isSaturated()) {
      startPeriod();
    }
  }

  synchronized int getConnectionCount() {
    return connectionCount;
  }

  synchronized int getBacklogCount() {
    return backlogCount;
  }

  /** Returns whether the link was saturated in the last second, or would have been if not paced. */
  boolean wasRecentlySaturated() {
    return clock.getNanoTime() - saturatedNanos < RECENT_NANOS;
  }

  /** Call when pacing delays a frame: such a backlog says nothing about the link's rate. */
  synchronized void discardPeriod() {
    startPeriod();
    saturatedNanos = periodStartNanos;
  }

  synchronized long getWrittenBytes() {
    return writtenBytes;
  }

  public synchronized void addWrittenBytes(long bytes) {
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
      saturatedNanos = periodStartNanos;
    }
    lastWriteNanos = clock.getNanoTime();
  }

  /**
   * Returns the totals of the saturated periods that it has not returned yet, once they are a
   * sample.
   */
  synchronized Usage takeUsage() {
    if (usage.busySeconds() < MIN_SAMPLE_SECONDS) {
      return Usage.NONE;
    }
    Usage taken = usage;
    usage = Usage.NONE;
    return taken;
  }

  @GuardedBy("this")
  private boolean isSaturated() {
    return 2 * backlogCount > connectionCount;
  }

  @GuardedBy("this")
  private void startPeriod() {
    periodStartNanos = clock.getNanoTime();
    lastWriteNanos = periodStartNanos;
    periodBytes = 0;
  }
}
