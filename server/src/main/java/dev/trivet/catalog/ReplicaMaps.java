package dev.trivet.catalog;

import dev.trivet.storage.table.ReplicaMap;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Replica maps that are named by their content, so that equal maps are stored once. */
public final class ReplicaMaps {
  private ReplicaMaps() {}

  /** Returns the map in which bucket {@code i} is on the nodes {@code replicas.get(i)}. */
  public static ReplicaMap createMap(List<List<String>> replicas) {
    UUID digest = UUID.nameUUIDFromBytes(replicas.toString().getBytes(StandardCharsets.UTF_8));
    return ReplicaMap.of(
        digest.getMostSignificantBits() ^ digest.getLeastSignificantBits(), replicas);
  }

  /** Returns the nodes of each bucket. */
  public static List<List<String>> listReplicas(ReplicaMap map) {
    return IntStream.range(0, map.getBucketCount()).mapToObj(map::getReplicas).toList();
  }
}
