package dev.trivet.coordinator.maintenance;

import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.StorageMessages.BeginRound;
import dev.trivet.storage.table.StorageMessages.ConfirmLoad;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The calls of one round to the workers. Its inventory ends every other round on each worker (see
 * {@link dev.trivet.storage.repair.RoundFence}).
 *
 * <p>A copy is given up only if the copies that replace it are confirmed in the same round, after
 * the whole inventory. Two rounds that overlap, whatever their catalog versions, thus cannot each
 * delete the copy on which the other one relies.
 */
record MaintenanceRound(Transport transport, Membership membership, long id) {
  MaintenanceRound(Transport transport, Membership membership) {
    this(transport, membership, ThreadLocalRandom.current().nextLong());
  }

  ClusterInventory fetchInventory(List<WorkerStatus> workers) {
    return ClusterInventory.fetch(transport, membership, workers, new BeginRound(id));
  }

  /** Returns a test of whether one of {@code nodeIds} has just confirmed a bucket of the load. */
  BiPredicate<String, Integer> confirmCopies(long loadId, Stream<String> nodeIds) {
    Map<String, LoadInventory> replies =
        callWorkers(
                nodeIds
                    .distinct()
                    .collect(Collectors.toMap(nodeId -> nodeId, _ -> new ConfirmLoad(id, loadId))))
            .responses();
    return (nodeId, bucket) ->
        replies.containsKey(nodeId) && replies.get(nodeId).buckets().contains(bucket);
  }

  <R> WorkerReplies<R> callWorkers(Map<String, ? extends Request<R>> requests) {
    return WorkerReplies.callWorkers(transport, membership, requests);
  }
}
