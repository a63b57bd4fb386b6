package dev.trivet.coordinator.maintenance;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Measures for how long each coordinator has left polls unanswered. The time in which the leader
 * did not poll, because it was paused or busy, says nothing about them.
 */
final class SilenceTimer {
  private record Silence(long lastPollNanos, long durationNanos) {}

  private final LongSupplier getNanoTime;
  private final long maxPollIntervalNanos;
  private final long timeoutNanos;
  private final Map<String, Silence> silences = new HashMap<>();

  SilenceTimer(LongSupplier getNanoTime, Duration maxPollInterval, Duration timeout) {
    this.getNanoTime = getNanoTime;
    maxPollIntervalNanos = maxPollInterval.toNanos();
    timeoutNanos = timeout.toNanos();
  }

  void recordReply(String nodeId) {
    silences.remove(nodeId);
  }

  /** Records an unanswered poll, and returns whether the silence has reached the timeout. */
  boolean recordFailure(String nodeId) {
    long nowNanos = getNanoTime.getAsLong();
    Silence last = silences.getOrDefault(nodeId, new Silence(nowNanos, 0));
    long gapNanos = nowNanos - last.lastPollNanos;
    // During a long gap, the coordinator may have returned and opened new snapshots.
    long durationNanos =
        gapNanos > timeoutNanos + maxPollIntervalNanos
            ? 0
            : last.durationNanos + Math.min(gapNanos, maxPollIntervalNanos);
    silences.put(nodeId, new Silence(nowNanos, durationNanos));
    return durationNanos >= timeoutNanos;
  }
}
