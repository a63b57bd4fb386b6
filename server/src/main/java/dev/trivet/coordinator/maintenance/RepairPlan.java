package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.ReplicaMaps;
import dev.trivet.coordinator.maintenance.CopyPlan.Purpose;
import dev.trivet.coordinator.transaction.DomainSeparation;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The copies that bring one load to its placement. A worker that is down but not yet replaced keeps
 * the sections that it has, so a restart moves no data.
 */
final class RepairPlan {
  private record SectionRepair(int bucket, List<String> holders, List<String> chosen) {}

  private final StoredLoad load;
  private final MoveThrottle throttle;
  private final MoveSpace space;
  private final TemporaryMoves temporaryMoves;
  private final ReplicaMap replicaMap;
  private final Placement placement;
  private final List<List<String>> currentReplicas;
  private final Map<Integer, List<String>> movedReplicas = new TreeMap<>();
  private final ClusterInventory inventory;
  private final CopyPlan copies;
  private final Set<String> laggingNodeIds = new HashSet<>();
  private final Set<String> moveTargetIds = new HashSet<>();
  private final Set<String> degradedIds;
  private final DomainSeparation separation;
  private final List<SectionRepair> substituteRepairs = new ArrayList<>();
  private final List<SectionRepair> balancingMoves = new ArrayList<>();
  private boolean hasRepairs;
  private boolean hasCopiedMoves;

  /** Whether a section waits for the throttle, or for the copy of an earlier round. */
  private boolean isWaiting;

  private RepairPlan(
      StoredLoad load,
      ReplicaMap replicaMap,
      Placement placement,
      ClusterInventory inventory,
      Set<String> unwritableIds,
      Set<String> degradedIds,
      MoveThrottle throttle,
      MoveSpace space,
      TemporaryMoves temporaryMoves) {
    this.load = load;
    this.temporaryMoves = temporaryMoves;
    this.degradedIds = degradedIds;
    this.replicaMap = replicaMap;
    this.throttle = throttle;
    this.space = space;
    this.inventory = inventory;
    copies = new CopyPlan(load.loadId(), inventory, space);
    this.placement = placement.withCoarserBuckets(replicaMap.getBucketCount());
    separation = new DomainSeparation(this.placement, inventory.nodesById());
    currentReplicas = ReplicaMaps.listReplicas(replicaMap);
    Set<String> noCopyIds = new HashSet<>(placement.getNodeIds());
    noCopyIds.removeAll(inventory.getNodeIds());
    noCopyIds.addAll(unwritableIds);
    noCopyIds.addAll(placement.replacedNodeIds());
    Map<Integer, List<String>> holders = inventory.getHolders(load.loadId());
    load.buckets().stream()
        .forEach(
            bucket ->
                planBucket(
                    bucket,
                    holders.getOrDefault(bucket, List.of()),
                    inventory.getNodeIds(),
                    noCopyIds));
  }

  /**
   * Returns the plans by load id, without new copies on {@code unwritableIds}, and with {@code
   * degradedIds} as the last choice of target and source. A worker's space goes to its own buckets
   * before those for which it is a substitute. Moves for balance wait while any repair has a source
   * and a target, because they would take its space and its bandwidth.
   *
   * <p>Among the copies on substitutes, those of live loads precede those of retained loads.
   */
  static Map<Long, RepairPlan> planLoads(
      CatalogSnapshot snapshot,
      ClusterInventory inventory,
      Set<String> unwritableIds,
      Set<String> degradedIds,
      MoveThrottle throttle,
      MoveSpace space) {
    Set<String> avoidedIds = new HashSet<>(unwritableIds);
    avoidedIds.addAll(degradedIds);
    TemporaryMoves temporaryMoves = new TemporaryMoves(snapshot, inventory, space, avoidedIds);
    Map<Long, RepairPlan> plans = new LinkedHashMap<>();
    for (StoredLoad load : snapshot.getState().getTableIdsByLoad().keySet()) {
      plans.put(
          load.loadId(),
          new RepairPlan(
              load,
              snapshot.getState().getReplicaMap(load),
              snapshot.getPlacement(),
              inventory,
              unwritableIds,
              degradedIds,
              throttle,
              space,
              temporaryMoves));
    }
    Set<Long> liveIds = snapshot.getState().getLiveLoads().keySet();
    plans.values().stream()
        .sorted(Comparator.comparing(plan -> !liveIds.contains(plan.load.loadId())))
        .forEachOrdered(plan -> plan.substituteRepairs.forEach(plan::planRepair));
    boolean holdsMoves = plans.values().stream().anyMatch(plan -> plan.hasRepairs);
    for (RepairPlan plan : plans.values()) {
      plan.balancingMoves.forEach(move -> plan.planMove(move, holdsMoves));
    }
    return plans;
  }

  CopyPlan getCopies() {
    return copies;
  }

  /** Returns whether a plan that is not empty may change the load's map without another copy. */
  boolean canChangeMap() {
    return hasCopiedMoves || (!isWaiting && copies.isEmpty());
  }

  /**
   * Returns the workers that lack a section which the catalog or the placement gives them, unless
   * its move waits for space. For {@code bypassedIds}, a section with two copies elsewhere does not
   * count.
   */
  Set<String> getLaggingNodeIds(Set<String> bypassedIds) {
    return Stream.concat(
            laggingNodeIds.stream(), moveTargetIds.stream().filter(id -> !bypassedIds.contains(id)))
        .collect(Collectors.toSet());
  }

  /** Returns whether {@code nodeId} lacks a section that has two copies elsewhere. */
  boolean awaitsMoveTo(String nodeId) {
    return moveTargetIds.contains(nodeId);
  }

  /** Returns whether nothing is to do, now or later. No map may go on naming a retired worker. */
  boolean isEmpty() {
    return copies.isEmpty()
        && movedReplicas.isEmpty()
        && !isWaiting
        && (replicaMap.nodeIds().stream().allMatch(placement::isMember)
            || getRepairedMap((_, _) -> true).id() == replicaMap.id());
  }

  /** Returns the workers whose copies {@link #getRepairedMap} tests. */
  Stream<String> streamMoveTargets() {
    return movedReplicas.values().stream()
        .flatMap(List::stream)
        .filter(inventory.getNodeIds()::contains);
  }

  /**
   * Returns the load's map with the moves whose copies satisfy {@code isConfirmed}. A worker that
   * is down cannot confirm one, and is chosen only for buckets that the map already gives it.
   */
  ReplicaMap getRepairedMap(BiPredicate<String, Integer> isConfirmed) {
    // Buckets without rows follow the placement, so that repaired loads share one map.
    List<List<String>> replicas = new ArrayList<>(placement.replicas());
    load.buckets().stream().forEach(bucket -> replicas.set(bucket, currentReplicas.get(bucket)));
    movedReplicas.forEach(
        (bucket, nodeIds) -> {
          if (nodeIds.stream()
              .filter(inventory.getNodeIds()::contains)
              .allMatch(nodeId -> isConfirmed.test(nodeId, bucket))) {
            replicas.set(bucket, nodeIds);
          }
        });
    return ReplicaMaps.createMap(replicas);
  }

  private void planBucket(
      int bucket, List<String> holders, Set<String> upIds, Set<String> noCopyIds) {
    List<String> current = currentReplicas.get(bucket);
    List<String> placed = placement.getReplicas(bucket);
    Optional<List<String>> temporary = temporaryMoves.findReplicas(load.loadId(), bucket);
    if (temporary.isPresent() && holders.containsAll(current)) {
      if (space.isCopying(load.loadId(), bucket)) {
        isWaiting = true;
      } else {
        planCopies(bucket, holders, temporary.get());
      }
      return;
    }
    if (current.equals(placed) && holders.containsAll(placed)) {
      return;
    }
    isWaiting |= space.isCopying(load.loadId(), bucket);
    List<String> preferred = Stream.concat(placed.stream(), current.stream()).toList();
    Set<String> excluded = new HashSet<>(noCopyIds);
    Set<String> keptIds = new HashSet<>(holders);
    current.stream()
        .filter(id -> !upIds.contains(id) && !placement.replacedNodeIds().contains(id))
        .filter(placement::isMember)
        .forEach(keptIds::add);
    excluded.removeAll(keptIds);
    List<String> chosen =
        placement.chooseReplicas(
            bucket,
            preferred,
            excluded,
            degradedIds.stream().filter(id -> !holders.contains(id)).toList());
    // The repair of a lost copy may take all space, and so may the separation of two copies in one
    // failure domain.
    boolean isRepair =
        holders.isEmpty()
            || current.size() < placement.getReplicaCount()
            || !keptIds.containsAll(current)
            || separation.findTarget(bucket, current, excluded).isPresent();
    List<String> targets = listTargets(holders, chosen);
    if (!isRepair) {
      balancingMoves.add(new SectionRepair(bucket, holders, chosen));
      return;
    }
    laggingNodeIds.addAll(findLackingNodes(bucket, holders));
    if (chosen.size() < placement.getReplicaCount()
        || (holders.isEmpty() && !inventory.hasDamagedCopy(load.loadId(), bucket))) {
      return;
    }
    // A search of retained files is slow, and a holder that is down probably has the section
    // intact.
    if (holders.isEmpty()
        && !keptIds.isEmpty()
        && inventory.getSuspectHolders(load.loadId(), bucket).isEmpty()) {
      return;
    }
    if (space.isCopying(load.loadId(), bucket)) {
      hasRepairs |= !holders.isEmpty() && !targets.isEmpty();
      return;
    }
    // A section without a holder has a request of its own, and may be beyond repair.
    if (holders.isEmpty()) {
      planCopies(bucket, holders, chosen);
      return;
    }
    if (placement.homes().get(bucket).containsAll(targets)) {
      planRepair(new SectionRepair(bucket, holders, chosen));
    } else {
      substituteRepairs.add(new SectionRepair(bucket, holders, chosen));
    }
  }

  private List<String> findLackingNodes(int bucket, List<String> holders) {
    return Stream.concat(
            placement.getReplicas(bucket).stream(), currentReplicas.get(bucket).stream())
        .filter(nodeId -> !holders.contains(nodeId))
        .toList();
  }

  /** A move that is held or lacks space is not deferred, which would delay the load's deletions. */
  private void planMove(SectionRepair move, boolean isHeld) {
    List<String> targets = listTargets(move.holders, move.chosen);
    if (space.isCopying(load.loadId(), move.bucket)) {
      moveTargetIds.addAll(findLackingNodes(move.bucket, move.holders));
    } else if (space.hasSpace(targets, space.getSectionBytes(load.loadId(), move.bucket))) {
      moveTargetIds.addAll(findLackingNodes(move.bucket, move.holders));
      if (move.chosen.size() >= placement.getReplicaCount() && (targets.isEmpty() || !isHeld)) {
        planCopies(move.bucket, move.holders, move.chosen);
      }
    }
  }

  private void planRepair(SectionRepair repair) {
    List<String> targets = listTargets(repair.holders, repair.chosen);
    hasRepairs |= !targets.isEmpty();
    if (space.tryReserveRepair(
        targets, space.getSectionBytes(load.loadId(), repair.bucket), copies)) {
      planCopies(repair.bucket, repair.holders, repair.chosen);
    }
  }

  private List<String> listTargets(List<String> holders, List<String> chosen) {
    return chosen.stream()
        .filter(nodeId -> inventory.getNodeIds().contains(nodeId) && !holders.contains(nodeId))
        .toList();
  }

  private void planCopies(int bucket, List<String> holders, List<String> chosen) {
    List<String> targets = listTargets(holders, chosen);
    // A worker that gives the bucket up is the first source, since queries no longer scan it there.
    List<String> sources =
        holders.stream()
            .sorted(
                Comparator.<String, Boolean>comparing(degradedIds::contains)
                    .thenComparing(chosen::contains))
            .toList();
    boolean isMove =
        holders.size() >= placement.getReplicaCount()
            && !(separation.isInOneDomain(currentReplicas.get(bucket))
                && !separation.isInOneDomain(chosen));
    if (!targets.isEmpty()
        && isMove
        && !throttle.tryReserve(
            Stream.concat(Stream.of(sources.getFirst()), targets.stream()).toList(),
            load.getSectionBytes())) {
      isWaiting = true;
      return;
    }
    space.reserveSpace(targets, space.getSectionBytes(load.loadId(), bucket));
    for (String nodeId : targets) {
      Purpose repairPurpose =
          placement.homes().get(bucket).contains(nodeId) ? Purpose.REPAIR : Purpose.SUBSTITUTION;
      copies.addCopy(nodeId, bucket, sources, isMove ? Purpose.MOVE : repairPurpose);
    }
    if (!chosen.equals(currentReplicas.get(bucket))) {
      movedReplicas.put(bucket, chosen);
      hasCopiedMoves |= targets.isEmpty();
      // A ready worker's partner may stop, and queries read only the copies that the map names.
      if (!holders.containsAll(currentReplicas.get(bucket))) {
        placement.getReplicas(bucket).stream()
            .filter(nodeId -> !currentReplicas.get(bucket).contains(nodeId))
            .forEach(laggingNodeIds::add);
      }
    }
  }
}
