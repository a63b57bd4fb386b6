package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.SnapshotLeases.LeasedLoad;
import dev.trivet.catalog.SnapshotLeases.Summary;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerReplies;
import dev.trivet.io.Futures;
import dev.trivet.io.Request;
import dev.trivet.io.Transport;
import dev.trivet.node.Node;
import dev.trivet.node.NodeConfig;
import dev.trivet.storage.BucketSet;
import dev.trivet.storage.ReplicaMap;
import dev.trivet.storage.StorageMessages.DeleteLoads;
import dev.trivet.storage.StorageMessages.DeleteSections;
import dev.trivet.storage.StorageMessages.DiscardStagedRows;
import dev.trivet.storage.StoredLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Aborts the loads that no coordinator drives, and deletes the files that nothing can read.
 *
 * <p>It deletes by a <em>horizon</em>: a state that was read from a quorum, apart from the loads
 * that older snapshots on any coordinator report. A load that began by then and is neither running
 * nor in a table can never be in one again. The id of any other load is not in the horizon's
 * history, and it is left alone.
 */
final class Collector {
  /** Asks a coordinator about its snapshots before {@code version}, and about its running loads. */
  record GetActivity(long version, List<Long> runningLoadIds) implements Request<Activity> {}

  record Activity(Summary leases, List<Long> abandonedLoadIds) {}

  private final Node node;
  private final Transport transport;
  private final Catalog catalog;
  private final Membership membership;
  private final Map<String, Long> silentSinceNanos = new HashMap<>();

  /** By load id, a version since which repair has not touched the load. */
  private final Map<Long, Long> settledVersions = new HashMap<>();

  private @Nullable CatalogState pendingHorizon;

  Collector(Node node, Catalog catalog, Membership membership) {
    this.node = node;
    this.catalog = catalog;
    this.membership = membership;
    transport = node.getTransport();
  }

  /**
   * Returns whether the workers hold nothing that {@code current} has given up.
   *
   * @param repairingIds the loads whose replicas repair may have moved since {@code current}
   */
  boolean collectGarbage(CatalogState current, ClusterInventory inventory, Set<Long> repairingIds) {
    Set<Long> loadIds = current.getStoredLoads().keySet();
    loadIds.forEach(loadId -> settledVersions.putIfAbsent(loadId, current.version()));
    settledVersions.keySet().removeIf(id -> repairingIds.contains(id) || !loadIds.contains(id));
    discardStagedRows(current, inventory);
    Summary leases = pollCoordinators(current);
    CatalogState horizon =
        leases.oldestUnlistedVersion() >= current.version() || pendingHorizon == null
            ? current
            : pendingHorizon;
    if (leases.oldestUnlistedVersion() < horizon.version()) {
      // Under constant traffic some snapshot may always be opening at an older version.
      pendingHorizon = horizon;
      return false;
    }
    pendingHorizon = null;
    Set<Long> leasedIds = findOutdatedLoads(leases, horizon);
    deleteLoads(horizon, inventory, leasedIds);
    deleteSurplusSections(horizon, current, inventory, leasedIds);
    return horizon.version() == current.version() && leasedIds.isEmpty();
  }

  /** Returns the loads that a snapshot reads from files which {@code horizon} does not name. */
  private static Set<Long> findOutdatedLoads(Summary leases, CatalogState horizon) {
    Map<Long, StoredLoad> liveLoads = horizon.getStoredLoads();
    Set<Long> loadIds = new HashSet<>();
    for (LeasedLoad leased : leases.loads()) {
      StoredLoad live = liveLoads.get(leased.loadId());
      if (live == null || live.replicaMapId() != leased.replicaMapId()) {
        loadIds.add(leased.loadId());
      }
    }
    return loadIds;
  }

  /** Aborts abandoned loads, and returns the leases of all coordinators. */
  private Summary pollCoordinators(CatalogState current) {
    NodeConfig config = node.getConfig();
    Summary leases = Summary.NONE;
    List<Long> abandonedIds = new ArrayList<>();
    for (String coordinatorId : config.getCoordinatorIds()) {
      List<Long> runningIds =
          current.runningLoads().values().stream()
              .filter(load -> load.coordinatorId().equals(coordinatorId))
              .map(LoadRecord::loadId)
              .toList();
      Activity activity =
          fetchActivity(coordinatorId, new GetActivity(current.version(), runningIds));
      leases = leases.merge(activity.leases);
      abandonedIds.addAll(activity.abandonedLoadIds);
    }
    if (!abandonedIds.isEmpty()) {
      catalog.commitChanges(List.of(new Change.AbortLoads(abandonedIds)));
    }
    return leases;
  }

  /** A silent coordinator may hold any lease until the lease timeout, and none after it. */
  private Activity fetchActivity(String coordinatorId, GetActivity request) {
    NodeConfig.Timing timing = node.getConfig().timing();
    CompletableFuture<Activity> reply = transport.call(coordinatorId, request);
    try {
      Activity activity = Futures.await(reply, timing.failureTimeout().dividedBy(3));
      silentSinceNanos.remove(coordinatorId);
      return activity;
    } catch (TrivetException _) {
      Futures.checkInterrupted();
      long nowNanos = node.getClock().getNanoTime();
      long silentNanos = nowNanos - silentSinceNanos.computeIfAbsent(coordinatorId, _ -> nowNanos);
      return silentNanos < timing.leaseTimeout().toNanos()
          ? new Activity(Summary.UNKNOWN, List.of())
          : new Activity(Summary.NONE, request.runningLoadIds);
    }
  }

  /** No snapshot reads unsealed rows, so those of a load that has ended need no horizon. */
  private void discardStagedRows(CatalogState current, ClusterInventory inventory) {
    Map<String, DiscardStagedRows> requests = new HashMap<>();
    inventory
        .replies()
        .forEach(
            (nodeId, reply) -> {
              List<Long> endedIds =
                  reply.stagedLoadIds().stream().filter(id -> hasEnded(current, id)).toList();
              if (!endedIds.isEmpty()) {
                requests.put(nodeId, new DiscardStagedRows(endedIds));
              }
            });
    WorkerReplies.callWorkers(transport, membership, requests);
  }

  private static boolean hasEnded(CatalogState state, long loadId) {
    return state.history().containsEntry(loadId) && !state.runningLoads().containsKey(loadId);
  }

  private void deleteLoads(CatalogState horizon, ClusterInventory inventory, Set<Long> leasedIds) {
    Map<Long, StoredLoad> liveLoads = horizon.getStoredLoads();
    Map<String, DeleteLoads> requests = new HashMap<>();
    inventory
        .loadsByNode()
        .forEach(
            (nodeId, loads) -> {
              List<Long> deadIds =
                  loads.keySet().stream()
                      .filter(id -> !liveLoads.containsKey(id) && hasEnded(horizon, id))
                      .filter(id -> !leasedIds.contains(id))
                      .toList();
              if (!deadIds.isEmpty()) {
                requests.put(nodeId, new DeleteLoads(deadIds));
              }
            });
    WorkerReplies.callWorkers(transport, membership, requests);
  }

  /** Deletes a third copy only while both recorded copies are known to be intact. */
  private void deleteSurplusSections(
      CatalogState horizon, CatalogState current, ClusterInventory inventory, Set<Long> leasedIds) {
    Map<Long, StoredLoad> currentLoads = current.getStoredLoads();
    for (StoredLoad load : horizon.getStoredLoads().values()) {
      // A load may have moved away and back since the horizon, and a snapshot may lie in between.
      if (load.equals(currentLoads.get(load.loadId()))
          && !leasedIds.contains(load.loadId())
          && settledVersions.getOrDefault(load.loadId(), Long.MAX_VALUE) <= horizon.version()) {
        Map<String, DeleteSections> requests = new HashMap<>();
        for (String nodeId : inventory.getNodeIds()) {
          BucketSet surplus = findSurplus(nodeId, load, current, inventory);
          if (surplus.stream().findAny().isPresent()) {
            requests.put(nodeId, new DeleteSections(load.loadId(), surplus));
          }
        }
        WorkerReplies.callWorkers(transport, membership, requests);
      }
    }
  }

  private static BucketSet findSurplus(
      String nodeId, StoredLoad load, CatalogState current, ClusterInventory inventory) {
    ReplicaMap map = current.getReplicaMap(load);
    return BucketSet.of(
        inventory.getBuckets(nodeId, load.loadId()).stream()
            .filter(
                bucket ->
                    map.getReplicas(bucket).stream()
                        .allMatch(
                            replica ->
                                !replica.equals(nodeId)
                                    && inventory
                                        .getBuckets(replica, load.loadId())
                                        .contains(bucket))));
  }
}
