package dev.trivet.coordinator.membership;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides from unanswered pings that a worker has stalled. It must be an outlier twice: far slower
 * than any recent reply, and the only slow worker now, since an overloaded host or a fault of this
 * coordinator delays many.
 */
final class PingTracker {
  static final int TICKS_PER_FAILURE_TIMEOUT = 24;
  static final int HALF_LIFE_TICKS = 10 * TICKS_PER_FAILURE_TIMEOUT;
  static final int MIN_TIMEOUT_TICKS = 6;

  private static final int PING_INTERVAL_TICKS = 2;
  private static final int TIMEOUT_PER_SLOWEST_REPLY = 3;
  private static final double DECAY_PER_TICK = Math.pow(0.5, 1.0 / HALF_LIFE_TICKS);

  private final Map<String, Long> startTicks = new HashMap<>();
  private final Set<String> stalledIds = new HashSet<>();

  /** Starts at twice the least timeout, until replies under load have been observed. */
  private double slowestReplyTicks = 2.0 * MIN_TIMEOUT_TICKS / TIMEOUT_PER_SLOWEST_REPLY;

  private long tick;
  private long stallCount;

  /** Advances time, and returns the worker that stalls with this tick. */
  synchronized Optional<String> advanceTick() {
    tick++;
    slowestReplyTicks *= DECAY_PER_TICK;
    double timeoutTicks =
        Math.max(MIN_TIMEOUT_TICKS, TIMEOUT_PER_SLOWEST_REPLY * slowestReplyTicks);
    List<Map.Entry<String, Long>> slowPings =
        startTicks.entrySet().stream()
            .filter(ping -> tick - ping.getValue() >= timeoutTicks / 2)
            .toList();
    if (slowPings.size() != 1
        || tick - slowPings.getFirst().getValue() < timeoutTicks
        || !stalledIds.add(slowPings.getFirst().getKey())) {
      return Optional.empty();
    }
    stallCount++;
    return Optional.of(slowPings.getFirst().getKey());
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
    if (isAnswered && startTick != null) {
      slowestReplyTicks = Math.max(slowestReplyTicks, (double) (tick - startTick));
    }
  }

  synchronized boolean isStalled(String nodeId) {
    return stalledIds.contains(nodeId);
  }

  synchronized long getStallCount() {
    return stallCount;
  }
}
