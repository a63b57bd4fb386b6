package dev.trivet.optimizer.cost;

import dev.trivet.optimizer.ClusterResources;
import dev.trivet.optimizer.ClusterResources.Worker;
import dev.trivet.plan.TaskLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Gives each bucket to a task so that the highest load, in buckets over weight, is least. */
public final class TaskAssigner {
  private static final int MAX_CACHED_LAYOUT_COUNT = 32;

  /** The assignment takes milliseconds at hundreds of workers, and its inputs rarely change. */
  private static final Map<Problem, TaskLayout> LAYOUTS = new ConcurrentHashMap<>();

  private record Problem(
      List<String> nodeIds,
      List<Integer> taskCounts,
      NodeWeights weights,
      List<List<String>> replicas) {}

  private TaskAssigner() {}

  /**
   * Returns the layout for {@code weights}. The first tasks lie on different workers.
   *
   * @param replicas for each bucket, the workers that store it. Any worker may scan a bucket that
   *     has no replica among {@code resources}.
   */
  public static TaskLayout assignTasks(
      ClusterResources resources, NodeWeights weights, List<List<String>> replicas) {
    List<String> nodeIds = resources.workers().stream().map(Worker::nodeId).toList();
    List<Integer> taskCounts = resources.workers().stream().map(Worker::laneCount).toList();
    if (LAYOUTS.size() > MAX_CACHED_LAYOUT_COUNT) {
      LAYOUTS.clear();
    }
    return LAYOUTS.computeIfAbsent(
        new Problem(nodeIds, taskCounts, weights, replicas), TaskAssigner::solve);
  }

  private static TaskLayout solve(Problem problem) {
    List<Integer> workerOrder =
        IntStream.range(0, problem.nodeIds().size())
            .boxed()
            .sorted(
                Comparator.comparingDouble(worker -> -problem.weights().hashWeights().get(worker)))
            .toList();
    List<String> taskNodeIds = new ArrayList<>();
    int[][] workerTasks = problem.taskCounts().stream().map(int[]::new).toArray(int[][]::new);
    for (int round = 0; round < Collections.max(problem.taskCounts()); round++) {
      for (int worker : workerOrder) {
        if (round < workerTasks[worker].length) {
          workerTasks[worker][round] = taskNodeIds.size();
          taskNodeIds.add(problem.nodeIds().get(worker));
        }
      }
    }
    int[][] unrestricted = new int[problem.replicas().size()][0];
    return new TaskLayout(
        taskNodeIds,
        dealToTasks(
            new BucketMatcher(problem.weights().scanWeights(), findUsableReplicas(problem)).match(),
            workerTasks),
        dealToTasks(
            new BucketMatcher(problem.weights().hashWeights(), unrestricted).match(), workerTasks));
  }

  private static int[][] findUsableReplicas(Problem problem) {
    Map<String, Integer> indexes = new HashMap<>();
    problem.nodeIds().forEach(nodeId -> indexes.put(nodeId, indexes.size()));
    return problem.replicas().stream()
        .map(
            nodeIds ->
                nodeIds.stream()
                    .mapToInt(nodeId -> indexes.getOrDefault(nodeId, -1))
                    .filter(index -> index >= 0)
                    .toArray())
        .map(
            workers ->
                Arrays.stream(workers).allMatch(worker -> isTooSlowToScan(problem, worker))
                    ? new int[0]
                    : workers)
        .toArray(int[][]::new);
  }

  /** Serving a bucket's bytes to another worker takes little CPU, unlike processing its rows. */
  private static boolean isTooSlowToScan(Problem problem, int worker) {
    return problem.weights().hashWeights().get(worker) <= NodeWeights.MAX_SLOW_RATE_FRACTION;
  }

  private static int[] dealToTasks(int[] bucketWorkers, int[][] workerTasks) {
    int[] dealtCounts = new int[workerTasks.length];
    int[] bucketTasks = new int[bucketWorkers.length];
    for (int bucket = 0; bucket < bucketTasks.length; bucket++) {
      int worker = bucketWorkers[bucket];
      bucketTasks[bucket] = workerTasks[worker][dealtCounts[worker]++ % workerTasks[worker].length];
    }
    return bucketTasks;
  }
}
