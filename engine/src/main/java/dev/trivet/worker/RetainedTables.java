package dev.trivet.worker;

import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.join.BuildSide;
import dev.trivet.plan.TaskLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Hash tables that outlive a failed attempt, for the next attempt of the same fragment. */
final class RetainedTables {
  /** A partitioned table's rows follow from its plan and from the buckets of its task. */
  record Key(
      long planId, int joinId, int task, List<Integer> scanBuckets, List<Integer> hashBuckets) {
    static Key of(long planId, int joinId, int task, TaskLayout layout) {
      return new Key(
          planId,
          joinId,
          task,
          findBuckets(layout.scanTasks(), task),
          findBuckets(layout.hashTasks(), task));
    }

    private static List<Integer> findBuckets(int[] bucketTasks, int task) {
      return IntStream.range(0, bucketTasks.length)
          .filter(bucket -> bucketTasks[bucket] == task)
          .boxed()
          .toList();
    }
  }

  private record Entry(BuildSide table, MemoryReservation memory) {}

  private final MemoryPool memoryPool;
  private final Map<Key, Entry> entries = new HashMap<>();

  /** The only attempt that may leave tables here. */
  private long latestAttemptId;

  private boolean isClosed;

  RetainedTables(MemoryPool memoryPool) {
    this.memoryPool = memoryPool;
  }

  /** Keeps those of {@code tables} that fit. Call it after the attempt has released its grant. */
  synchronized void retainTables(long attemptId, Map<Key, BuildSide> tables) {
    tables.forEach(
        (key, table) -> {
          MemoryReservation memory = memoryPool.createReservation();
          if (!isClosed && attemptId == latestAttemptId && table.tryReuse(memory) != null) {
            entries.put(key, new Entry(table, memory));
          }
        });
  }

  /** Releases the tables' memory, and returns them for the attempt that now begins. */
  synchronized Map<Key, BuildSide> takeTables(long attemptId) {
    latestAttemptId = attemptId;
    Map<Key, BuildSide> tables = new HashMap<>();
    entries.forEach(
        (key, entry) -> {
          entry.memory.close();
          tables.put(key, entry.table);
        });
    entries.clear();
    return tables;
  }

  synchronized void close() {
    isClosed = true;
    takeTables(latestAttemptId);
  }
}
