package dev.trivet.coordinator.membership;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides from unanswered pings that a worker has stalled. Its ping must be far older than two
 * kinds of recent delay: common ones, which an overloaded host or link causes for many workers and
 * which are forgotten in seconds, and outliers of a single worker, which are remembered for
 * minutes.
 */
final class PingTracker {
  static final int TICKS_PER_FAILURE_TIMEOUT = 24;
  static final int OUTLIER_HALF_LIFE_TICKS = 20 * TICKS_PER_FAILURE_TIMEOUT;
  static final int INITIAL_TIMEOUT_TICKS = 12;

  /** A lone healthy worker of 240 on saturated hosts has taken up to 5 ticks to answer. */
  static final int MIN_TIMEOUT_TICKS = 8;

  private static final int COMMON_HALF_LIFE_TICKS = 8;
  private static final int PING_INTERVAL_TICKS = 2;
  private static final int TIMEOUT_PER_DELAY = 2;

  /** Keeps the timeout after one worker's long pause at two thirds of the failure timeout. */
  private static final int MAX_OUTLIER_DELAY_TICKS = 8;

  private final Map<String, Long> startTicks = new HashMap<>();
  private final Set<String> stalledIds = new HashSet<>();
  private double commonDelayTicks;

  private double outlierDelayTicks = (double) INITIAL_TIMEOUT_TICKS / TIMEOUT_PER_DELAY;
  private long tick;
  private long stallCount;

  /** Advances time, and returns the worker that stalls with this tick. */
  synchronized Optional<String> advanceTick() {
    tick++;
    decayDelays();
    List<Map.Entry<String, Long>> oldest =
        startTicks.entrySet().stream().sorted(Map.Entry.comparingByValue()).limit(2).toList();
    if (oldest.size() == 2) {
      commonDelayTicks = Math.max(commonDelayTicks, (double) (tick - oldest.getLast().getValue()));
    }
    double timeoutTicks =
        Math.max(
            MIN_TIMEOUT_TICKS, TIMEOUT_PER_DELAY * Math.max(commonDelayTicks, outlierDelayTicks));
    if (oldest.isEmpty()
        || tick - oldest.getFirst().getValue() < timeoutTicks
        || !stalledIds.add(oldest.getFirst().getKey())) {
      return Optional.empty();
    }
    stallCount++;
    return Optional.of(oldest.getFirst().getKey());
  }

  /** Ages the recorded delays by one tick. */
  synchronized void decayDelays() {
    commonDelayTicks *= Math.pow(0.5, 1.0 / COMMON_HALF_LIFE_TICKS);
    outlierDelayTicks *= Math.pow(0.5, 1.0 / OUTLIER_HALF_LIFE_TICKS);
  }

  synchronized boolean arePingsDue() {
    return tick % PING_INTERVAL_TICKS == 0;
  }

  /** Returns false if the worker's previous ping is still unanswered. */
  synchronized boolean tryStartPing(String nodeId) {
    return startTicks.putIfAbsent(nodeId, tick) == null;
  }

  synchronized void endPing(String nodeId, boolean isAnswered) {
    Long startTick = startTicks.remove(nodeId);
    stalledIds.remove(nodeId);
    if (isAnswered
        && startTick != null
        && tick - startTick >= TIMEOUT_PER_DELAY * commonDelayTicks) {
      outlierDelayTicks =
          Math.max(
              outlierDelayTicks, Math.min(MAX_OUTLIER_DELAY_TICKS, (double) (tick - startTick)));
    }
  }

  synchronized boolean isStalled(String nodeId) {
    return stalledIds.contains(nodeId);
  }

  synchronized long getStallCount() {
    return stallCount;
  }
}
