package dev.trivet.storage.table;

import dev.trivet.columnar.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The nodes that store each bucket. Loads with the same placement share one map.
 *
 * @param nodeIndexes for each bucket, {@link #REPLICA_COUNT} 16-bit indexes into {@code nodeIds},
 *     or -1 for a missing replica; packed because every query plan carries them
 */
public record ReplicaMap(long id, List<String> nodeIds, Bytes nodeIndexes) {
  public static final int REPLICA_COUNT = 2;
  private static final int BYTES_PER_BUCKET = REPLICA_COUNT * Short.BYTES;

  /** Returns the map in which bucket {@code i} is on the nodes {@code replicas.get(i)}. */
  public static ReplicaMap of(long id, List<List<String>> replicas) {
    Map<String, Integer> indexes = new LinkedHashMap<>();
    ByteBuffer buffer = ByteBuffer.allocate(replicas.size() * BYTES_PER_BUCKET);
    for (List<String> nodeIds : replicas) {
      if (nodeIds.size() > REPLICA_COUNT) {
        throw new IllegalArgumentException("more than " + REPLICA_COUNT + " replicas: " + nodeIds);
      }
      for (int replica = 0; replica < REPLICA_COUNT; replica++) {
        int index =
            replica < nodeIds.size()
                ? indexes.computeIfAbsent(nodeIds.get(replica), _ -> indexes.size())
                : -1;
        buffer.putShort((short) index);
      }
    }
    return new ReplicaMap(id, List.copyOf(indexes.keySet()), new Bytes(buffer.array()));
  }

  public int getBucketCount() {
    return nodeIndexes.data().length / BYTES_PER_BUCKET;
  }

  /** Returns the ids of the nodes that store {@code bucket}. */
  public List<String> getReplicas(int bucket) {
    ByteBuffer buffer = ByteBuffer.wrap(nodeIndexes.data()).position(bucket * BYTES_PER_BUCKET);
    List<String> replicas = new ArrayList<>(REPLICA_COUNT);
    for (int replica = 0; replica < REPLICA_COUNT; replica++) {
      int index = buffer.getShort();
      if (index >= 0) {
        replicas.add(nodeIds.get(index));
      }
    }
    return replicas;
  }
}
