package dev.trivet.storage;

import dev.trivet.columnar.DataType;
import java.util.List;

/**
 * Everything that a scan of one table must read in one snapshot.
 *
 * @param replicaMaps the maps that {@code loads} refer to
 */
public record TableVersion(
    long tableId,
    String tableName,
    List<DataType> types,
    List<StoredLoad> loads,
    List<ReplicaMap> replicaMaps) {
  /** Returns the ids of the nodes that store the section of {@code load} in {@code bucket}. */
  public List<String> getReplicas(StoredLoad load, int bucket) {
    for (ReplicaMap replicaMap : replicaMaps) {
      if (replicaMap.id() == load.replicaMapId()) {
        return replicaMap.getReplicas(bucket);
      }
    }
    throw new IllegalStateException(
        "table %s lacks replica map %d of load %d"
            .formatted(tableName, load.replicaMapId(), load.loadId()));
  }
}
