package dev.trivet.coordinator.maintenance;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Retention;
import dev.trivet.storage.table.HiddenColumn;
import dev.trivet.storage.table.StorageMessages.Inventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableSpace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The workers' free space at one inventory, less what merges have reserved since. A merge keeps its
 * sources until it commits, and must not fill a disk that loads and spills need. Thread-safe.
 */
final class MergeSpace {
  /** The part of the free space for a merge or rewrite that only makes scans faster. */
  static final double OPTIONAL_FRACTION = 0.5;

  /** The part for a rewrite that frees deleted rows or completes a split. */
  static final double REQUIRED_FRACTION = 0.8;

  /** Leaves room for small loads above the fraction at which retained data is released. */
  private static final double MIN_FREE_FRACTION_WITH_RETAINED_SOURCE =
      1.1 * ReleasePlan.MIN_FREE_FRACTION;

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
   * The merge may take {@code fraction} of each worker's free space, and must not cause a release
   * of retained data. Tiny loads always fit, because their count delays new loads.
   */
  synchronized Optional<String> reserveSpace(
      CatalogSnapshot snapshot, List<StoredLoad> sources, double fraction) {
    if (sources.stream().allMatch(StoredLoad::isTiny)) {
      return Optional.empty();
    }
    Map<String, Long> neededBytes = new TreeMap<>(estimateBytes(snapshot, sources));
    neededBytes.keySet().retainAll(freeBytesByNode.keySet());
    Retention retention = snapshot.getState().retention();
    Set<Long> retainedIds =
        retention.streamStoredLoads().map(StoredLoad::loadId).collect(Collectors.toSet());
    Set<Long> freedIds =
        sources.stream()
            .filter(load -> !retention.retainsAfterMerge(load))
            .map(StoredLoad::loadId)
            .collect(Collectors.toSet());
    boolean retainsSource = sources.stream().anyMatch(load -> !freedIds.contains(load.loadId()));
    for (Map.Entry<String, Long> needed : neededBytes.entrySet()) {
      Inventory inventory = Objects.requireNonNull(inventories.get(needed.getKey()));
      long freeBytes = freeBytesByNode.getOrDefault(needed.getKey(), 0L);
      long maxBytes = (long) (fraction * freeBytes);
      String cause = "";
      if (needed.getValue() <= maxBytes) {
        maxBytes =
            freeBytes
                - computeReservedBytes(
                    inventory,
                    retainedIds,
                    freedIds,
                    retainsSource
                        && !hasLastingShortage(snapshot.getState(), needed.getKey(), inventory));
        cause = " until retained data expires (see system.retention and trivet.retention)";
      }
      if (needed.getValue() > maxBytes) {
        return Optional.of(
            "it needs %d bytes on worker %s, which can spare %d%s"
                .formatted(needed.getValue(), needed.getKey(), Math.max(0, maxBytes), cause));
      }
    }
    neededBytes.forEach((nodeId, bytes) -> freeBytesByNode.merge(nodeId, -bytes, Long::sum));
    return Optional.empty();
  }

  /**
   * Returns the free space that a merge must leave on a worker so that it causes no release.
   *
   * @param freedIds the sources whose files are deleted after the commit
   * @param reservesSource whether to allow for another source that stays until it expires
   */
  private static long computeReservedBytes(
      Inventory inventory, Set<Long> retainedIds, Set<Long> freedIds, boolean reservesSource) {
    TableSpace space = inventory.space();
    double temporaryBytes = MoveSpace.MIN_FREE_FRACTION_WITHOUT_RELEASE * space.capacityBytes();
    if (reservesSource) {
      double lastingBytes =
          MIN_FREE_FRACTION_WITH_RETAINED_SOURCE * space.capacityBytes()
              - sumStoredBytes(inventory, freedIds);
      return (long) Math.max(temporaryBytes, lastingBytes);
    }
    return sumStoredBytes(inventory, retainedIds) > 0 ? (long) temporaryBytes : 0;
  }

  /** Such a worker needs a rewrite at once, because only that lets it free deleted rows. */
  private static boolean hasLastingShortage(
      CatalogState state, String nodeId, Inventory inventory) {
    Map<Long, StoredLoad> storedLoads = state.getStoredLoads();
    TableSpace space = inventory.space();
    long temporaryBytes =
        inventory.loads().stream()
            .filter(load -> !storedLoads.containsKey(load.loadId()))
            .mapToLong(LoadInventory::storedBytes)
            .sum();
    return space.hasAllDisks()
        && space.computeShortageBytes(ReleasePlan.MIN_FREE_FRACTION)
            > temporaryBytes
                + space.damagedBytes()
                + space.rewriteBytes()
                + ReleasePlan.sumSubstituteBytes(state, nodeId, inventory);
  }

  private static long sumStoredBytes(Inventory inventory, Set<Long> loadIds) {
    return inventory.loads().stream()
        .filter(load -> loadIds.contains(load.loadId()))
        .mapToLong(LoadInventory::storedBytes)
        .sum();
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
