package dev.trivet.benchmark;

import dev.trivet.cluster.ClusterNode;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.PauseLog;
import dev.trivet.node.NodeConfig;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Measures a cluster's processes from outside. Pauses and memory cover the workers on this machine,
 * and are NaN if it has none.
 *
 * @param cluster null for a cluster that is known only by its URL
 */
public record ProcessMeter(@Nullable LocalCluster cluster) {
  Duration getCpuTime() {
    return cluster == null ? Duration.ZERO : cluster.getCpuTime();
  }

  double findLongestPauseMillis(Instant since) {
    return findWorkerMaximum(
        worker -> new PauseLog(worker.directory()).findLongestPause(since).toNanos() / 1e6);
  }

  /** Returns the highest resident memory of a worker since its start, over its memory_bytes. */
  double findPeakResidentRatio() {
    return findWorkerMaximum(
        worker ->
            1024.0
                * ResourceAudit.sumField(List.of(worker), "status", "VmHWM:")
                / NodeConfig.read(worker.getConfigFile()).memoryBytes());
  }

  private double findWorkerMaximum(ToDoubleFunction<ClusterNode> metric) {
    return cluster == null
        ? Double.NaN
        : cluster.getWorkers().stream()
            .filter(worker -> worker.findProcess().isPresent())
            .mapToDouble(metric)
            .max()
            .orElse(Double.NaN);
  }
}
