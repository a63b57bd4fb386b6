package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.Placement;
import dev.trivet.catalog.ReplicaMaps;
import dev.trivet.storage.ReplicaMap;
import dev.trivet.storage.StorageMessages.CopySections;
import dev.trivet.storage.StorageMessages.SectionSource;
import dev.trivet.storage.StoredLoad;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The copies that bring one load to its placement. A worker that is down but not yet replaced keeps
 * the sections that it has, so a restart moves no data.
 */
final class RepairPlan {
  private final StoredLoad load;
  private final Placement placement;
  private final List<List<String>> currentReplicas;
  private final Map<Integer, List<String>> movedReplicas = new TreeMap<>();
  private final Map<String, CopySections> copies = new TreeMap<>();
  private final Set<String> laggingNodeIds = new HashSet<>();

  /** Plans the repair, without new copies on {@code unwritableIds}. */
  RepairPlan(
      StoredLoad load,
      ReplicaMap replicaMap,
      Placement placement,
      ClusterInventory inventory,
      Set<String> unwritableIds) {
    this.load = load;
    this.placement = placement;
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

  Map<String, CopySections> getCopies() {
    return copies;
  }

  /** Returns the workers that lack a section which the catalog or the placement gives them. */
  Set<String> getLaggingNodeIds() {
    return laggingNodeIds;
  }

  boolean isEmpty() {
    return copies.isEmpty() && movedReplicas.isEmpty();
  }

  /** Returns the load's map once all copies but those to {@code failedIds} have been made. */
  ReplicaMap getRepairedMap(Set<String> failedIds) {
    // Buckets without rows follow the placement, so that repaired loads share one map.
    List<List<String>> replicas = new ArrayList<>(placement.replicas());
    load.buckets().stream().forEach(bucket -> replicas.set(bucket, currentReplicas.get(bucket)));
    movedReplicas.forEach(
        (bucket, nodeIds) -> {
          if (nodeIds.stream().noneMatch(failedIds::contains)) {
            replicas.set(bucket, nodeIds);
          }
        });
    return ReplicaMaps.createMap(replicas);
  }

  private void planBucket(
      int bucket, List<String> holders, Set<String> upIds, Set<String> noCopyIds) {
    List<String> current = currentReplicas.get(bucket);
    List<String> placed = placement.getReplicas(bucket);
    if (current.equals(placed) && holders.containsAll(placed)) {
      return;
    }
    List<String> preferred = Stream.concat(placed.stream(), current.stream()).toList();
    preferred.stream().filter(nodeId -> !holders.contains(nodeId)).forEach(laggingNodeIds::add);
    if (holders.isEmpty()) {
      return;
    }
    Set<String> excluded = new HashSet<>(noCopyIds);
    holders.forEach(excluded::remove);
    current.stream()
        .filter(id -> !upIds.contains(id) && !placement.replacedNodeIds().contains(id))
        .forEach(excluded::remove);
    List<String> chosen = placement.chooseReplicas(bucket, preferred, excluded);
    if (chosen.size() < placement.getReplicaCount()) {
      return;
    }
    for (String nodeId : chosen) {
      if (upIds.contains(nodeId) && !holders.contains(nodeId)) {
        copies
            .computeIfAbsent(nodeId, _ -> new CopySections(load.loadId(), new ArrayList<>()))
            .sections()
            .add(new SectionSource(bucket, holders));
      }
    }
    if (!chosen.equals(current)) {
      movedReplicas.put(bucket, chosen);
    }
  }
}
