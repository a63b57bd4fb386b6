package dev.trivet.coordinator.maintenance;

import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Clock;
import dev.trivet.io.control.NodeRates;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits the rate at which each worker sends and receives sections that already have two copies.
 */
final class MoveThrottle {
  /** The part of a worker's disk or link rate, whichever is lower, that moves may use. */
  private static final double RATE_FRACTION = 0.25;

  /** Keeps a move going on a worker whose measured rates are near zero. */
  private static final double MIN_BYTES_PER_SECOND = 16 << 10;

  private final Clock clock;
  private final long windowNanos;
  private final Map<String, Double> bytesPerSecond = new HashMap<>();
  private final Map<String, Long> busyUntilNanos = new HashMap<>();

  /** Creates a throttle that lets a worker get {@code window} ahead of its rate. */
  MoveThrottle(Clock clock, Duration window) {
    this.clock = clock;
    windowNanos = window.toNanos();
  }

  static double getBytesPerSecond(WorkerStatus worker) {
    NodeRates rates = worker.rates();
    double lowerRate = Math.min(rates.getTotalDiskBytesPerSecond(), rates.linkBytesPerSecond());
    return Math.max(MIN_BYTES_PER_SECOND, RATE_FRACTION * lowerRate);
  }

  void updateRates(List<WorkerStatus> workers) {
    workers.forEach(worker -> bytesPerSecond.put(worker.getNodeId(), getBytesPerSecond(worker)));
  }

  /** Charges {@code bytes} to each of {@code nodeIds}, or returns false if one of them is busy. */
  boolean tryReserve(List<String> nodeIds, long bytes) {
    long nowNanos = clock.getNanoTime();
    if (nodeIds.stream().anyMatch(id -> getBacklogNanos(id, nowNanos) > windowNanos)) {
      return false;
    }
    for (String nodeId : nodeIds) {
      double seconds = bytes / bytesPerSecond.getOrDefault(nodeId, MIN_BYTES_PER_SECOND);
      busyUntilNanos.put(
          nodeId, nowNanos + getBacklogNanos(nodeId, nowNanos) + (long) (seconds * 1e9));
    }
    return true;
  }

  private long getBacklogNanos(String nodeId, long nowNanos) {
    return Math.max(0, busyUntilNanos.getOrDefault(nodeId, nowNanos) - nowNanos);
  }
}
