package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.SnapshotLeases;
import dev.trivet.storage.ReplicaMap;
import dev.trivet.storage.StoredLoad;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The replica map that each load of an open snapshot had when this coordinator last saw it live.
 * The catalog forgets a load that is merged or dropped, and the workers of the snapshot's own map
 * may have retired before that. Thread-safe.
 */
public final class LastReplicaMaps {
  private final Catalog catalog;
  private final Map<Long, ReplicaMap> mapsByLoad = new ConcurrentHashMap<>();

  LastReplicaMaps(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * Records the maps of exactly the leased loads, and returns the state from which it took them.
   */
  public synchronized CatalogState updateMaps(SnapshotLeases leases) {
    Set<Long> loadIds = new HashSet<>();
    leases.listOpenStates().forEach(state -> loadIds.addAll(state.getStoredLoads().keySet()));
    mapsByLoad.keySet().retainAll(loadIds);
    return recordMaps(loadIds);
  }

  /** Returns the latest known map of a {@code load} of {@code state}. */
  public ReplicaMap getMap(CatalogState state, StoredLoad load) {
    return mapsByLoad.getOrDefault(load.loadId(), state.getReplicaMap(load));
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
