package dev.trivet.coordinator.query;

import static java.util.Objects.requireNonNull;

import dev.trivet.node.QueryMessages.WorkerProgress;
import dev.trivet.plan.LaneLayout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * Finds the workers of an attempt whose disks fall behind. All workers read the same columns of
 * similar buckets, so their busy times compare directly, whatever the seeks and other queries.
 */
final class DiskLagDetector {
  /** The other replicas take all of the worker's reads, which must not make them the stragglers. */
  private static final double MIN_LAG_FACTOR = 2;

  /** A disk that is idle for much of the time does not limit the attempt. */
  private static final double MIN_BUSY_FRACTION = 0.6;

  private final Map<String, Integer> bucketCounts = new HashMap<>();
  private final ToDoubleFunction<String> linkRates;
  private final Set<String> laggingIds = new HashSet<>();
  private Map<String, WorkerProgress> previousReports = Map.of();
  private double previousSeconds;

  DiskLagDetector(LaneLayout layout, ToDoubleFunction<String> linkRates) {
    this.linkRates = linkRates;
    for (int lane : layout.scanLanes()) {
      bucketCounts.merge(layout.laneNodeIds().get(lane), 1, Integer::sum);
    }
  }

  /** Returns the workers that {@code reports}, taken after {@code seconds}, first show to lag. */
  List<String> findNewLaggingWorkers(Map<String, WorkerProgress> reports, double seconds) {
    double[] paces =
        reports.entrySet().stream()
            .filter(entry -> entry.getValue().diskBytes() > 0)
            .mapToDouble(
                entry ->
                    computePace(
                        entry.getKey(),
                        entry.getValue().diskBusySeconds() / entry.getValue().diskBytes()))
            .sorted()
            .toArray();
    List<String> found =
        reports.keySet().stream()
            .filter(nodeId -> paces.length > 0 && !laggingIds.contains(nodeId))
            .filter(
                nodeId ->
                    isLagging(
                        nodeId,
                        requireNonNull(reports.get(nodeId)),
                        seconds,
                        paces[(paces.length - 1) / 2]))
            .toList();
    laggingIds.addAll(found);
    previousReports = reports;
    previousSeconds = seconds;
    return found;
  }

  private boolean isLagging(
      String nodeId, WorkerProgress report, double seconds, double medianPace) {
    WorkerProgress previous = previousReports.get(nodeId);
    double busySeconds =
        report.diskBusySeconds() - (previous == null ? 0 : previous.diskBusySeconds());
    double secondsPerByte =
        busySeconds
            / Math.max(1, report.diskBytes() - (previous == null ? 0 : previous.diskBytes()));
    return busySeconds >= MIN_BUSY_FRACTION * (seconds - previousSeconds)
        && computePace(nodeId, secondsPerByte) > MIN_LAG_FACTOR * medianPace
        && linkRates.applyAsDouble(nodeId) * secondsPerByte > MIN_LAG_FACTOR;
  }

  /** Returns the time in which the worker reads one byte of each of its buckets. */
  private double computePace(String nodeId, double secondsPerByte) {
    return secondsPerByte * bucketCounts.getOrDefault(nodeId, 0);
  }
}
