package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Placement;
import dev.trivet.catalog.ReplicaMaps;
import dev.trivet.coordinator.maintenance.CopyPlan.Purpose;
import dev.trivet.coordinator.maintenance.PinnedLoads.PinnedLoad;
import dev.trivet.coordinator.transaction.DomainSeparation;
import dev.trivet.coordinator.transaction.LastReplicaMaps;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.ReplicaMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The copies that a pinned load needs. Its files stay until it is released, so a section moves only
 * to replace a lost copy or to reach a second host, and never for balance.
 */
final class PinnedRepairPlan {
  /** Tells a coordinator the new map of a load that is in no table. */
  @MessageId("maintenance.move_pinned_load")
  record MovePinnedLoad(long loadId, ReplicaMap map) implements Request<Boolean> {}

  private final PinnedLoad load;
  private final ReplicaMap map;
  private final ClusterInventory inventory;
  private final Placement placement;
  private final Set<String> unwritableIds;
  private final DomainSeparation separation;
  private final MoveSpace space;
  private final CopyPlan copies;
  private final Map<Integer, List<String>> movedReplicas = new HashMap<>();
  private final Set<String> laggingNodeIds = new HashSet<>();

  /** Unless {@code isMovable}, it only restores the copies that {@code map} names. */
  PinnedRepairPlan(
      PinnedLoad load,
      ReplicaMap map,
      boolean isMovable,
      Placement placement,
      ClusterInventory inventory,
      Set<String> unwritableIds,
      MoveSpace space) {
    this.load = load;
    this.map = map;
    this.inventory = inventory;
    this.placement = placement.withCoarserBuckets(map.getBucketCount());
    this.unwritableIds = unwritableIds;
    this.space = space;
    separation = new DomainSeparation(this.placement, inventory.nodesById());
    copies = new CopyPlan(load.loadId(), inventory, space);
    Map<Integer, List<String>> holdersByBucket = inventory.getHolders(load.loadId());
    for (int bucket : load.buckets().stream().toArray()) {
      List<String> holders = holdersByBucket.getOrDefault(bucket, List.of());
      if (!holders.isEmpty() || inventory.hasDamagedCopy(load.loadId(), bucket)) {
        planCopies(
            bucket, holders, isMovable ? planMove(bucket, holders) : map.getReplicas(bucket));
      }
    }
  }

  static void registerHandler(Transport transport, LastReplicaMaps lastMaps) {
    transport.register(
        MovePinnedLoad.class,
        move -> {
          lastMaps.recordMove(move.loadId, move.map);
          return true;
        });
  }

  /** Returns the workers that lack a section, or whose copy a coordinator does not know of. */
  Set<String> getLaggingNodeIds() {
    return laggingNodeIds;
  }

  /** Returns the work, if there is any. A coordinator that misses a move gets it next round. */
  Optional<Repairer.Repair> createRepair(MaintenanceRound round, Set<String> coordinatorIds) {
    if (copies.isEmpty() && movedReplicas.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new Repairer.Repair(
            copies,
            () -> {
              publishMoves(round, coordinatorIds);
              return Optional.empty();
            }));
  }

  private void publishMoves(MaintenanceRound round, Set<String> coordinatorIds) {
    BiPredicate<String, Integer> isConfirmed =
        round.confirmCopies(
            load.loadId(),
            movedReplicas.values().stream().flatMap(List::stream).filter(this::isUp));
    List<List<String>> replicas = new ArrayList<>(ReplicaMaps.listReplicas(map));
    movedReplicas.forEach(
        (bucket, nodeIds) -> {
          if (nodeIds.stream().filter(this::isUp).allMatch(id -> isConfirmed.test(id, bucket))) {
            replicas.set(bucket, nodeIds);
          }
        });
    if (!replicas.equals(ReplicaMaps.listReplicas(map))) {
      NodePolls.pollNodes(
          round.transport(),
          List.copyOf(coordinatorIds),
          new MovePinnedLoad(load.loadId(), ReplicaMaps.createMap(replicas)));
    }
  }

  /** Returns the replicas that {@code bucket} should have. */
  private List<String> planMove(int bucket, List<String> holders) {
    List<String> current = map.getReplicas(bucket);
    List<String> kept =
        current.stream().filter(id -> holders.contains(id) || isTemporarilyDown(id)).toList();
    // Also a retiring worker, which gets no copy: its state tells when its partners may stop.
    current.stream().filter(id -> !holders.contains(id)).forEach(laggingNodeIds::add);
    // A retiring worker is not spare before the load is released, so its copy counts.
    if (kept.equals(current)
        && (current.equals(placement.getReplicas(bucket)) || !separation.isInOneDomain(current))) {
      return current;
    }
    List<String> excluded =
        placement.getNodeIds().stream()
            .filter(id -> !isUp(id) || unwritableIds.contains(id))
            .filter(id -> !kept.contains(id) && !holders.contains(id))
            .toList();
    if (kept.equals(current) && separation.findTarget(bucket, current, excluded).isEmpty()) {
      return current;
    }
    // Of two replicas in one failure domain, the first stays.
    List<String> preferred =
        Stream.of(
                kept.stream().filter(holders::contains).toList(),
                current,
                holders,
                placement.getReplicas(bucket))
            .flatMap(List::stream)
            .toList();
    List<String> chosen = placement.chooseReplicas(bucket, preferred, excluded);
    if (chosen.size() < placement.getReplicaCount() || current.containsAll(chosen)) {
      return current;
    }
    movedReplicas.put(bucket, chosen);
    chosen.stream().filter(id -> !current.contains(id)).forEach(laggingNodeIds::add);
    return chosen;
  }

  private void planCopies(int bucket, List<String> holders, List<String> replicas) {
    for (String nodeId : replicas) {
      if (!holders.contains(nodeId) && placement.isMember(nodeId) && isUp(nodeId)) {
        laggingNodeIds.add(nodeId);
        if (!unwritableIds.contains(nodeId)
            && !space.isCopying(load.loadId(), bucket)
            && (holders.isEmpty()
                || space.tryReserveRepair(
                    List.of(nodeId), space.getSectionBytes(load.loadId(), bucket), copies))) {
          copies.addCopy(nodeId, bucket, holders, Purpose.REPAIR);
        }
      }
    }
  }

  private boolean isUp(String nodeId) {
    return inventory.getNodeIds().contains(nodeId);
  }

  private boolean isTemporarilyDown(String nodeId) {
    return !isUp(nodeId)
        && placement.isMember(nodeId)
        && !placement.replacedNodeIds().contains(nodeId);
  }
}
