package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Placement;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.storage.table.ReplicaMap;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the replicas that share a host although another host can take one.
 *
 * @param hostsByNode the hosts of the workers that are up; {@code placement} lacks retiring ones
 */
public record HostSeparation(Placement placement, Map<String, String> hostsByNode) {
  public static Map<String, String> collectHosts(List<WorkerStatus> workers) {
    return workers.stream()
        .collect(Collectors.toMap(WorkerStatus::getNodeId, worker -> worker.address().host()));
  }

  /** Returns a member of another host, if both {@code replicas} of the bucket are on one host. */
  public Optional<String> findTarget(
      int bucket, List<String> replicas, Collection<String> excludedIds) {
    if (!isOnOneHost(replicas)) {
      return Optional.empty();
    }
    return placement.chooseReplicas(bucket, replicas, excludedIds).stream()
        .filter(nodeId -> !findHost(nodeId).equals(findHost(replicas.getFirst())))
        .findFirst();
  }

  /** Returns the results of {@link #findTarget} for all buckets, among the workers that are up. */
  public Set<String> findTargets(ReplicaMap map) {
    Set<String> targetIds = new HashSet<>();
    // A load may have begun after a split that the placement lacks.
    if (map.getBucketCount() <= placement.getBucketCount()) {
      HostSeparation coarser =
          new HostSeparation(placement.withCoarserBuckets(map.getBucketCount()), hostsByNode);
      Set<String> excludedIds = new HashSet<>(placement.getNodeIds());
      excludedIds.removeAll(hostsByNode.keySet());
      map.nodeIds().forEach(excludedIds::remove);
      for (int bucket = 0; bucket < map.getBucketCount(); bucket++) {
        coarser.findTarget(bucket, map.getReplicas(bucket), excludedIds).ifPresent(targetIds::add);
      }
    }
    return targetIds;
  }

  public boolean isOnOneHost(List<String> replicas) {
    return replicas.size() > 1
        && findHost(replicas.getFirst()).isPresent()
        && findHost(replicas.getFirst()).equals(findHost(replicas.getLast()));
  }

  private Optional<String> findHost(String nodeId) {
    return placement.isMember(nodeId)
        ? Optional.of(placement.getHost(nodeId))
        : Optional.ofNullable(hostsByNode.get(nodeId));
  }
}
