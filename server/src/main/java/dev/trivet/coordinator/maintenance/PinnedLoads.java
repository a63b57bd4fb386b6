package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.SnapshotLeases;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.storage.BucketSet;
import dev.trivet.storage.ReplicaMap;
import dev.trivet.storage.StoredLoad;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The loads that open snapshots read and open transactions have sealed. Their replica maps are
 * fixed and not in the current catalog, so repair can only restore their copies in place.
 */
record PinnedLoads(Set<PinnedLoad> loads, Map<Long, ReplicaMap> replicaMaps) {
  /** A load on the workers of one replica map. */
  record PinnedLoad(long loadId, BucketSet buckets, long replicaMapId, long storedBytes) {}

  static PinnedLoads createEmpty() {
    return new PinnedLoads(new HashSet<>(), new HashMap<>());
  }

  /**
   * Returns the loads of this coordinator's transactions, and of its snapshots before {@code
   * version}.
   */
  static PinnedLoads collectLocal(SnapshotLeases leases, Transactions transactions, long version) {
    PinnedLoads pinned = createEmpty();
    for (CatalogState state : leases.listOpenStates()) {
      if (state.version() < version) {
        for (StoredLoad load : state.getStoredLoads().values()) {
          // A running statement reads from the first map, and later ones from the second.
          pinned.addLoad(load, state.getReplicaMap(load));
          pinned.addLoad(load, transactions.getLastReplicaMaps().getMap(state, load));
        }
      }
    }
    transactions.listOpenLoads().forEach(open -> pinned.addLoad(open.load(), open.replicaMap()));
    return pinned;
  }

  void addAll(PinnedLoads other) {
    loads.addAll(other.loads);
    replicaMaps.putAll(other.replicaMaps);
  }

  /** Returns the workers in the maps of all loads but {@code loadIds}. */
  Set<String> findHoldersOfOtherLoads(Set<Long> loadIds) {
    return loads.stream()
        .filter(load -> !loadIds.contains(load.loadId))
        .map(PinnedLoad::replicaMapId)
        .distinct()
        .map(replicaMaps::get)
        .flatMap(map -> map.nodeIds().stream())
        .collect(Collectors.toSet());
  }

  /** Returns the loads that {@code current} lacks, or has with another map. */
  List<PinnedLoad> findUnrecordedLoads(CatalogState current) {
    Map<Long, StoredLoad> liveLoads = current.getStoredLoads();
    return loads.stream()
        .filter(
            load ->
                !liveLoads.containsKey(load.loadId)
                    || liveLoads.get(load.loadId).replicaMapId() != load.replicaMapId)
        .toList();
  }

  /**
   * Plans the copies that members lack of {@code load}, except on {@code unwritableIds}.
   *
   * @param laggingIds receives the members that lack a section which another worker has
   */
  CopyPlan planCopies(
      PinnedLoad load,
      Placement placement,
      ClusterInventory inventory,
      Set<String> unwritableIds,
      Set<String> laggingIds) {
    CopyPlan copies = new CopyPlan(load.loadId, inventory);
    ReplicaMap map = Objects.requireNonNull(replicaMaps.get(load.replicaMapId));
    Map<Integer, List<String>> holdersByBucket = inventory.getHolders(load.loadId);
    for (int bucket : load.buckets.stream().toArray()) {
      List<String> holders = holdersByBucket.getOrDefault(bucket, List.of());
      if (holders.isEmpty() && inventory.getSuspectHolders(load.loadId, bucket).isEmpty()) {
        continue;
      }
      for (String nodeId : map.getReplicas(bucket)) {
        if (!holders.contains(nodeId)
            && placement.isMember(nodeId)
            && inventory.getNodeIds().contains(nodeId)) {
          laggingIds.add(nodeId);
          if (!unwritableIds.contains(nodeId)) {
            copies.addCopy(nodeId, bucket, holders);
          }
        }
      }
    }
    return copies;
  }

  private void addLoad(StoredLoad load, ReplicaMap map) {
    loads.add(new PinnedLoad(load.loadId(), load.buckets(), map.id(), load.storedBytes()));
    replicaMaps.put(map.id(), map);
  }
}
