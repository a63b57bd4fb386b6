package dev.trivet.cluster;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.cpu.CpuAffinity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides this machine's cores among the nodes of a profile that has {@code core_count}. Workers
 * take theirs in order, and coordinators share the remainder, or all cores if none remains.
 */
final class CoreAssignment {
  private final Map<String, List<Integer>> workerCores = new HashMap<>();
  private final List<Integer> coordinatorCores;

  /** Takes all nodes of the profile, retired ones too, so that no worker's cores ever change. */
  CoreAssignment(List<ClusterNode> nodes, List<Integer> hostCores) {
    List<ClusterNode> workers =
        nodes.stream().filter(node -> node.isLocal() && !node.isCoordinator()).toList();
    int requiredCount = workers.stream().mapToInt(worker -> worker.hardware().coreCount()).sum();
    if (requiredCount > hostCores.size()) {
      throw new TrivetException(
          SqlState.CONFIG_FILE_ERROR,
          "by their core_count, this machine's %d workers need %d cores, but the cluster may use only %d (%s)"
              .formatted(
                  workers.size(),
                  requiredCount,
                  hostCores.size(),
                  CpuAffinity.formatCores(hostCores)));
    }
    int startIndex = 0;
    for (ClusterNode worker : workers) {
      int endIndex = startIndex + worker.hardware().coreCount();
      workerCores.put(worker.getNodeId(), hostCores.subList(startIndex, endIndex));
      startIndex = endIndex;
    }
    coordinatorCores =
        hostCores.subList(requiredCount < hostCores.size() ? requiredCount : 0, hostCores.size());
  }

  /** Returns what precedes a command that is to run on the cores of {@code node}. */
  List<String> createCommandPrefix(ClusterNode node) {
    List<Integer> cores = workerCores.getOrDefault(node.getNodeId(), coordinatorCores);
    return List.of("taskset", "-c", CpuAffinity.formatCores(cores));
  }
}
