package dev.trivet.optimizer.cost;

import dev.trivet.optimizer.ClusterResources;
import dev.trivet.optimizer.ClusterResources.Worker;
import dev.trivet.plan.TaskLayout;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives each worker one task, and each bucket to a task so that the highest load, in buckets over
 * weight, is least.
 */
public final class TaskAssigner {
  private static final int MAX_CACHED_LAYOUT_COUNT = 32;

  /** The assignment takes milliseconds at hundreds of workers, and its inputs rarely change. */
  private static final Map<Problem, TaskLayout> LAYOUTS = new ConcurrentHashMap<>();

  private record Problem(List<String> nodeIds, NodeWeights weights, List<List<String>> replicas) {}

  private TaskAssigner() {}

  /**
   * Returns the layout for {@code weights}. The first tasks lie on the fastest workers.
   *
   * @param replicas for each bucket, the workers that store it. Any worker may scan a bucket that
   *     has no replica among {@code resources}.
   */
  public static TaskLayout assignTasks(
      ClusterResources resources, NodeWeights weights, List<List<String>> replicas) {
    List<String> nodeIds = resources.workers().stream().map(Worker::nodeId).toList();
    if (LAYOUTS.size() > MAX_CACHED_LAYOUT_COUNT) {
      LAYOUTS.clear();
    }
    return LAYOUTS.computeIfAbsent(new Problem(nodeIds, weights, replicas), TaskAssigner::solve);
  }

  private static TaskLayout solve(Problem problem) {
    List<Integer> workerOrder =
        IntStream.range(0, problem.nodeIds().size())
            .boxed()
            .sorted(
                Comparator.comparingDouble(worker -> -problem.weights().hashWeights().get(worker)))
            .toList();
    int[] workerTasks = new int[workerOrder.size()];
    for (int task = 0; task < workerTasks.length; task++) {
      workerTasks[workerOrder.get(task)] = task;
    }
    int[][] unrestricted = new int[problem.replicas().size()][0];
    int[][] replicas = findUsableReplicas(problem);
    int[] scanWorkers = assignScans(problem, replicas);
    return new TaskLayout(
        workerOrder.stream().map(problem.nodeIds()::get).toList(),
        findTasks(scanWorkers, workerTasks),
        findTasks(
            new BucketMatcher(problem.weights().hashWeights(), unrestricted).match(), workerTasks),
        new ReplicaShares(problem.weights(), scanWorkers, replicas).divideReads(problem.nodeIds()));
  }

  /**
   * Returns the worker that scans each bucket. Buckets with the same replicas are interchangeable,
   * so each worker gets consecutive ones: they are adjacent in its files, which saves seeks.
   */
  private static int[] assignScans(Problem problem, int[][] replicas) {
    int[] workers = matchScans(problem.weights(), replicas);
    Map<List<Integer>, List<Integer>> groups =
        IntStream.range(0, workers.length)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    bucket -> Arrays.stream(replicas[bucket]).sorted().boxed().toList()));
    for (List<Integer> buckets : groups.values()) {
      int[] sorted = buckets.stream().mapToInt(bucket -> workers[bucket]).sorted().toArray();
      for (int index = 0; index < sorted.length; index++) {
        workers[buckets.get(index)] = sorted[index];
      }
    }
    return workers;
  }

  /** Starts from the match by disk rate, so that plans with either find most buckets cached. */
  private static int[] matchScans(NodeWeights weights, int[][] replicas) {
    int[] diskWorkers = new BucketMatcher(weights.diskWeights(), replicas).match();
    return weights.scanWeights().equals(weights.diskWeights())
        ? diskWorkers
        : new BucketMatcher(weights.scanWeights(), replicas).rebalance(diskWorkers);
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

  private static int[] findTasks(int[] bucketWorkers, int[] workerTasks) {
    return Arrays.stream(bucketWorkers).map(worker -> workerTasks[worker]).toArray();
  }
}
