package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.DeleteSections;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableSpace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/**
 * Deletes the damaged files that take the space of their own repair, as the parts that outlast one
 * of a worker's disks can. One confirmed copy then suffices, where {@link SurplusCopies} needs two.
 */
record DamagedFiles(CatalogState state, ClusterInventory inventory) {
  /** Of the space for table data. A worker with more has room to repair its files in turn. */
  private static final double MIN_FREE_FRACTION = 0.1;

  void deleteObstructingFiles(MaintenanceRound round) {
    List<String> nodeIds = inventory.getNodeIds().stream().filter(this::isObstructed).toList();
    if (nodeIds.isEmpty()) {
      return;
    }
    for (StoredLoad load : state.getStoredLoads().values()) {
      Map<String, LoadInventory> copies = new HashMap<>(inventory.getDamagedCopies(load.loadId()));
      copies.keySet().retainAll(nodeIds);
      if (!copies.isEmpty()) {
        deleteCopies(round, load, copies);
      }
    }
  }

  private boolean isObstructed(String nodeId) {
    TableSpace space = Objects.requireNonNull(inventory.replies().get(nodeId)).space();
    return space.hasAllDisks()
        && space.damagedBytes() > space.freeBytes()
        && space.computeShortageBytes(MIN_FREE_FRACTION) > 0;
  }

  private void deleteCopies(
      MaintenanceRound round, StoredLoad load, Map<String, LoadInventory> copies) {
    ReplicaMap map = state.getReplicaMap(load);
    BiPredicate<String, Integer> isConfirmed =
        round.confirmCopies(
            load.loadId(), map.nodeIds().stream().filter(inventory.getNodeIds()::contains));
    // A copy that was suspect in the inventory may be deleted here, so it confirms nothing.
    IntPredicate hasCopy =
        bucket ->
            map.getReplicas(bucket).stream()
                .filter(nodeId -> inventory.getBuckets(nodeId, load.loadId()).contains(bucket))
                .anyMatch(nodeId -> isConfirmed.test(nodeId, bucket));
    // A retained file may hold any section.
    boolean releasesFiles = load.buckets().stream().allMatch(hasCopy);
    Map<String, DeleteSections> requests = new HashMap<>();
    copies.forEach(
        (nodeId, copy) ->
            requests.put(
                nodeId,
                new DeleteSections(
                    round.id(),
                    load.loadId(),
                    BucketSet.of(
                        copy.suspectBuckets().stream()
                            .filter(load.buckets()::contains)
                            .filter(hasCopy)),
                    releasesFiles)));
    round.callWorkers(requests);
  }
}
