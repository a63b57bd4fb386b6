package dev.trivet.optimizer.cost;

import dev.trivet.plan.ReplicaShare;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Moves disk reads from the workers that scan more than their disks' rate to other replicas. */
final class ReplicaShares {
  private static final int STEPS_PER_BUCKET = 16;

  private final NodeWeights weights;
  private final int[] scanWorkers;

  /** For each bucket, the worker that may serve its reads; the scanning one if no other may. */
  private final int[] peers;

  private final int[] movedSteps;
  private final int[] workerSteps;

  /**
   * Starts with all reads on the scanning workers.
   *
   * @param scanWorkers for each bucket, the index of the worker that scans it
   * @param replicas for each bucket, the indexes of the workers that store it
   */
  ReplicaShares(NodeWeights weights, int[] scanWorkers, int[][] replicas) {
    this.weights = weights;
    this.scanWorkers = scanWorkers;
    peers = new int[scanWorkers.length];
    movedSteps = new int[scanWorkers.length];
    workerSteps = new int[weights.diskWeights().size()];
    for (int bucket = 0; bucket < scanWorkers.length; bucket++) {
      int worker = scanWorkers[bucket];
      workerSteps[worker] += STEPS_PER_BUCKET;
      int[] others = Arrays.stream(replicas[bucket]).filter(other -> other != worker).toArray();
      boolean exceedsDiskRate =
          weights.scanWeights().get(worker) > weights.diskWeights().get(worker);
      peers[bucket] = exceedsDiskRate && others.length == 1 ? others[0] : worker;
    }
  }

  /** Moves one step of each bucket in turn, in either direction, until none lowers a load. */
  List<ReplicaShare> divideReads(List<String> nodeIds) {
    for (boolean hasMoved = true; hasMoved; ) {
      hasMoved = false;
      for (int bucket = 0; bucket < peers.length; bucket++) {
        if (movedSteps[bucket] < STEPS_PER_BUCKET
            && tryMoveStep(scanWorkers[bucket], peers[bucket])) {
          movedSteps[bucket]++;
          hasMoved = true;
        } else if (movedSteps[bucket] > 0 && tryMoveStep(peers[bucket], scanWorkers[bucket])) {
          movedSteps[bucket]--;
          hasMoved = true;
        }
      }
    }
    return IntStream.range(0, peers.length)
        .filter(bucket -> movedSteps[bucket] > 0)
        .mapToObj(
            bucket ->
                new ReplicaShare(
                    bucket,
                    nodeIds.get(peers[bucket]),
                    (double) movedSteps[bucket] / STEPS_PER_BUCKET))
        .toList();
  }

  /** Moves a step if that lowers the higher of the two loads, in steps over disk weight. */
  private boolean tryMoveStep(int source, int target) {
    if ((workerSteps[target] + 1) / weights.diskWeights().get(target)
        >= workerSteps[source] / weights.diskWeights().get(source)) {
      return false;
    }
    workerSteps[source]--;
    workerSteps[target]++;
    return true;
  }
}
