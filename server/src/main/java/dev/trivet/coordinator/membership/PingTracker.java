package dev.trivet.coordinator.membership;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides from unanswered pings that a worker has stalled. Its ping must be far older than the
 * recent common delay, which an overloaded host or link causes for several workers and which is
 * forgotten in seconds.
 */
final class PingTracker {
  static final int TICKS_PER_FAILURE_TIMEOUT = 24;

  /** A lone healthy worker of 240 on saturated hosts has taken up to 5 ticks to answer. */
  static final int MIN_TIMEOUT_TICKS = 8;

  static final int LONG_STALL_TICKS = 16;

  private static final int COMMON_HALF_LIFE_TICKS = 8;
  private static final int PING_INTERVAL_TICKS = 2;
  private static final int TIMEOUT_PER_DELAY = 2;

  private final Map<String, Long> startTicks = new HashMap<>();
  private final Set<String> stalledIds = new HashSet<>();
  private final Set<String> longStalledIds = new HashSet<>();
  private double commonDelayTicks;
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
    double timeoutTicks = Math.max(MIN_TIMEOUT_TICKS, TIMEOUT_PER_DELAY * commonDelayTicks);
    if (oldest.isEmpty()
        || tick - oldest.getFirst().getValue() < timeoutTicks
        || !stalledIds.add(oldest.getFirst().getKey())) {
      return Optional.empty();
    }
    stallCount++;
    return Optional.of(oldest.getFirst().getKey());
  }

  /** Returns a stalled worker whose ping is {@link #LONG_STALL_TICKS} old, once for each stall. */
  synchronized Optional<String> pollLongStall() {
    Optional<String> nodeId =
        stalledIds.stream()
            .filter(id -> !longStalledIds.contains(id))
            .filter(id -> tick - startTicks.getOrDefault(id, tick) >= LONG_STALL_TICKS)
            .findAny();
    nodeId.ifPresent(longStalledIds::add);
    return nodeId;
  }

  /** Ages the common delay by one tick. */
  synchronized void decayDelays() {
    commonDelayTicks *= Math.pow(0.5, 1.0 / COMMON_HALF_LIFE_TICKS);
  }

  synchronized boolean arePingsDue() {
    return tick % PING_INTERVAL_TICKS == 0;
  }

  /** Returns false if the worker's previous ping is still unanswered. */
  synchronized boolean tryStartPing(String nodeId) {
    return startTicks.putIfAbsent(nodeId, tick) == null;
  }

  synchronized void endPing(String nodeId) {
    startTicks.remove(nodeId);
    stalledIds.remove(nodeId);
    longStalledIds.remove(nodeId);
  }

  synchronized boolean isStalled(String nodeId) {
    return stalledIds.contains(nodeId);
  }

  synchronized long getStallCount() {
    return stallCount;
  }
}
