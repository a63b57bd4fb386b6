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

  private final Map<String, Integer> bucketCounts = new HashMap<>();
  private final Map<String, NodeRates> plannedRates;
  private final Set<String> laggingIds = new HashSet<>();
  private final Map<String, Double> previousBusySeconds = new HashMap<>();
  private double previousSeconds;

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
          }
        });
    previousSeconds = seconds;
    return found;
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
