package dev.trivet.storage;

import dev.trivet.columnar.DataType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Everything that a scan of one table must read in one snapshot.
 *
 * @param replicaMaps the maps that {@code loads} refer to
 * @param bucketCount the count in which a scan names its buckets. During a split a load may have a
 *     multiple of it; since buckets are hash ranges, each then stands for several adjacent
 *     sections.
 */
public record TableVersion(
    long tableId,
    String tableName,
    List<DataType> types,
    List<StoredLoad> loads,
    List<ReplicaMap> replicaMaps,
    int bucketCount) {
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
    return IntStream.range(0, buckets.length * childCount)
        .map(index -> buckets[index / childCount] * childCount + index % childCount)
        .filter(load.buckets()::contains)
        .toArray();
  }

  /** Returns this table with only {@code load}, in that load's own buckets. */
  TableVersion selectLoad(StoredLoad load) {
    ReplicaMap map = getReplicaMap(load);
    return new TableVersion(
        tableId, tableName, types, List.of(load), List.of(map), map.getBucketCount());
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
