package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Placement;
import dev.trivet.storage.table.FileInventory;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StoredLoad;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Frees a file in which holes are impossible, and which its worker has no space to rewrite. Its
 * live sections move to substitutes like any others. The worker then deletes or rewrites the file,
 * and they move back. Each round derives the choice from its inventory alone.
 */
final class TemporaryMoves {
  private record SectionId(long loadId, int bucket) {}

  private record LoadFile(StoredLoad load, FileInventory file) {}

  private final CatalogSnapshot snapshot;
  private final Map<Long, StoredLoad> loads;
  private final ClusterInventory inventory;
  private final MoveSpace space;
  private final Map<SectionId, List<String>> replicasBySection = new HashMap<>();

  /** For each member that may be a substitute. */
  private final Map<String, Long> spareBytesByNode = new TreeMap<>();

  /** No section moves to {@code excludedIds}. */
  TemporaryMoves(
      CatalogSnapshot snapshot,
      ClusterInventory inventory,
      MoveSpace space,
      Set<String> excludedIds) {
    this.snapshot = snapshot;
    this.inventory = inventory;
    this.space = space;
    loads = snapshot.getState().getStoredLoads();
    Map<String, Inventory> members = new TreeMap<>(inventory.replies());
    members.keySet().retainAll(snapshot.getPlacement().getNodeIds());
    snapshot.getPlacement().replacedNodeIds().forEach(members::remove);
    Map<String, Inventory> substitutes = new TreeMap<>(members);
    substitutes.keySet().removeAll(excludedIds);
    substitutes.forEach(
        (nodeId, reply) ->
            spareBytesByNode.put(
                nodeId, space.getSpareBytes(nodeId) - MoveSpace.computeReservedSpareBytes(reply)));
    members.forEach(this::planWorker);
    // One file at a time may take the space of loads and spills, if no file is freed otherwise.
    for (Map.Entry<String, Inventory> member : members.entrySet()) {
      if (replicasBySection.isEmpty()) {
        substitutes.keySet().forEach(id -> spareBytesByNode.put(id, space.getSpareBytes(id)));
        planWorker(member.getKey(), member.getValue());
      }
    }
  }

  /** Returns the workers that store a section for now, in place of those of the placement. */
  Optional<List<String>> findReplicas(long loadId, int bucket) {
    return Optional.ofNullable(replicasBySection.get(new SectionId(loadId, bucket)));
  }

  /** Plans at most one file, because its space usually lets the worker rewrite the others. */
  private void planWorker(String nodeId, Inventory reply) {
    List<LoadFile> candidates = new ArrayList<>();
    for (LoadInventory stored : reply.loads()) {
      StoredLoad load = loads.get(stored.loadId());
      for (FileInventory file : stored.files()) {
        if (load != null && file.unusedBytes() > 0) {
          if (FileInventory.computeRewriteSpace(file.getLiveBytes()) <= reply.freeBytes()) {
            return;
          }
          candidates.add(new LoadFile(load, file));
        }
      }
    }
    // Each move adds to the unused bytes, so later rounds continue with the same file.
    candidates.sort(Comparator.comparingLong(candidate -> -candidate.file.unusedBytes()));
    for (LoadFile candidate : candidates) {
      if (tryPlanFile(nodeId, reply.freeBytes(), candidate.load, candidate.file)) {
        return;
      }
    }
  }

  /** Plans nothing unless the rewrite of the sections without a substitute fits the worker. */
  private boolean tryPlanFile(String nodeId, long freeBytes, StoredLoad load, FileInventory file) {
    ReplicaMap map = snapshot.getState().getReplicaMap(load);
    Placement placement = snapshot.getPlacement().withCoarserBuckets(map.getBucketCount());
    Map<String, Long> spareBytes = new TreeMap<>(spareBytesByNode);
    Map<SectionId, List<String>> planned = new HashMap<>();
    Map<Integer, Long> bytesByBucket = file.getBytesByBucket();
    for (int bucket : file.buckets().stream().filter(load.buckets()::contains).toArray()) {
      long sectionBytes = bytesByBucket.getOrDefault(bucket, 0L);
      SectionId section = new SectionId(load.loadId(), bucket);
      List<String> current = replicasBySection.getOrDefault(section, map.getReplicas(bucket));
      if (!current.contains(nodeId)) {
        planned.put(section, current);
      } else if (map.getReplicas(bucket).stream()
          .allMatch(id -> inventory.getBuckets(id, load.loadId()).contains(bucket))) {
        for (String substituteId : listSubstitutes(section, spareBytes, sectionBytes)) {
          List<String> replicas =
              current.stream().map(id -> id.equals(nodeId) ? substituteId : id).toList();
          // The placement changes a pair that has a retired worker or shares a host.
          if (!current.contains(substituteId)
              && placement.chooseReplicas(bucket, replicas, List.of()).equals(replicas)) {
            if (!hasCopy(substituteId, section)) {
              spareBytes.merge(substituteId, -sectionBytes, Long::sum);
            }
            planned.put(section, replicas);
            break;
          }
        }
      }
    }
    planned.keySet().forEach(section -> bytesByBucket.remove(section.bucket));
    long rewriteBytes =
        FileInventory.computeRewriteSpace(
            bytesByBucket.values().stream().mapToLong(Long::longValue).sum());
    if (rewriteBytes > freeBytes) {
      return false;
    }
    replicasBySection.putAll(planned);
    spareBytesByNode.putAll(spareBytes);
    spareBytesByNode.remove(nodeId);
    return true;
  }

  /** Returns whether the worker stores the section, or has started to copy it. */
  private boolean hasCopy(String nodeId, SectionId section) {
    return inventory.getBuckets(nodeId, section.loadId).contains(section.bucket)
        || space.getCopyTargets(section.loadId, section.bucket).contains(nodeId);
  }

  /**
   * Returns the workers with at least {@code minBytes} to spare, in descending order of that. Those
   * with a copy of {@code section} need no space and come first, because a later round records the
   * move only if it chooses the same substitute.
   */
  private List<String> listSubstitutes(
      SectionId section, Map<String, Long> spareBytes, long minBytes) {
    return spareBytes.entrySet().stream()
        .filter(spare -> spare.getValue() >= minBytes || hasCopy(spare.getKey(), section))
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .sorted(Comparator.comparing(nodeId -> !hasCopy(nodeId, section)))
        .toList();
  }
}
