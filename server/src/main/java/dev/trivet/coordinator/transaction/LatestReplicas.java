package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import java.util.Map;

/** Where loads are stored now. Their copies are leased until this is closed. */
public final class LatestReplicas implements AutoCloseable {
  private final LastReplicaMaps lastMaps;
  private final CatalogSnapshot latest;
  private final Map<Long, StoredLoad> liveLoads;

  /** Reads the catalog from a quorum. */
  public LatestReplicas(Transactions transactions) {
    lastMaps = transactions.getLastReplicaMaps();
    latest = transactions.openStatementSnapshot(null);
    liveLoads = latest.getState().getStoredLoads();
  }

  /** Returns whether a load of table {@code tableId} has another map than in {@code snapshot}. */
  public boolean hasMovedLoads(CatalogSnapshot snapshot, long tableId) {
    return snapshot
        .getTable(tableId)
        .streamStoredLoads()
        .anyMatch(load -> getMap(snapshot.getState(), load).id() != load.replicaMapId());
  }

  /** Returns whether only a lease keeps the files of the load. */
  public boolean isLoadObsolete(long loadId) {
    return !liveLoads.containsKey(loadId) && !latest.getState().runningLoads().containsKey(loadId);
  }

  /** Returns the rows of {@code snapshot}, which must stay open, on the latest replicas. */
  public CatalogSnapshot followMoves(CatalogSnapshot snapshot) {
    CatalogState state = snapshot.getState();
    return snapshot.withState(
        FixedSnapshots.replaceMaps(state, latest.getState(), load -> getMap(state, load)),
        () -> {});
  }

  @Override
  public void close() {
    latest.close();
  }

  private ReplicaMap getMap(CatalogState state, StoredLoad load) {
    StoredLoad live = liveLoads.get(load.loadId());
    return live == null ? lastMaps.getMap(state, load) : latest.getState().getReplicaMap(live);
  }
}
