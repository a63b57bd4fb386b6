package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Placement;
import dev.trivet.storage.FileInventory;
import dev.trivet.storage.ReplicaMap;
import dev.trivet.storage.StorageMessages.Inventory;
import dev.trivet.storage.StorageMessages.LoadInventory;
import dev.trivet.storage.StoredLoad;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Chooses substitutes for the live sections of a file that its worker has no space to rewrite. Once
 * they have moved like any others, the worker deletes or rewrites the file, and repair moves them
 * back. A substitute needs no space for a section that one of its files still has. Each round
 * derives the choice from its inventory alone.
 */
final class TemporaryMoves {
  private record SectionId(long loadId, int bucket) {}

  private record LoadFile(StoredLoad load, FileInventory file) {}

  private final CatalogSnapshot snapshot;
  private final Map<Long, StoredLoad> loads;
  private final ClusterInventory inventory;
  private final Map<SectionId, List<String>> replicasBySection = new HashMap<>();

  /** For each usable member, most of what remains free once it has all its own sections. */
  private final Map<String, Long> spareBytesByNode = new TreeMap<>();

  private final Map<String, Inventory> members;
  private final Map<Long, Map<Integer, List<String>>> restorableCopiesByLoad = new HashMap<>();

  /** The workers with a planned file, which are no substitutes. */
  private final Set<String> plannedNodeIds = new HashSet<>();

  TemporaryMoves(
      CatalogSnapshot snapshot,
      ClusterInventory inventory,
      MoveSpace space,
      Set<String> unwritableIds) {
    this.snapshot = snapshot;
    this.inventory = inventory;
    loads = snapshot.getState().getStoredLoads();
    members = new TreeMap<>(inventory.replies());
    members.keySet().retainAll(snapshot.getPlacement().getNodeIds());
    snapshot.getPlacement().replacedNodeIds().forEach(members::remove);
    members.forEach(
        (nodeId, reply) ->
            spareBytesByNode.put(
                nodeId,
                (long)
                    (MergeSpace.REQUIRED_FRACTION
                        * (reply.freeBytes() - space.getIncomingBytes(nodeId)))));
    spareBytesByNode.keySet().removeAll(unwritableIds);
    members.forEach(this::planWorker);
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
      if (tryPlanFile(nodeId, reply.freeBytes(), candidate.load, candidate.file, Map.of())) {
        return;
      }
    }
    // Only as a fallback, because a restored section delays the rewrite of its own file.
    for (LoadFile candidate : candidates) {
      if (tryPlanFile(
          nodeId,
          reply.freeBytes(),
          candidate.load,
          candidate.file,
          restorableCopiesByLoad.computeIfAbsent(
              candidate.load.loadId(), this::findRestorableCopies))) {
        return;
      }
    }
  }

  /** Plans nothing unless the rewrite of the sections without a substitute fits the worker. */
  private boolean tryPlanFile(
      String nodeId,
      long freeBytes,
      StoredLoad load,
      FileInventory file,
      Map<Integer, List<String>> restorableCopies) {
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
        List<String> restoringIds = restorableCopies.getOrDefault(bucket, List.of());
        List<String> substituteIds = new ArrayList<>(restoringIds);
        substituteIds.addAll(listSubstitutes(spareBytes, sectionBytes));
        substituteIds.removeAll(plannedNodeIds);
        for (String substituteId : substituteIds) {
          List<String> replicas =
              current.stream().map(id -> id.equals(nodeId) ? substituteId : id).toList();
          // The placement changes a pair that has a retired worker or shares a host.
          if (!current.contains(substituteId)
              && placement.chooseReplicas(bucket, replicas, List.of()).equals(replicas)) {
            if (!restoringIds.contains(substituteId)) {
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
    plannedNodeIds.add(nodeId);
    return true;
  }

  /** Returns by bucket the workers that have the section in a file, whether live or deleted. */
  private Map<Integer, List<String>> findRestorableCopies(long loadId) {
    Map<Integer, List<String>> copies = new HashMap<>();
    members.forEach(
        (nodeId, reply) ->
            reply.loads().stream()
                .filter(load -> load.loadId() == loadId)
                .flatMap(load -> load.files().stream())
                .flatMapToInt(
                    file ->
                        IntStream.concat(
                            file.buckets().stream(), file.restorableBuckets().stream()))
                .forEach(
                    bucket -> copies.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(nodeId)));
    return copies;
  }

  /** Returns the workers with at least {@code minBytes} to spare, in descending order of that. */
  private static List<String> listSubstitutes(Map<String, Long> spareBytes, long minBytes) {
    return spareBytes.entrySet().stream()
        .filter(spare -> spare.getValue() >= minBytes)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }
}
