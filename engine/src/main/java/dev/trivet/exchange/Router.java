package dev.trivet.exchange;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.KeyStripes;
import dev.trivet.columnar.LongVector;
import dev.trivet.plan.Routing;
import dev.trivet.plan.TaskLayout;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the target task of each row of one sender. */
final class Router {
  private final Routing.Hash routing;
  private final int[] keyIndexes;
  private final int localTask;
  private final KeyHasher hasher;
  private final int[] bucketTasks;
  private final long[] hotHashes;
  private final @Nullable KeyStripes stripes;

  /** A one-word Bloom filter per group of hashes, which spares most rows the binary search. */
  private final long[] hotFilter = new long[64];

  private int[] hotRows = new int[0];
  private int hotRowCount;
  private long[] lastHashes = new long[0];

  Router(ExchangeSpec spec, Routing.Hash routing, TaskLayout layout, int localTask) {
    this.routing = routing;
    this.localTask = localTask;
    keyIndexes = spec.keyIndexes();
    hasher = createHasher(spec.fields(), keyIndexes);
    bucketTasks = getBucketTasks(routing, layout);
    stripes =
        routing.stripeDomains().isEmpty()
            ? null
            : new KeyStripes(routing.stripeDomains(), keyIndexes, bucketTasks, localTask);
    hotHashes = routing.hotKeyHashes().stream().mapToLong(Long::longValue).sorted().toArray();
    for (long hash : hotHashes) {
      hotFilter[getFilterIndex(hash)] |= 1L << hash;
    }
  }

  static KeyHasher createHasher(List<Field> fields, int[] keyIndexes) {
    return new KeyHasher(
        Arrays.stream(keyIndexes).mapToObj(index -> fields.get(index).type()).toList(), keyIndexes);
  }

  /** Returns the number of tasks, from task 0 on, that can receive rows. */
  static int getTargetCount(Routing routing, TaskLayout layout) {
    if (!(routing instanceof Routing.Hash hash)) {
      return 1;
    }
    boolean hasLocalRows = hash.nullKeysLocal() || !hash.hotKeyHashes().isEmpty();
    return hash.owners() == Routing.Owners.FIRST_TASKS && !hasLocalRows
        ? Math.min(hash.taskCount(), layout.getTaskCount())
        : layout.getTaskCount();
  }

  /** Fills {@code targets}. A row with a hot key targets the sender's own task. */
  void routeRows(Batch batch, int[] targets) {
    int rowCount = batch.rowCount();
    if (routing.owners() == Routing.Owners.KEY_AS_TASK) {
      long[] tasks = ((LongVector) batch.getColumn(keyIndexes[0])).values();
      for (int row = 0; row < rowCount; row++) {
        targets[row] = (int) tasks[row];
      }
      return;
    }
    if (stripes == null) {
      routeByHash(batch, targets);
    } else {
      routeByStripes(stripes, batch, targets);
    }
    for (int i = 0; routing.nullKeysLocal() && i < keyIndexes.length; i++) {
      boolean[] nulls = batch.getColumn(keyIndexes[i]).nulls();
      for (int row = 0; nulls != null && row < rowCount; row++) {
        targets[row] = nulls[row] ? localTask : targets[row];
      }
    }
  }

  /** Returns how many rows of the last batch must also go to every other task. */
  int getReplicatedRowCount() {
    return routing.replicateHotKeys() ? hotRowCount : 0;
  }

  /** Returns the key hashes of the last batch, unless it was routed by stripes or task. */
  long[] getHashes() {
    return lastHashes;
  }

  int[] getReplicatedRows() {
    return hotRows;
  }

  private void routeByHash(Batch batch, int[] targets) {
    long[] hashes = hasher.hash(batch);
    lastHashes = hashes;
    lookUpTasks(hashes, bucketTasks, targets, batch.rowCount());
    hotRowCount = 0;
    if (hotHashes.length > 0) {
      keepHotRows(hashes, targets, batch.rowCount());
    }
  }

  /** Equal keys outside the stripes must meet too, so those are hashed. */
  private void routeByStripes(KeyStripes keyStripes, Batch batch, int[] targets) {
    long[] localKeys = keyStripes.locateRows(batch, targets);
    long[] hashes = null;
    for (int row = 0; row < batch.rowCount(); row++) {
      if (localKeys[row] == KeyStripes.NO_LOCAL_KEY) {
        hashes = hashes == null ? hasher.hash(batch) : hashes;
        targets[row] = bucketTasks[KeyHasher.getBucket(hashes[row], bucketTasks.length)];
      }
    }
  }

  private static void lookUpTasks(long[] hashes, int[] tasks, int[] targets, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      targets[row] = tasks[KeyHasher.getBucket(hashes[row], tasks.length)];
    }
  }

  private void keepHotRows(long[] hashes, int[] targets, int rowCount) {
    if (hotRows.length < rowCount) {
      hotRows = new int[targets.length];
    }
    for (int row = 0; row < rowCount; row++) {
      long hash = hashes[row];
      if ((hotFilter[getFilterIndex(hash)] & (1L << hash)) != 0
          && Arrays.binarySearch(hotHashes, hash) >= 0) {
        targets[row] = localTask;
        hotRows[hotRowCount++] = row;
      }
    }
  }

  private int getFilterIndex(long hash) {
    return (int) (hash >>> 6) & (hotFilter.length - 1);
  }

  private static int[] getBucketTasks(Routing.Hash routing, TaskLayout layout) {
    return switch (routing.owners()) {
      case SCAN_TASKS -> layout.scanTasks();
      case HASH_TASKS -> layout.hashTasks();
      case KEY_AS_TASK -> new int[0];
      case FIRST_TASKS -> {
        int taskCount = Math.min(routing.taskCount(), layout.getTaskCount());
        int[] tasks = new int[layout.hashTasks().length];
        Arrays.setAll(tasks, bucket -> bucket % taskCount);
        yield tasks;
      }
    };
  }
}
