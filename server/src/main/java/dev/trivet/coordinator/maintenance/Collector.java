package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.SnapshotLeases.LeasedLoad;
import dev.trivet.catalog.SnapshotLeases.Summary;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.TemporarySchemas;
import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.node.Node;
import dev.trivet.node.NodeConfig;
import dev.trivet.storage.table.StorageMessages.DeleteLoads;
import dev.trivet.storage.table.StorageMessages.DiscardStagedRows;
import dev.trivet.storage.table.StoredLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Aborts the loads that no coordinator drives, drops the temporary schemas that have no session,
 * and deletes the files that nothing can read.
 *
 * <p>It deletes by a <em>horizon</em>: a state that was read from a quorum, apart from the loads
 * that older snapshots on any coordinator report. A load that began by then and is neither running
 * nor in a table can never be in one again. The id of any other load is not in the horizon's
 * history, and it is left alone.
 */
final class Collector {
  /**
   * Asks a coordinator about its snapshots before {@code version}, and about its running loads and
   * temporary schemas.
   */
  @MessageId("maintenance.get_activity")
  record GetActivity(long version, List<Long> runningLoadIds, List<Long> schemaIds)
      implements Request<Activity> {}

  record Activity(
      Summary leases,
      List<Long> abandonedLoadIds,
      List<Long> abandonedSchemaIds,
      PinnedLoads pinnedLoads) {}

  private final Node node;
  private final Transport transport;
  private final Catalog catalog;
  private final Duration pollTimeout;
  private final SilenceTimer silences;

  /** By load id, a version since which repair has not touched the load. */
  private final Map<Long, Long> settledVersions = new HashMap<>();

  private @Nullable CatalogState pendingHorizon;

  Collector(Node node, Catalog catalog) {
    this.node = node;
    this.catalog = catalog;
    transport = node.getTransport();
    NodeConfig.Timing timing = node.getConfig().timing();
    pollTimeout = timing.failureTimeout().dividedBy(3);
    silences =
        new SilenceTimer(
            node.getClock()::getNanoTime,
            timing.maintenanceInterval().plus(pollTimeout.multipliedBy(2)),
            timing.leaseTimeout());
  }

  void abortLoads(Activity activity) {
    if (!activity.abandonedLoadIds.isEmpty()) {
      catalog.commitChanges(List.of(new Change.AbortLoads(activity.abandonedLoadIds)));
    }
  }

  void dropTemporarySchemas(Activity activity) {
    if (!activity.abandonedSchemaIds.isEmpty()) {
      catalog.commitChanges(List.of(TemporarySchemas.createDrop(activity.abandonedSchemaIds)));
    }
  }

  /**
   * Returns whether the workers hold nothing that {@code current} has given up.
   *
   * @param activity from {@link #pollCoordinators} for {@code current}
   * @param repairingIds the loads whose replicas repair may have moved since {@code current}
   */
  boolean collectGarbage(
      MaintenanceRound round,
      CatalogState current,
      Activity activity,
      ClusterInventory inventory,
      Set<Long> repairingIds) {

    Set<Long> loadIds = current.getStoredLoads().keySet();
    loadIds.forEach(loadId -> settledVersions.putIfAbsent(loadId, current.version()));
    settledVersions.keySet().removeIf(id -> repairingIds.contains(id) || !loadIds.contains(id));
    discardStagedRows(round, current, inventory);
    Summary leases = activity.leases;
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
    deleteLoads(round, horizon, inventory, leasedIds);
    // A statement may read a load where it was between two moves, which no lease names.
    activity.pinnedLoads.findUnrecordedLoads(current).stream()
        .map(PinnedLoads.PinnedLoad::loadId)
        .filter(loadIds::contains)
        .forEach(leasedIds::add);
    deleteSurplusSections(round, horizon, current, inventory, leasedIds);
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

  /** Returns the combined activity of all coordinators. */
  Activity pollCoordinators(CatalogState current) {
    PinnedLoads pinned = PinnedLoads.createEmpty();
    NodeConfig config = node.getConfig();
    Summary leases = Summary.NONE;
    List<Long> abandonedIds = new ArrayList<>();
    List<Long> abandonedSchemaIds = new ArrayList<>();
    for (String coordinatorId : config.getCoordinatorIds()) {
      List<Long> runningIds =
          current.runningLoads().values().stream()
              .filter(load -> load.coordinatorId().equals(coordinatorId))
              .map(LoadRecord::loadId)
              .toList();
      List<Long> schemaIds =
          current.database().schemas().stream()
              .filter(schema -> coordinatorId.equals(schema.coordinatorId()))
              .map(Schema::id)
              .toList();
      Activity activity =
          fetchActivity(coordinatorId, new GetActivity(current.version(), runningIds, schemaIds));
      leases = leases.merge(activity.leases);
      abandonedIds.addAll(activity.abandonedLoadIds);
      abandonedSchemaIds.addAll(activity.abandonedSchemaIds);
      pinned.addAll(coordinatorId, activity.pinnedLoads);
      if (activity.leases.equals(Summary.UNKNOWN)
          && runningIds.stream()
              .map(current.runningLoads()::get)
              .anyMatch(Predicate.not(LoadRecord::compaction))) {
        pinned.silentIds().add(coordinatorId);
      }
    }
    return new Activity(leases, abandonedIds, abandonedSchemaIds, pinned);
  }

  /** A silent coordinator may hold any lease until the lease timeout, and none after it. */
  private Activity fetchActivity(String coordinatorId, GetActivity request) {
    try {
      Activity activity = Futures.await(transport.call(coordinatorId, request), pollTimeout);
      silences.recordReply(coordinatorId);
      return activity;
    } catch (TrivetException _) {
      Futures.checkInterrupted();
      return silences.recordFailure(coordinatorId)
          ? new Activity(
              Summary.NONE, request.runningLoadIds, request.schemaIds, PinnedLoads.createEmpty())
          : new Activity(Summary.UNKNOWN, List.of(), List.of(), PinnedLoads.createEmpty());
    }
  }

  /** No snapshot reads unsealed rows, so those of a load that has ended need no horizon. */
  private static void discardStagedRows(
      MaintenanceRound round, CatalogState current, ClusterInventory inventory) {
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
    round.callWorkers(requests);
  }

  static boolean hasEnded(CatalogState state, long loadId) {
    return state.history().containsEntry(loadId) && !state.runningLoads().containsKey(loadId);
  }

  private static void deleteLoads(
      MaintenanceRound round,
      CatalogState horizon,
      ClusterInventory inventory,
      Set<Long> leasedIds) {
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
                requests.put(nodeId, new DeleteLoads(round.id(), deadIds));
              }
            });
    round.callWorkers(requests);
  }

  private void deleteSurplusSections(
      MaintenanceRound round,
      CatalogState horizon,
      CatalogState current,
      ClusterInventory inventory,
      Set<Long> leasedIds) {
    Map<Long, StoredLoad> currentLoads = current.getStoredLoads();
    for (StoredLoad load : horizon.getStoredLoads().values()) {
      // A load may have moved away and back since the horizon, and a snapshot may lie in between.
      if (load.equals(currentLoads.get(load.loadId()))
          && !leasedIds.contains(load.loadId())
          && settledVersions.getOrDefault(load.loadId(), Long.MAX_VALUE) <= horizon.version()) {
        new SurplusCopies(load, current.getReplicaMap(load), inventory).deleteCopies(round);
      }
    }
  }
}
