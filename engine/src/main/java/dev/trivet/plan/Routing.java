package dev.trivet.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.KeyStripes;
import java.util.List;

/** Where an exchange sends each row. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Routing {
  /** A lane completes this many handshakes well within their timeout. */
  int MAX_MESH_PEERS_PER_LANE = 512;

  /** Returns whether a worker connects to all others. If not, it repartitions in two hops. */
  static boolean hasFullMesh(int workerCount, int laneCount) {
    return workerCount <= MAX_MESH_PEERS_PER_LANE * laneCount;
  }

  /** To task 0. */
  record Gather() implements Routing {}

  /**
   * To every worker, once. Valid only as the right input of a join.
   *
   * @param estimatedBytes the total size, which decides between few messages and few bytes per link
   * @param maxRowCount with more rows, the fragment fails so that the query can be planned again
   * @param isLocal whether each worker computes all rows itself, from a copy of the input's probe
   *     table
   */
  record Broadcast(long estimatedBytes, long maxRowCount, boolean isLocal) implements Routing {
    public Broadcast(long estimatedBytes, long maxRowCount) {
      this(estimatedBytes, maxRowCount, false);
    }

    public Broadcast(long estimatedBytes) {
      this(estimatedBytes, Long.MAX_VALUE);
    }
  }

  /**
   * To the task that owns the bucket of the keys' hash.
   *
   * @param taskCount for {@link Owners#FIRST_TASKS}, the number of receiving tasks
   * @param nullKeysLocal whether a row with a NULL key stays on its task, because it matches
   *     nothing
   * @param hotKeyHashes hashes whose rows stay on their task, or go to every task if {@code
   *     replicateHotKeys}
   * @param stripeDomains if not empty, keys within these domains go to the task that {@link
   *     KeyStripes} chooses
   */
  record Hash(
      List<Column> keys,
      Owners owners,
      int taskCount,
      boolean nullKeysLocal,
      List<Long> hotKeyHashes,
      boolean replicateHotKeys,
      List<Domain> stripeDomains)
      implements Routing {
    public Hash(
        List<Column> keys,
        Owners owners,
        int taskCount,
        boolean nullKeysLocal,
        List<Long> hotKeyHashes,
        boolean replicateHotKeys) {
      this(keys, owners, taskCount, nullKeysLocal, hotKeyHashes, replicateHotKeys, List.of());
    }

    public Hash withStripes(List<Domain> domains) {
      return new Hash(
          keys, owners, taskCount, nullKeysLocal, hotKeyHashes, replicateHotKeys, domains);
    }
  }

  /**
   * Only each row's keys go to the task that {@code hash} chooses, and the matching build columns
   * come back. Valid only as the left input of a join that tracks no right matches.
   *
   * @param maxPoolBytes the most of a worker's pool that the rows may take while they wait
   * @param keepsPartitioning whether the join must emit each row on the task that it came from
   */
  record Lookup(Hash hash, long maxPoolBytes, boolean keepsPartitioning) implements Routing {}

  /** The map from bucket to task. */
  enum Owners {
    /** {@link TaskLayout#scanTasks}: rows meet a table that is distributed by the same keys. */
    SCAN_TASKS,
    /** {@link TaskLayout#hashTasks}. */
    HASH_TASKS,
    /** The bucket modulo {@link Hash#taskCount}, which keeps a small exchange on few tasks. */
    FIRST_TASKS,
    /** No bucket: the only key is the index of the task. */
    KEY_AS_TASK
  }
}
