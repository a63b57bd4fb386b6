package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.SnapshotLeases;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.transaction.DomainSeparation;
import dev.trivet.coordinator.transaction.LastReplicaMaps;
import dev.trivet.coordinator.transaction.LoadReplicas.OpenLoad;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.node.NodeState;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The loads that open snapshots read and open transactions write.
 *
 * @param latestLoads those of {@code loads} whose maps a coordinator gives to its next statement
 * @param unsealedMapIds the maps of the loads that still take rows
 * @param unreplacedWorkers by load id, the workers whose failure has left staged rows with one copy
 * @param coordinatorIds the coordinators that have reported loads to the leader
 * @param silentIds the coordinators that have not answered, although they may still commit a load
 */
record PinnedLoads(
    Set<PinnedLoad> loads,
    Set<PinnedLoad> latestLoads,
    Set<Long> unsealedMapIds,
    Map<Long, Set<String>> unreplacedWorkers,
    Map<Long, ReplicaMap> replicaMaps,
    Set<String> coordinatorIds,
    Set<String> silentIds) {
  /** A load on the workers of one replica map. */
  record PinnedLoad(long loadId, BucketSet buckets, long replicaMapId) {}

  static PinnedLoads createEmpty() {
    return new PinnedLoads(
        new HashSet<>(),
        new HashSet<>(),
        new HashSet<>(),
        new HashMap<>(),
        new HashMap<>(),
        new HashSet<>(),
        new HashSet<>());
  }

  /**
   * Returns the loads of this coordinator's transactions, and of its snapshots before {@code
   * version}.
   */
  static PinnedLoads collectLocal(SnapshotLeases leases, Transactions transactions, long version) {
    PinnedLoads pinned = createEmpty();
    LastReplicaMaps lastMaps = transactions.getLastReplicaMaps();
    // A statement of a fixed snapshot can have other maps than its lease.
    Set<CatalogState> states = Collections.newSetFromMap(new IdentityHashMap<>());
    states.addAll(leases.listOpenStates());
    states.addAll(transactions.listStatementStates());
    for (CatalogState state : states) {
      if (state.version() < version) {
        for (StoredLoad load : state.getLiveLoads().values()) {
          pinned.addMaps(load, state.getReplicaMap(load), lastMaps);
        }
      }
    }
    for (OpenLoad open : transactions.listOpenLoads()) {
      pinned.addMaps(open.load(), open.replicaMap(), lastMaps);
      if (!open.isSealed()) {
        pinned.unsealedMapIds.add(open.replicaMap().id());
      }
    }
    pinned.unreplacedWorkers.putAll(transactions.findUnreplacedWorkers());
    return pinned;
  }

  void addAll(String coordinatorId, PinnedLoads other) {
    loads.addAll(other.loads);
    latestLoads.addAll(other.latestLoads);
    unsealedMapIds.addAll(other.unsealedMapIds);
    unreplacedWorkers.putAll(other.unreplacedWorkers);
    replicaMaps.putAll(other.replicaMaps);
    if (!other.loads.isEmpty()) {
      coordinatorIds.add(coordinatorId);
    }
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

  /** Plans the repair of the unrecorded loads, without new copies on {@code unwritableIds}. */
  List<PinnedRepairPlan> planRepairs(
      CatalogSnapshot snapshot,
      ClusterInventory inventory,
      Set<String> unwritableIds,
      MoveSpace space) {
    Set<Long> liveIds = snapshot.getState().getStoredLoads().keySet();
    return findUnrecordedLoads(snapshot.getState()).stream()
        // An open load may have begun after a split that the snapshot lacks.
        .filter(load -> getMap(load).getBucketCount() <= snapshot.getPlacement().getBucketCount())
        .map(
            load ->
                new PinnedRepairPlan(
                    load,
                    getMap(load),
                    latestLoads.contains(load) && !liveIds.contains(load.loadId),
                    snapshot.getPlacement(),
                    inventory,
                    unwritableIds,
                    space))
        .toList();
  }

  /**
   * Returns the workers that get a copy when a load is sealed, because it writes both replicas to
   * one other failure domain. That domain must not stop before then.
   */
  Set<String> findPendingCopyTargets(DomainSeparation separation) {
    return unsealedMapIds.stream()
        .map(replicaMaps::get)
        .flatMap(map -> separation.findTargets(map).stream())
        .collect(Collectors.toSet());
  }

  /**
   * Returns the members that stay as they are, because an unreported load may need their domain.
   */
  List<String> findUnverifiedWorkers(Placement placement, List<WorkerStatus> workers) {
    if (silentIds.isEmpty() || !placement.hasSeveralDomains()) {
      return List.of();
    }
    return workers.stream()
        .filter(worker -> worker.state() != NodeState.READY)
        .map(WorkerStatus::getNodeId)
        .filter(placement::isMember)
        .toList();
  }

  private ReplicaMap getMap(PinnedLoad load) {
    return Objects.requireNonNull(replicaMaps.get(load.replicaMapId));
  }

  private void addMaps(StoredLoad load, ReplicaMap map, LastReplicaMaps lastMaps) {
    PinnedLoad original = addLoad(load, map);
    latestLoads.add(
        lastMaps.findMap(load.loadId()).map(latest -> addLoad(load, latest)).orElse(original));
  }

  private PinnedLoad addLoad(StoredLoad load, ReplicaMap map) {
    PinnedLoad pinned = new PinnedLoad(load.loadId(), load.buckets(), map.id());
    loads.add(pinned);
    replicaMaps.put(map.id(), map);
    return pinned;
  }
}
