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
 * Finds the replicas that share a failure domain although another can take one.
 *
 * @param nodesById the workers that are up; {@code placement} lacks retiring ones
 */
public record DomainSeparation(Placement placement, Map<String, Placement.Node> nodesById) {
  public static Placement.Node describeWorker(WorkerStatus worker) {
    return new Placement.Node(
        worker.getNodeId(), worker.address().host(), worker.diskCount(), worker.address().rack());
  }

  public static Map<String, Placement.Node> describeWorkers(List<WorkerStatus> workers) {
    return workers.stream()
        .collect(Collectors.toMap(WorkerStatus::getNodeId, DomainSeparation::describeWorker));
  }

  /** Returns a member of another domain, if both {@code replicas} of the bucket are in one. */
  public Optional<String> findTarget(
      int bucket, List<String> replicas, Collection<String> excludedIds) {
    if (!isInOneDomain(replicas)) {
      return Optional.empty();
    }
    return placement.chooseReplicas(bucket, replicas, excludedIds).stream()
        .filter(nodeId -> !findDomain(nodeId).equals(findDomain(replicas.getFirst())))
        .findFirst();
  }

  /** Returns the results of {@link #findTarget} for all buckets, among the workers that are up. */
  public Set<String> findTargets(ReplicaMap map) {
    Set<String> targetIds = new HashSet<>();
    // A load may have begun after a split that the placement lacks.
    if (map.getBucketCount() <= placement.getBucketCount()) {
      DomainSeparation coarser =
          new DomainSeparation(placement.withCoarserBuckets(map.getBucketCount()), nodesById);
      Set<String> excludedIds = new HashSet<>(placement.getNodeIds());
      excludedIds.removeAll(nodesById.keySet());
      map.nodeIds().forEach(excludedIds::remove);
      for (int bucket = 0; bucket < map.getBucketCount(); bucket++) {
        coarser.findTarget(bucket, map.getReplicas(bucket), excludedIds).ifPresent(targetIds::add);
      }
    }
    return targetIds;
  }

  public boolean isInOneDomain(List<String> replicas) {
    return replicas.size() > 1
        && findDomain(replicas.getFirst()).isPresent()
        && findDomain(replicas.getFirst()).equals(findDomain(replicas.getLast()));
  }

  private Optional<String> findDomain(String nodeId) {
    return placement.isMember(nodeId)
        ? Optional.of(placement.getFailureDomain(nodeId))
        : Optional.ofNullable(nodesById.get(nodeId))
            .map(node -> placement.usesRacks() ? node.getFailureDomain() : node.host());
  }
}
