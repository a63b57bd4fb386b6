package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Placement;
import dev.trivet.storage.table.HiddenColumn;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StoredLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The workers' free space at one inventory, less what merges have reserved since. A merge keeps its
 * sources until it commits, and must not fill a disk that loads and spills need. Thread-safe.
 */
final class MergeSpace {
  /** The part of the free space for a merge or rewrite that only makes scans faster. */
  static final double OPTIONAL_FRACTION = 0.5;

  /** The part for a rewrite that frees deleted rows or completes a split. */
  static final double REQUIRED_FRACTION = 0.8;

  private final Map<String, Inventory> inventories;
  private final Map<String, Long> freeBytesByNode = new HashMap<>();

  MergeSpace(Map<String, Inventory> inventories) {
    this.inventories = inventories;
    inventories.forEach((nodeId, inventory) -> freeBytesByNode.put(nodeId, inventory.freeBytes()));
  }

  boolean tryReserve(CatalogSnapshot snapshot, List<StoredLoad> sources, double fraction) {
    return reserveSpace(snapshot, sources, fraction).isEmpty();
  }

  /**
   * Reserves the space of the merge of {@code sources}, or returns the shortage that prevents it.
   * The merge may take {@code fraction} of each worker's free space. Tiny loads always fit, because
   * their count delays new loads.
   */
  synchronized Optional<String> reserveSpace(
      CatalogSnapshot snapshot, List<StoredLoad> sources, double fraction) {
    if (sources.stream().allMatch(StoredLoad::isTiny)) {
      return Optional.empty();
    }
    Map<String, Long> neededBytes = new TreeMap<>(estimateBytes(snapshot, sources));
    neededBytes.keySet().retainAll(freeBytesByNode.keySet());
    for (Map.Entry<String, Long> needed : neededBytes.entrySet()) {
      long maxBytes = (long) (fraction * freeBytesByNode.getOrDefault(needed.getKey(), 0L));
      if (needed.getValue() > maxBytes) {
        return Optional.of(
            "it needs %d bytes on worker %s, which can spare %d"
                .formatted(needed.getValue(), needed.getKey(), Math.max(0, maxBytes)));
      }
    }
    neededBytes.forEach((nodeId, bytes) -> freeBytesByNode.merge(nodeId, -bytes, Long::sum));
    return Optional.empty();
  }

  /**
   * Takes the larger of what each worker stores of {@code sources}, which shows skewed buckets, and
   * of its even share, which covers the buckets that it has yet to receive.
   */
  private Map<String, Long> estimateBytes(CatalogSnapshot snapshot, List<StoredLoad> sources) {
    Map<Long, Double> sizeRatios = new HashMap<>();
    Placement placement = snapshot.getPlacement();
    long[] bucketBytes = new long[placement.getBucketCount()];
    // Each hidden column tells a row's source from the others, which no source had to store.
    double hiddenBytesPerRow =
        HiddenColumn.STORED_COUNT * Math.log(sources.size()) / Math.log(1 << Byte.SIZE);
    for (StoredLoad load : sources) {
      int childCount =
          bucketBytes.length / snapshot.getState().getReplicaMap(load).getBucketCount();
      double liveFraction = (double) load.getLiveRowCount() / load.rowCount();
      double sizeRatio =
          liveFraction
              * (1 + hiddenBytesPerRow * load.rowCount() / Math.max(1, load.storedBytes()));
      sizeRatios.put(load.loadId(), sizeRatio);
      long childBytes = (long) (sizeRatio * load.getSectionBytes() / childCount);
      for (int bucket = 0; bucket < bucketBytes.length; bucket++) {
        bucketBytes[bucket] += load.buckets().contains(bucket / childCount) ? childBytes : 0;
      }
    }
    Map<String, Long> bytesByNode = new HashMap<>();
    for (int bucket = 0; bucket < bucketBytes.length; bucket++) {
      for (String nodeId : placement.getReplicas(bucket)) {
        bytesByNode.merge(nodeId, bucketBytes[bucket], Long::sum);
      }
    }
    inventories.forEach(
        (nodeId, inventory) -> {
          double liveBytes =
              inventory.loads().stream()
                  .mapToDouble(
                      load -> load.storedBytes() * sizeRatios.getOrDefault(load.loadId(), 0.0))
                  .sum();
          bytesByNode.merge(nodeId, (long) liveBytes, Math::max);
        });
    return bytesByNode;
  }
}
