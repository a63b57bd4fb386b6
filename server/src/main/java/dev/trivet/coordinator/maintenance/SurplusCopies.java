package dev.trivet.coordinator.maintenance;

import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.DeleteSections;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StoredLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What workers store of a live load beyond the copies that its {@code map} records. */
record SurplusCopies(StoredLoad load, ReplicaMap map, ClusterInventory inventory) {
  /**
   * Deletes a third copy once the holders of both recorded copies have confirmed them. A retained
   * file may hold any section, so it needs that for all of them.
   */
  void deleteCopies(MaintenanceRound round) {
    Map<String, DeleteSections> candidates =
        planDeletions(
            round.id(),
            (nodeId, bucket) -> inventory.getBuckets(nodeId, load.loadId()).contains(bucket));
    if (!candidates.isEmpty()) {
      Stream<String> holderIds =
          candidates.values().stream()
              .flatMapToInt(
                  request ->
                      (request.releasesRetainedFiles() ? load.buckets() : request.buckets())
                          .stream())
              .distinct()
              .mapToObj(map::getReplicas)
              .flatMap(List::stream);
      round.callWorkers(planDeletions(round.id(), round.confirmCopies(load.loadId(), holderIds)));
    }
  }

  private Map<String, DeleteSections> planDeletions(
      long roundId, BiPredicate<String, Integer> hasCopy) {
    IntPredicate isReplicated =
        bucket ->
            load.buckets().contains(bucket)
                && map.getReplicas(bucket).stream()
                    .allMatch(nodeId -> hasCopy.test(nodeId, bucket));
    Map<String, DeleteSections> requests = new HashMap<>();
    for (String nodeId : inventory.getNodeIds()) {
      LoadInventory damaged = inventory.getDamagedCopies(load.loadId()).get(nodeId);
      IntStream storedBuckets =
          IntStream.concat(
              inventory.getBuckets(nodeId, load.loadId()).stream(),
              damaged == null ? IntStream.empty() : damaged.suspectBuckets().stream());
      BucketSet surplus =
          BucketSet.of(
              storedBuckets
                  .filter(isReplicated)
                  .filter(bucket -> !map.getReplicas(bucket).contains(nodeId)));
      boolean releasesFiles =
          damaged != null
              && damaged.hasRetainedFiles()
              && load.buckets().stream().allMatch(isReplicated);
      if (surplus.size() > 0 || releasesFiles) {
        requests.put(nodeId, new DeleteSections(roundId, load.loadId(), surplus, releasesFiles));
      }
    }
    return requests;
  }
}
