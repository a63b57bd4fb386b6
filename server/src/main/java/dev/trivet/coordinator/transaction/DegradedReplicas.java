package dev.trivet.coordinator.transaction;

import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.StorageMessages.DiscardStagedRows;
import dev.trivet.storage.write.LoadTarget;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Ends a load's writes to workers that become degraded. Their sections are later copied from the
 * other replicas to substitutes, as after a failure. The coordinator decides, because writers that
 * decided by themselves could each give up another replica of one bucket.
 */
final class DegradedReplicas {
  private final Transport transport;
  private final Membership membership;
  private final LoadTarget target;

  /** The incarnations that have been up since the load began, and still receive its rows. */
  private final Set<Long> stagingIncarnations = new HashSet<>();

  DegradedReplicas(Transport transport, Membership membership, LoadTarget target) {
    this.transport = transport;
    this.membership = membership;
    this.target = target;
    membership.getUpWorkers().forEach(worker -> stagingIncarnations.add(worker.incarnation()));
  }

  /** Has {@code degraded} refuse the load's rows, if other workers stage all of its buckets. */
  synchronized void stopStaging(WorkerStatus degraded) {
    Set<String> stagingIds =
        membership.getUpWorkers().stream()
            .filter(worker -> stagingIncarnations.contains(worker.incarnation()))
            .map(WorkerStatus::getNodeId)
            .collect(Collectors.toCollection(HashSet::new));
    if (stagingIds.remove(degraded.getNodeId())
        && isReplaceable(
            degraded.getNodeId(),
            stagingIds,
            IntStream.range(0, target.replicaMap().getBucketCount()))) {
      stagingIncarnations.remove(degraded.incarnation());
      var _ = transport.call(degraded.getNodeId(), new DiscardStagedRows(List.of(target.loadId())));
    }
  }

  /** From now on no rows are discarded, so a slow replica still counts if the other one fails. */
  synchronized void beginSeal() {
    stagingIncarnations.clear();
  }

  /**
   * Returns whether each of {@code buckets} on {@code nodeId} is also on one of {@code otherIds}.
   */
  boolean isReplaceable(String nodeId, Set<String> otherIds, IntStream buckets) {
    return buckets
        .mapToObj(target.replicaMap()::getReplicas)
        .filter(nodeIds -> nodeIds.contains(nodeId))
        .allMatch(nodeIds -> nodeIds.stream().anyMatch(otherIds::contains));
  }
}
