package dev.trivet.coordinator.maintenance;

import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Transport;
import dev.trivet.storage.BucketSet;
import dev.trivet.storage.StorageMessages.Inventory;
import dev.trivet.storage.StorageMessages.ListInventory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The intact sections on the workers that answered.
 *
 * @param loadsByNode by node id and then by load id; an unsealed load has no buckets
 */
record ClusterInventory(
    Map<String, Map<Long, BucketSet>> loadsByNode, Map<String, List<Long>> stagedLoadIds) {
  private static final BucketSet NO_BUCKETS = BucketSet.of(IntStream.empty());

  static ClusterInventory fetch(
      Transport transport, Membership membership, List<WorkerStatus> workers) {
    Map<String, ListInventory> requests =
        workers.stream()
            .collect(Collectors.toMap(WorkerStatus::getNodeId, _ -> new ListInventory()));
    Map<String, Map<Long, BucketSet>> loadsByNode = new TreeMap<>();
    Map<String, List<Long>> stagedLoadIds = new TreeMap<>();
    WorkerReplies.callWorkers(transport, membership, requests)
        .responses()
        .forEach(
            (nodeId, inventory) -> {
              loadsByNode.put(nodeId, indexLoads(inventory));
              stagedLoadIds.put(nodeId, inventory.stagedLoadIds());
            });
    return new ClusterInventory(loadsByNode, stagedLoadIds);
  }

  Set<String> getNodeIds() {
    return loadsByNode.keySet();
  }

  BucketSet getBuckets(String nodeId, long loadId) {
    return loadsByNode.getOrDefault(nodeId, Map.of()).getOrDefault(loadId, NO_BUCKETS);
  }

  /** Returns the workers that store each of the load's sections, by bucket. */
  Map<Integer, List<String>> getHolders(long loadId) {
    Map<Integer, List<String>> holders = new HashMap<>();
    loadsByNode.forEach(
        (nodeId, loads) ->
            loads.getOrDefault(loadId, NO_BUCKETS).stream()
                .forEach(
                    bucket -> holders.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(nodeId)));
    return holders;
  }

  long getMaxLoadId() {
    return loadsByNode.values().stream()
        .flatMap(loads -> loads.keySet().stream())
        .max(Long::compare)
        .orElse(0L);
  }

  private static Map<Long, BucketSet> indexLoads(Inventory inventory) {
    Map<Long, BucketSet> loads = new HashMap<>();
    inventory.stagedLoadIds().forEach(loadId -> loads.put(loadId, NO_BUCKETS));
    inventory.loads().forEach(load -> loads.put(load.loadId(), load.buckets()));
    return loads;
  }
}
