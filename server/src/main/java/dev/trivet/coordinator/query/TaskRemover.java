package dev.trivet.coordinator.query;

import dev.trivet.plan.TaskLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Spreads the buckets of a lost worker's task over the workers that have their other replicas. */
final class TaskRemover {
  private TaskRemover() {}

  /**
   * Returns {@code layout} without {@code task}, whose index goes to the last task. A bucket that
   * was scanned and owned by one task still is. Few tasks change, because the others keep their
   * tables.
   *
   * @param replicas for each bucket, the workers that store it
   */
  static TaskLayout removeTask(TaskLayout layout, int task, List<List<String>> replicas) {
    int lastTask = layout.getTaskCount() - 1;
    List<String> nodeIds = new ArrayList<>(layout.taskNodeIds());
    Collections.swap(nodeIds, task, lastTask);
    nodeIds.removeLast();
    int[] scanTasks = renameTask(layout.scanTasks(), lastTask, task);
    int[] lostBuckets = layout.findScanBuckets(task);
    for (int bucket : lostBuckets) {
      scanTasks[bucket] =
          replicas.get(bucket).stream()
              .mapToInt(nodeIds::indexOf)
              .filter(index -> index >= 0)
              .findFirst()
              .orElse(bucket % lastTask);
    }
    int[] hashTasks = renameTask(layout.hashTasks(), lastTask, task);
    for (int bucket = 0, movedCount = 0; bucket < hashTasks.length; bucket++) {
      if (layout.hashTasks()[bucket] == task) {
        boolean followsScan = lostBuckets.length == 0 || layout.scanTasks()[bucket] == task;
        hashTasks[bucket] =
            scanTasks[followsScan ? bucket : lostBuckets[movedCount++ % lostBuckets.length]];
      }
    }
    return new TaskLayout(nodeIds, scanTasks, hashTasks);
  }

  private static int[] renameTask(int[] bucketTasks, int oldTask, int newTask) {
    return Arrays.stream(bucketTasks).map(task -> task == oldTask ? newTask : task).toArray();
  }
}
