package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.SnapshotLeases;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The replica map that each load of an open snapshot had when this coordinator last saw it live.
 * The catalog forgets a load that is merged or dropped, and the workers of the snapshot's own map
 * may have retired before that. For such a load, and for an uncommitted one, this also takes the
 * place of the catalog in recording the moves of repair. Thread-safe.
 */
public final class LastReplicaMaps {
  private final Catalog catalog;
  private final Map<Long, ReplicaMap> mapsByLoad = new ConcurrentHashMap<>();
  private final Set<Long> openLoadIds;

  /** {@code openLoadIds} is a view that follows the coordinator's transactions. */
  LastReplicaMaps(Catalog catalog, Set<Long> openLoadIds) {
    this.openLoadIds = openLoadIds;
    this.catalog = catalog;
  }

  /**
   * Records the maps of exactly the leased and the open loads, and returns the state from which it
   * took them.
   */
  public synchronized CatalogState updateMaps(SnapshotLeases leases) {
    Set<Long> loadIds = new HashSet<>(openLoadIds);
    leases.listOpenStates().forEach(state -> loadIds.addAll(state.getStoredLoads().keySet()));
    mapsByLoad.keySet().retainAll(loadIds);
    return recordMaps(loadIds);
  }

  /** Returns the latest known map of a {@code load} of {@code state}. */
  public ReplicaMap getMap(CatalogState state, StoredLoad load) {
    return mapsByLoad.getOrDefault(load.loadId(), state.getReplicaMap(load));
  }

  /** Records that repair has copied a load that is in no table to the replicas of {@code map}. */
  public void recordMove(long loadId, ReplicaMap map) {
    mapsByLoad.put(loadId, map);
  }

  public Optional<ReplicaMap> findMap(long loadId) {
    return Optional.ofNullable(mapsByLoad.get(loadId));
  }

  /** Like {@link #updateMaps}, but keeps the maps of other loads. */
  synchronized CatalogState recordMaps(Set<Long> loadIds) {
    CatalogState current = catalog.getLocalState();
    for (StoredLoad load : current.getStoredLoads().values()) {
      if (loadIds.contains(load.loadId())) {
        mapsByLoad.put(load.loadId(), current.getReplicaMap(load));
      }
    }
    return current;
  }
}
