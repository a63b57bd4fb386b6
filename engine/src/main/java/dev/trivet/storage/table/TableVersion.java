package dev.trivet.storage.table;

import dev.trivet.columnar.DataType;
import java.util.Arrays;
import java.util.List;

/**
 * Everything that a scan of one table must read in one snapshot.
 *
 * @param deletionLoads the loads that the {@link Deletions} of {@code loads} name
 * @param replicaMaps the maps that both kinds of load refer to
 * @param bucketCount the count in which a scan names its buckets. During a split a load may have a
 *     multiple of it; since buckets are hash ranges, each then stands for several adjacent
 *     sections.
 */
public record TableVersion(
    long tableId,
    String tableName,
    List<DataType> types,
    List<StoredLoad> loads,
    List<StoredLoad> deletionLoads,
    List<ReplicaMap> replicaMaps,
    int bucketCount) {
  /** Creates a version without deleted rows. */
  public TableVersion(
      long tableId,
      String tableName,
      List<DataType> types,
      List<StoredLoad> loads,
      List<ReplicaMap> replicaMaps,
      int bucketCount) {
    this(tableId, tableName, types, loads, List.of(), replicaMaps, bucketCount);
  }

  /** Includes deleted rows. */
  public long getStoredRowCount() {
    return loads.stream().mapToLong(StoredLoad::rowCount).sum();
  }

  public TableVersion withLoads(List<StoredLoad> newLoads) {
    return new TableVersion(
        tableId, tableName, types, newLoads, deletionLoads, replicaMaps, bucketCount);
  }

  /**
   * Returns the words of {@code deletions}. Inverted ones have those that the origin filters drop.
   */
  public TableVersion selectDeletions(Deletions deletions) {
    TableVersion words = selectDeletionLoads(deletions.loadIds());
    if (!deletions.isInverted()) {
      return words;
    }
    return words.withLoads(
        words.loads.stream()
            .map(
                load ->
                    load.originFilter() == null
                        ? load
                        : load.withOriginFilter(load.originFilter().negate()))
            .toList());
  }

  /** Returns the deletion loads {@code loadIds} as a table of {@link Deletions#LAYOUT}. */
  public TableVersion selectDeletionLoads(List<Long> loadIds) {
    List<StoredLoad> selected =
        deletionLoads.stream().filter(load -> loadIds.contains(load.loadId())).toList();
    if (selected.size() != loadIds.size()) {
      throw new IllegalStateException(
          "table %s lacks one of the deletion loads %s".formatted(tableName, loadIds));
    }
    int lowestCount =
        selected.stream()
            .mapToInt(load -> getReplicaMap(load).getBucketCount())
            .min()
            .orElseThrow();
    return new TableVersion(
        tableId, tableName, Deletions.LAYOUT.getTypes(), selected, replicaMaps, lowestCount);
  }

  /** Returns the ids of the nodes that store the section of {@code load} in {@code bucket}. */
  public List<String> getReplicas(StoredLoad load, int bucket) {
    return getReplicaMap(load).getReplicas(bucket);
  }

  /** Returns the load's own buckets that have rows and lie within the ascending {@code buckets}. */
  public int[] findStoredBuckets(StoredLoad load, int[] buckets) {
    int childCount = getReplicaMap(load).getBucketCount() / bucketCount;
    if (childCount * bucketCount != getReplicaMap(load).getBucketCount()) {
      throw new IllegalStateException(
          "load %d cannot be read as %d buckets".formatted(load.loadId(), bucketCount));
    }
    int[] storedBuckets = new int[buckets.length * childCount];
    int count = 0;
    for (int index = 0; index < storedBuckets.length; index++) {
      storedBuckets[count] = buckets[index / childCount] * childCount + index % childCount;
      count += load.buckets().contains(storedBuckets[count]) ? 1 : 0;
    }
    return Arrays.copyOf(storedBuckets, count);
  }

  /** Returns this table with only {@code load}, in that load's own buckets. */
  public TableVersion selectLoad(StoredLoad load) {
    ReplicaMap map = getReplicaMap(load);
    return new TableVersion(
        tableId, tableName, types, List.of(load), deletionLoads, replicaMaps, map.getBucketCount());
  }

  public ReplicaMap getReplicaMap(StoredLoad load) {
    for (ReplicaMap replicaMap : replicaMaps) {
      if (replicaMap.id() == load.replicaMapId()) {
        return replicaMap;
      }
    }
    throw new IllegalStateException(
        "table %s lacks replica map %d of load %d"
            .formatted(tableName, load.replicaMapId(), load.loadId()));
  }
}
