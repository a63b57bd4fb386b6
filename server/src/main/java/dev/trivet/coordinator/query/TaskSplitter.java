package dev.trivet.coordinator.query;

import static java.util.Objects.requireNonNull;

import dev.trivet.plan.TaskLayout;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Spreads the buckets of a lost worker's task over the workers that have their other replicas. */
final class TaskSplitter {
  private TaskSplitter() {}

  /**
   * Returns {@code layout} with one task for each of those workers in place of {@code task}. The
   * first keeps the index, and all other tasks stay as they are. A bucket that was scanned and
   * owned by one task still is.
   *
   * @param scanNodeIds gives the worker that is to scan a bucket
   */
  static TaskLayout splitTask(TaskLayout layout, int task, IntFunction<String> scanNodeIds) {
    List<String> nodeIds = new ArrayList<>(layout.taskNodeIds());
    Map<String, Integer> newTasks = new LinkedHashMap<>();
    int[] scanTasks = layout.scanTasks().clone();
    for (int bucket : layout.findScanBuckets(task)) {
      String nodeId = scanNodeIds.apply(bucket);
      if (newTasks.isEmpty()) {
        newTasks.put(nodeId, task);
        nodeIds.set(task, nodeId);
      } else if (newTasks.putIfAbsent(nodeId, nodeIds.size()) == null) {
        nodeIds.add(nodeId);
      }
      scanTasks[bucket] = requireNonNull(newTasks.get(nodeId));
    }
    List<Integer> owners = newTasks.isEmpty() ? List.of(task) : List.copyOf(newTasks.values());
    int[] hashTasks = layout.hashTasks().clone();
    for (int bucket = 0, movedCount = 0; bucket < hashTasks.length; bucket++) {
      if (hashTasks[bucket] == task) {
        hashTasks[bucket] =
            layout.scanTasks()[bucket] == task
                ? scanTasks[bucket]
                : owners.get(movedCount++ % owners.size());
      }
    }
    return new TaskLayout(nodeIds, scanTasks, hashTasks);
  }
}
