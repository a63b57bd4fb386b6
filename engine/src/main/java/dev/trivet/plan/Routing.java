package dev.trivet.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** Where an exchange sends each row. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Routing {
  /**
   * Up to this many workers connect to all others. More would have tiny direct blocks, and their
   * handshakes would time out, so they repartition only in two hops.
   */
  int MAX_MESH_WORKER_COUNT = 512;

  /** To lane 0. */
  record Gather() implements Routing {}

  /**
   * To every worker, once. Valid only as the right input of a join.
   *
   * @param estimatedBytes the total size, which decides between few messages and few bytes per link
   * @param maxRowCount with more rows, the fragment fails so that the query can be planned again
   */
  record Broadcast(long estimatedBytes, long maxRowCount) implements Routing {
    public Broadcast(long estimatedBytes) {
      this(estimatedBytes, Long.MAX_VALUE);
    }

    /** Returns the message of the error with which {@code maxRowCount} ends the fragment. */
    public static String describeExcess(int joinId) {
      return "the replicated build side of join " + joinId + " has far more rows than estimated";
    }
  }

  /**
   * To the lane that owns the bucket of the keys' hash.
   *
   * @param laneCount for {@link Owners#FIRST_LANES}, the number of receiving lanes
   * @param nullKeysLocal whether a row with a NULL key stays on its lane, because it matches
   *     nothing
   * @param hotKeyHashes hashes whose rows stay on their lane, or go to every lane if {@code
   *     replicateHotKeys}
   */
  record Hash(
      List<Column> keys,
      Owners owners,
      int laneCount,
      boolean nullKeysLocal,
      List<Long> hotKeyHashes,
      boolean replicateHotKeys)
      implements Routing {}

  /** The map from bucket to lane. */
  enum Owners {
    /** {@link LaneLayout#scanLanes}: rows meet a table that is distributed by the same keys. */
    SCAN_LANES,
    /** {@link LaneLayout#hashLanes}. */
    HASH_LANES,
    /** The bucket modulo {@link Hash#laneCount}, which keeps a small exchange on few lanes. */
    FIRST_LANES
  }
}
