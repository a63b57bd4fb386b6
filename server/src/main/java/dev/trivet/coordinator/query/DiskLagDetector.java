package dev.trivet.coordinator.query;

import static java.util.Objects.requireNonNull;

import dev.trivet.io.control.NodeRates;
import dev.trivet.node.QueryMessages.WorkerProgress;
import dev.trivet.plan.TaskLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the workers of an attempt whose disks are too slow for the buckets that they scan. */
final class DiskLagDetector {
  /** The other replicas take all of the worker's reads, which must not make them the stragglers. */
  private static final double MIN_LAG_FACTOR = 1.7;

  /** A disk that is idle for much of the time does not limit the attempt. */
  private static final double MIN_BUSY_FRACTION = 0.6;

  /** Exceeds the time in which a disk ends its last read after the others have moved. */
  private static final double MIN_PERSISTENT_SECONDS = 2;

  /** Low, because other queries and the probes of a degraded disk take turns with the attempt. */
  private static final double MIN_PERSISTENT_BUSY_FRACTION = 0.1;

  private final Map<String, Integer> bucketCounts = new HashMap<>();
  private final Map<String, NodeRates> plannedRates;
  private final Set<String> laggingIds = new HashSet<>();
  private final Map<String, Double> previousBusySeconds = new HashMap<>();
  private double previousSeconds;

  /** For each worker, the start of the period that {@link #isPersistentlyBusy} next judges. */
  private final Map<String, BusySample> periodStarts = new HashMap<>();

  private final Set<String> persistentlyBusyIds = new HashSet<>();

  private record BusySample(double seconds, double busySeconds) {}

  DiskLagDetector(TaskLayout layout, Map<String, NodeRates> plannedRates) {
    this.plannedRates = plannedRates;
    for (int task : layout.scanTasks()) {
      bucketCounts.merge(layout.taskNodeIds().get(task), 1, Integer::sum);
    }
  }

  /** Returns the workers that {@code reports}, taken after {@code seconds}, first show to lag. */
  List<String> findNewLaggingWorkers(Map<String, WorkerProgress> reports, double seconds) {
    double[] loads =
        reports.entrySet().stream()
            .mapToDouble(entry -> computeLoad(entry.getKey(), entry.getValue()))
            .filter(load -> load > 0)
            .sorted()
            .toArray();
    List<String> found = new ArrayList<>();
    reports.forEach(
        (nodeId, report) -> {
          double busySeconds =
              report.diskBusySeconds() - previousBusySeconds.getOrDefault(nodeId, 0.0);
          previousBusySeconds.put(nodeId, report.diskBusySeconds());
          if (loads.length > 0
              && computeLoad(nodeId, report) > MIN_LAG_FACTOR * loads[(loads.length - 1) / 2]
              && busySeconds >= MIN_BUSY_FRACTION * (seconds - previousSeconds)
              && isUnexpectedlySlow(nodeId, report)
              && laggingIds.add(nodeId)) {
            found.add(nodeId);
            periodStarts.remove(nodeId);
          }
          updateBusyPeriod(nodeId, new BusySample(seconds, report.diskBusySeconds()));
        });
    previousSeconds = seconds;
    return found;
  }

  /**
   * Returns whether the attempt kept a worker's disks busy in the last period, after any move of
   * its reads. Spills and stored outputs do that, and no replica can take them.
   */
  boolean isPersistentlyBusy(String nodeId) {
    return persistentlyBusyIds.contains(nodeId);
  }

  private void updateBusyPeriod(String nodeId, BusySample sample) {
    BusySample start = periodStarts.get(nodeId);
    if (start != null && sample.seconds - start.seconds < MIN_PERSISTENT_SECONDS) {
      return;
    }
    periodStarts.put(nodeId, sample);
    if (start != null
        && sample.busySeconds - start.busySeconds
            >= MIN_PERSISTENT_BUSY_FRACTION * (sample.seconds - start.seconds)) {
      persistentlyBusyIds.add(nodeId);
    } else {
      persistentlyBusyIds.remove(nodeId);
    }
  }

  /** A plan may load a slow disk on purpose. And the link must be faster than the disks. */
  private boolean isUnexpectedlySlow(String nodeId, WorkerProgress report) {
    NodeRates planned = requireNonNull(plannedRates.get(nodeId));
    return MIN_LAG_FACTOR * report.diskBytesPerSecond()
        < Math.min(planned.getTotalDiskBytesPerSecond(), planned.linkBytesPerSecond());
  }

  /** Returns the time in which a worker reads one byte of each of its buckets; 0 if unknown. */
  private double computeLoad(String nodeId, WorkerProgress report) {
    return report.diskBytesPerSecond() == 0
        ? 0
        : bucketCounts.getOrDefault(nodeId, 0) / report.diskBytesPerSecond();
  }
}
