package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Placement;
import dev.trivet.storage.FileInventory;
import dev.trivet.storage.StorageMessages.Inventory;
import dev.trivet.storage.StorageMessages.LoadInventory;
import dev.trivet.storage.StoredLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The space that one round's moves may take on each worker. They leave room for the rewrites that
 * free moved sections and, on a worker whose buckets do not fit, for loads and spills.
 */
final class MoveSpace {
  /** The part of its capacity that stays free on a worker whose buckets do not fit. */
  private static final double RESERVED_FRACTION = 0.2;

  private final Map<Long, Placement> placementsByLoad = new HashMap<>();
  private final Map<String, Long> incomingBytesByNode = new HashMap<>();
  private final Map<String, Long> availableBytesByNode = new HashMap<>();

  MoveSpace(CatalogSnapshot snapshot, ClusterInventory inventory) {
    for (StoredLoad load : snapshot.getState().getStoredLoads().values()) {
      int bucketCount = snapshot.getState().getReplicaMap(load).getBucketCount();
      Placement placement = snapshot.getPlacement().withCoarserBuckets(bucketCount);
      placementsByLoad.put(load.loadId(), placement);
      for (int bucket : load.buckets().stream().toArray()) {
        for (String nodeId : placement.getReplicas(bucket)) {
          if (!inventory.getBuckets(nodeId, load.loadId()).contains(bucket)) {
            incomingBytesByNode.merge(nodeId, load.getSectionBytes(), Long::sum);
          }
        }
      }
    }
    inventory
        .replies()
        .forEach(
            (nodeId, reply) ->
                availableBytesByNode.put(nodeId, computeAvailableBytes(nodeId, reply)));
  }

  /** Returns the size of the sections that the placement gives a worker, and that it lacks. */
  long getIncomingBytes(String nodeId) {
    return incomingBytesByNode.getOrDefault(nodeId, 0L);
  }

  boolean hasSpace(List<String> nodeIds, long bytes) {
    return nodeIds.stream().allMatch(id -> availableBytesByNode.getOrDefault(id, 0L) >= bytes);
  }

  void reserveSpace(List<String> nodeIds, long bytes) {
    nodeIds.forEach(nodeId -> availableBytesByNode.merge(nodeId, -bytes, Long::sum));
  }

  private long computeAvailableBytes(String nodeId, Inventory reply) {
    long capacityBytes = reply.freeBytes();
    long growthBytes = getIncomingBytes(nodeId);
    long reservedBytes = 0;
    for (LoadInventory load : reply.loads()) {
      capacityBytes += load.storedBytes();
      Placement placement = placementsByLoad.get(load.loadId());
      if (placement == null) {
        continue;
      }
      for (FileInventory file : load.files()) {
        long outgoingBytes =
            file.getSectionBytes()
                * file.buckets().stream()
                    .filter(bucket -> bucket < placement.getBucketCount())
                    .filter(bucket -> !placement.getReplicas(bucket).contains(nodeId))
                    .count();
        if (outgoingBytes + file.unusedBytes() > 0) {
          growthBytes -= outgoingBytes + file.unusedBytes();
          reservedBytes =
              Math.max(
                  reservedBytes,
                  FileInventory.computeRewriteSpace(file.liveBytes() - outgoingBytes));
        }
      }
    }
    long maxBytes = (long) (MergeSpace.REQUIRED_FRACTION * reply.freeBytes());
    if (growthBytes > maxBytes) {
      reservedBytes = Math.max(reservedBytes, (long) (RESERVED_FRACTION * capacityBytes));
    }
    return Math.min(maxBytes, reply.freeBytes() - reservedBytes);
  }
}
