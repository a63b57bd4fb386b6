package dev.trivet.optimizer.cost;

import dev.trivet.optimizer.ClusterResources;
import dev.trivet.optimizer.ClusterResources.Worker;
import dev.trivet.plan.LaneLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Gives each bucket to a lane so that the highest load, in buckets over weight, is least. */
public final class LaneAssigner {
  private static final int MAX_CACHED_LAYOUT_COUNT = 32;

  /** The assignment takes milliseconds at hundreds of workers, and its inputs rarely change. */
  private static final Map<Problem, LaneLayout> LAYOUTS = new ConcurrentHashMap<>();

  private record Problem(
      List<String> nodeIds,
      List<Integer> laneCounts,
      NodeWeights weights,
      List<List<String>> replicas) {}

  private LaneAssigner() {}

  /**
   * Returns the layout for {@code weights}. The first lanes lie on different workers.
   *
   * @param replicas for each bucket, the workers that store it. Any worker may scan a bucket that
   *     has no replica among {@code resources}.
   */
  public static LaneLayout assignLanes(
      ClusterResources resources, NodeWeights weights, List<List<String>> replicas) {
    List<String> nodeIds = resources.workers().stream().map(Worker::nodeId).toList();
    List<Integer> laneCounts = resources.workers().stream().map(Worker::laneCount).toList();
    if (LAYOUTS.size() > MAX_CACHED_LAYOUT_COUNT) {
      LAYOUTS.clear();
    }
    return LAYOUTS.computeIfAbsent(
        new Problem(nodeIds, laneCounts, weights, replicas), LaneAssigner::solve);
  }

  private static LaneLayout solve(Problem problem) {
    List<Integer> workerOrder =
        IntStream.range(0, problem.nodeIds().size())
            .boxed()
            .sorted(
                Comparator.comparingDouble(worker -> -problem.weights().hashWeights().get(worker)))
            .toList();
    List<String> laneNodeIds = new ArrayList<>();
    int[][] workerLanes = problem.laneCounts().stream().map(int[]::new).toArray(int[][]::new);
    for (int round = 0; round < Collections.max(problem.laneCounts()); round++) {
      for (int worker : workerOrder) {
        if (round < workerLanes[worker].length) {
          workerLanes[worker][round] = laneNodeIds.size();
          laneNodeIds.add(problem.nodeIds().get(worker));
        }
      }
    }
    int[][] unrestricted = new int[problem.replicas().size()][0];
    return new LaneLayout(
        laneNodeIds,
        dealToLanes(
            new BucketMatcher(problem.weights().scanWeights(), findUsableReplicas(problem)).match(),
            workerLanes),
        dealToLanes(
            new BucketMatcher(problem.weights().hashWeights(), unrestricted).match(), workerLanes));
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

  private static int[] dealToLanes(int[] bucketWorkers, int[][] workerLanes) {
    int[] dealtCounts = new int[workerLanes.length];
    int[] bucketLanes = new int[bucketWorkers.length];
    for (int bucket = 0; bucket < bucketLanes.length; bucket++) {
      int worker = bucketWorkers[bucket];
      bucketLanes[bucket] = workerLanes[worker][dealtCounts[worker]++ % workerLanes[worker].length];
    }
    return bucketLanes;
  }
}
