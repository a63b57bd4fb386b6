package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Placement;
import dev.trivet.coordinator.maintenance.CopyPlan.Copy;
import dev.trivet.storage.table.FileInventory;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import dev.trivet.storage.table.StoredLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The space that one round's moves may take on each worker. On one whose buckets do not fit, they
 * leave room for loads and spills. Repairs may take that room too, but over several rounds, because
 * a request that does not fit fails as a whole.
 */
final class MoveSpace {
  /** The part of its capacity that stays free on a worker whose buckets do not fit. */
  private static final double RESERVED_FRACTION = 0.2;

  private record SectionId(long loadId, int bucket) {}

  private final Map<SectionId, Set<String>> copyTargetsBySection = new HashMap<>();
  private final Map<Long, Placement> placementsByLoad = new HashMap<>();
  private final Map<Long, List<FileInventory>> filesByLoad = new HashMap<>();
  private final Map<Long, Map<Integer, Long>> sectionBytesByLoad = new HashMap<>();
  private final Map<String, Long> incomingBytesByNode = new HashMap<>();
  private final Map<String, Long> availableBytesByNode = new HashMap<>();
  private final Map<String, Long> maxBytesByNode = new HashMap<>();
  private final Map<String, Long> repairBytesByNode = new HashMap<>();

  /** Reserves the space of the {@code startedCopies} of earlier rounds. */
  MoveSpace(CatalogSnapshot snapshot, ClusterInventory inventory, List<Copy> startedCopies) {
    inventory.replies().values().stream()
        .flatMap(reply -> reply.loads().stream())
        .forEach(
            load ->
                filesByLoad
                    .computeIfAbsent(load.loadId(), _ -> new ArrayList<>())
                    .addAll(load.files()));
    for (StoredLoad load : snapshot.getState().getStoredLoads().values()) {
      int bucketCount = snapshot.getState().getReplicaMap(load).getBucketCount();
      Placement placement = snapshot.getPlacement().withCoarserBuckets(bucketCount);
      placementsByLoad.put(load.loadId(), placement);
      for (int bucket : load.buckets().stream().toArray()) {
        for (String nodeId : placement.getReplicas(bucket)) {
          if (!inventory.getBuckets(nodeId, load.loadId()).contains(bucket)) {
            incomingBytesByNode.merge(nodeId, getSectionBytes(load.loadId(), bucket), Long::sum);
          }
        }
      }
    }
    inventory
        .replies()
        .forEach(
            (nodeId, reply) -> {
              long maxBytes = (long) (MergeSpace.REQUIRED_FRACTION * reply.freeBytes());
              maxBytesByNode.put(nodeId, maxBytes);
              availableBytesByNode.put(nodeId, computeAvailableBytes(nodeId, reply, maxBytes));
            });
    startedCopies.forEach(copy -> reserveStartedCopy(copy, inventory));
  }

  /** Returns whether a copy of the section has started, and is not yet in the inventory. */
  boolean isCopying(long loadId, int bucket) {
    return !getCopyTargets(loadId, bucket).isEmpty();
  }

  /** Returns the workers whose copy of the section has started, and is not yet in the inventory. */
  Set<String> getCopyTargets(long loadId, int bucket) {
    return copyTargetsBySection.getOrDefault(new SectionId(loadId, bucket), Set.of());
  }

  /** Returns the size of a section, or 0 if no worker has listed it. */
  long getSectionBytes(long loadId, int bucket) {
    return sectionBytesByLoad
        .computeIfAbsent(loadId, this::collectSectionBytes)
        .getOrDefault(bucket, 0L);
  }

  boolean hasSpace(List<String> nodeIds, long bytes) {
    return nodeIds.stream().allMatch(id -> availableBytesByNode.getOrDefault(id, 0L) >= bytes);
  }

  /** Returns most of the space that remains on a worker once it has all its own sections. */
  long getSpareBytes(String nodeId) {
    long maxBytes = maxBytesByNode.getOrDefault(nodeId, 0L);
    long incomingBytes = incomingBytesByNode.getOrDefault(nodeId, 0L);
    return maxBytes - (long) (MergeSpace.REQUIRED_FRACTION * incomingBytes);
  }

  /** Returns the part of {@link #getSpareBytes} that loads and spills need. */
  static long computeReservedSpareBytes(Inventory reply) {
    long capacityBytes =
        reply.freeBytes() + reply.loads().stream().mapToLong(LoadInventory::storedBytes).sum();
    return (long) (MergeSpace.REQUIRED_FRACTION * RESERVED_FRACTION * capacityBytes);
  }

  void reserveSpace(List<String> nodeIds, long bytes) {
    for (String nodeId : nodeIds) {
      availableBytesByNode.merge(nodeId, -bytes, Long::sum);
    }
  }

  /**
   * Returns whether this round may add the repair of a section to {@code copies}. One that fits no
   * round is tried alone: it may fit the last free bytes, and a failure selects a substitute.
   */
  boolean tryReserveRepair(List<String> nodeIds, long bytes, CopyPlan copies) {
    for (String nodeId : nodeIds) {
      long maxBytes = maxBytesByNode.getOrDefault(nodeId, 0L);
      if (bytes > maxBytes
          ? copies.hasRequest(nodeId)
          : repairBytesByNode.getOrDefault(nodeId, 0L) + bytes > maxBytes) {
        return false;
      }
    }
    nodeIds.stream()
        .filter(nodeId -> bytes <= maxBytesByNode.getOrDefault(nodeId, 0L))
        .forEach(nodeId -> repairBytesByNode.merge(nodeId, bytes, Long::sum));
    return true;
  }

  private void reserveStartedCopy(Copy copy, ClusterInventory inventory) {
    long loadId = copy.request().loadId();
    for (SectionSource section : copy.request().sections()) {
      if (!inventory.getBuckets(copy.targetId(), loadId).contains(section.bucket())) {
        long bytes = getSectionBytes(loadId, section.bucket());
        copyTargetsBySection
            .computeIfAbsent(new SectionId(loadId, section.bucket()), _ -> new HashSet<>())
            .add(copy.targetId());
        reserveSpace(List.of(copy.targetId()), bytes);
        repairBytesByNode.merge(copy.targetId(), bytes, Long::sum);
      }
    }
  }

  private Map<Integer, Long> collectSectionBytes(long loadId) {
    Map<Integer, Long> bytesByBucket = new HashMap<>();
    filesByLoad
        .getOrDefault(loadId, List.of())
        .forEach(file -> bytesByBucket.putAll(file.getBytesByBucket()));
    return bytesByBucket;
  }

  private long computeAvailableBytes(String nodeId, Inventory reply, long maxBytes) {
    long capacityBytes = reply.freeBytes();
    long growthBytes = incomingBytesByNode.getOrDefault(nodeId, 0L);
    for (LoadInventory load : reply.loads()) {
      capacityBytes += load.storedBytes();
      Placement placement = placementsByLoad.get(load.loadId());
      if (placement == null) {
        continue;
      }
      for (FileInventory file : load.files()) {
        growthBytes -=
            file.buckets().stream()
                .filter(bucket -> bucket < placement.getBucketCount())
                .filter(bucket -> !placement.getReplicas(bucket).contains(nodeId))
                .mapToLong(bucket -> getSectionBytes(load.loadId(), bucket))
                .sum();
      }
    }
    long reservedBytes = growthBytes > maxBytes ? (long) (RESERVED_FRACTION * capacityBytes) : 0;
    return Math.min(maxBytes, reply.freeBytes() - reservedBytes);
  }
}
