package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Placement;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.transaction.DomainSeparation;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.ListInventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StoredLoad;
import java.util.ArrayList;
import java.util.BitSet;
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
 * @param replies by node id
 * @param damagedLoads by load id and then by node id, those with suspect sections or retained files
 * @param nodesById the workers that answered
 */
record ClusterInventory(
    Map<String, Map<Long, BucketSet>> loadsByNode,
    Map<String, Inventory> replies,
    Map<Long, Map<String, LoadInventory>> damagedLoads,
    Map<String, Placement.Node> nodesById) {
  private static final BucketSet NO_BUCKETS = BucketSet.of(IntStream.empty());

  static ClusterInventory fetch(
      Transport transport, Membership membership, List<WorkerStatus> workers) {
    return fetch(transport, membership, workers, new ListInventory());
  }

  static ClusterInventory fetch(
      Transport transport,
      Membership membership,
      List<WorkerStatus> workers,
      Request<Inventory> request) {
    Map<String, Request<Inventory>> requests =
        workers.stream().collect(Collectors.toMap(WorkerStatus::getNodeId, _ -> request));
    Map<String, Map<Long, BucketSet>> loadsByNode = new TreeMap<>();
    Map<String, Inventory> replies =
        WorkerReplies.callWorkers(transport, membership, requests).responses();
    replies.forEach((nodeId, inventory) -> loadsByNode.put(nodeId, indexLoads(inventory)));
    Map<Long, Map<String, LoadInventory>> damagedLoads = new HashMap<>();
    replies.forEach(
        (nodeId, inventory) -> {
          for (LoadInventory load : inventory.loads()) {
            if (load.hasRetainedFiles() || load.suspectBuckets().size() > 0) {
              damagedLoads.computeIfAbsent(load.loadId(), _ -> new TreeMap<>()).put(nodeId, load);
            }
          }
        });
    Map<String, Placement.Node> nodesById =
        new HashMap<>(DomainSeparation.describeWorkers(workers));
    nodesById.keySet().retainAll(replies.keySet());
    return new ClusterInventory(loadsByNode, replies, damagedLoads, nodesById);
  }

  /** Returns this inventory without the sections of {@code nodeIds}. */
  ClusterInventory excludeSections(List<String> nodeIds) {
    Map<String, Map<Long, BucketSet>> remaining = new TreeMap<>(loadsByNode);
    nodeIds.forEach(remaining::remove);
    return new ClusterInventory(remaining, replies, damagedLoads, nodesById);
  }

  Set<String> getNodeIds() {
    return loadsByNode.keySet();
  }

  BucketSet getBuckets(String nodeId, long loadId) {
    return loadsByNode.getOrDefault(nodeId, Map.of()).getOrDefault(loadId, NO_BUCKETS);
  }

  /** Returns the replies of the workers that have suspect sections or retained files of a load. */
  Map<String, LoadInventory> getDamagedCopies(long loadId) {
    return damagedLoads.getOrDefault(loadId, Map.of());
  }

  /** Returns the workers whose copy of a section has failed a read. */
  List<String> getSuspectHolders(long loadId, int bucket) {
    return getDamagedCopies(loadId).entrySet().stream()
        .filter(copy -> copy.getValue().suspectBuckets().contains(bucket))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether a worker has a suspect copy of a section, or a retained file of its load. */
  boolean hasDamagedCopy(long loadId, int bucket) {
    return getDamagedCopies(loadId).values().stream()
        .anyMatch(copy -> copy.hasRetainedFiles() || copy.suspectBuckets().contains(bucket));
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

  /** Returns whether a section of {@code load} is on no worker. */
  boolean lacksSection(StoredLoad load) {
    BitSet storedBuckets = new BitSet();
    for (String nodeId : getNodeIds()) {
      getBuckets(nodeId, load.loadId()).stream().forEach(storedBuckets::set);
    }
    return !load.buckets().stream().allMatch(storedBuckets::get);
  }

  /** Returns the workers that have a load, or know of an entry, that {@code history} lacks. */
  List<String> findForeignNodes(CatalogHistory history) {
    return replies.entrySet().stream()
        .filter(
            reply ->
                !history.containsAll(reply.getValue().history())
                    || !findForeignLoads(reply.getKey(), history).isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  Set<Long> findFormat1Loads() {
    return replies.values().stream()
        .flatMap(inventory -> inventory.loads().stream())
        .filter(LoadInventory::isFromFormat1)
        .map(LoadInventory::loadId)
        .collect(Collectors.toSet());
  }

  List<Long> findForeignLoads(String nodeId, CatalogHistory history) {
    return loadsByNode.getOrDefault(nodeId, Map.of()).keySet().stream()
        .filter(loadId -> !history.containsEntry(loadId))
        .toList();
  }

  private static Map<Long, BucketSet> indexLoads(Inventory inventory) {
    Map<Long, BucketSet> loads = new HashMap<>();
    inventory.stagedLoadIds().forEach(loadId -> loads.put(loadId, NO_BUCKETS));
    inventory.loads().forEach(load -> loads.put(load.loadId(), load.buckets()));
    return loads;
  }
}
