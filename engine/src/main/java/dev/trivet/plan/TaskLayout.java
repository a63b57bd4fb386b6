package dev.trivet.plan;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A query's assignment of work to tasks. A task is an instance of the plan that runs on all lanes
 * of one worker. Each worker has one, until a task moves to it after a failure and keeps its index.
 *
 * @param taskNodeIds the worker of each task
 * @param scanTasks for each bucket, the task that scans it
 * @param hashTasks for each bucket, the task that owns it when both sides of a join or the input of
 *     an aggregate are repartitioned
 * @param replicaShares the reads that the scanning worker's own disks do not serve
 */
public record TaskLayout(
    List<String> taskNodeIds, int[] scanTasks, int[] hashTasks, List<ReplicaShare> replicaShares) {
  /** Creates a layout in which each worker reads the sections that it has from its own disks. */
  public TaskLayout(List<String> taskNodeIds, int[] scanTasks, int[] hashTasks) {
    this(taskNodeIds, scanTasks, hashTasks, List.of());
  }

  public int getTaskCount() {
    return taskNodeIds.size();
  }

  public int[] findScanBuckets(int task) {
    return IntStream.range(0, scanTasks.length)
        .filter(bucket -> scanTasks[bucket] == task)
        .toArray();
  }

  /** Returns the shares of the buckets that {@code nodeId} scans. */
  public List<ReplicaShare> findReplicaShares(String nodeId) {
    return replicaShares.stream()
        .filter(share -> taskNodeIds.get(scanTasks[share.bucket()]).equals(nodeId))
        .toList();
  }

  /** Returns this layout with each bucket's repartitioned rows on the task that scans it. */
  public TaskLayout withHashingOnScanTasks() {
    return new TaskLayout(taskNodeIds, scanTasks, scanTasks, replicaShares);
  }
}
