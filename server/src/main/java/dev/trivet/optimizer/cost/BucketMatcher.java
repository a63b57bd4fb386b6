package dev.trivet.optimizer.cost;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Computes an optimal semi-matching of buckets to workers. Each new bucket goes, through a chain of
 * buckets that move to their other replica, to the least loaded worker that such a chain reaches.
 */
final class BucketMatcher {
  private static final int UNREACHED = -1;

  private final double[] weights;
  private final int[][] replicas;
  private final int[] owners;
  private final List<List<Integer>> ownedBuckets = new ArrayList<>();

  /** For each worker that the current search reached, the bucket that would move to it. */
  private final int[] incomingBuckets;

  private final int[] queue;
  private int queueLength;

  /**
   * Creates a matcher. {@code replicas} has each bucket's permitted workers, or none to permit all.
   */
  BucketMatcher(List<Double> weights, int[][] replicas) {
    this.weights = weights.stream().mapToDouble(Double::doubleValue).toArray();
    this.replicas = replicas;
    owners = new int[replicas.length];
    incomingBuckets = new int[weights.size()];
    queue = new int[weights.size()];
    weights.forEach(_ -> ownedBuckets.add(new ArrayList<>()));
  }

  /** Returns each bucket's worker. */
  int[] match() {
    for (int bucket = 0; bucket < replicas.length; bucket++) {
      if (replicas[bucket].length > 0) {
        augment(bucket);
      }
    }
    for (int bucket = 0; bucket < replicas.length; bucket++) {
      if (replicas[bucket].length == 0) {
        assign(bucket, findLeastLoadedWorker());
      }
    }
    return owners;
  }

  /** Like {@link #match}, but keeps most of {@code initialOwners}, a match for other weights. */
  int[] rebalance(int[] initialOwners) {
    for (int bucket = 0; bucket < initialOwners.length; bucket++) {
      assign(bucket, initialOwners[bucket]);
    }
    for (boolean hasMoved = true; hasMoved; ) {
      hasMoved = false;
      for (int worker = 0; worker < weights.length; worker++) {
        hasMoved |= tryRelieveWorker(worker);
      }
    }
    return owners;
  }

  private void augment(int newBucket) {
    Arrays.fill(incomingBuckets, UNREACHED);
    queueLength = 0;
    reachReplicas(newBucket);
    double lowestLoad = getNextLoad(findLeastLoadedWorker());
    int best = queue[0];
    for (int head = 0; head < queueLength && getNextLoad(best) > lowestLoad; head++) {
      int worker = queue[head];
      best = getNextLoad(worker) < getNextLoad(best) ? worker : best;
      ownedBuckets.get(worker).forEach(this::reachReplicas);
    }
    while (incomingBuckets[best] != newBucket) {
      best = moveIncomingBucket(best);
    }
    assign(newBucket, best);
  }

  /** Lowers the load of {@code source} by the shortest chain that ends below that load. */
  private boolean tryRelieveWorker(int source) {
    double load = ownedBuckets.get(source).size() / weights[source];
    if (getNextLoad(findLeastLoadedWorker()) >= load) {
      return false;
    }
    Arrays.fill(incomingBuckets, UNREACHED);
    queueLength = 0;
    ownedBuckets.get(source).forEach(this::reachReplicas);
    for (int head = 0; head < queueLength; head++) {
      int worker = queue[head];
      if (getNextLoad(worker) < load) {
        while (worker != source) {
          worker = moveIncomingBucket(worker);
        }
        return true;
      }
      ownedBuckets.get(worker).forEach(this::reachReplicas);
    }
    return false;
  }

  /**
   * Gives {@code worker} the bucket through which it was reached, and returns its previous owner.
   */
  private int moveIncomingBucket(int worker) {
    int bucket = incomingBuckets[worker];
    int previousOwner = owners[bucket];
    ownedBuckets.get(previousOwner).remove(Integer.valueOf(bucket));
    assign(bucket, worker);
    return previousOwner;
  }

  private void reachReplicas(int bucket) {
    for (int worker : replicas[bucket]) {
      if (incomingBuckets[worker] == UNREACHED) {
        incomingBuckets[worker] = bucket;
        queue[queueLength++] = worker;
      }
    }
  }

  private int findLeastLoadedWorker() {
    int best = 0;
    for (int worker = 1; worker < weights.length; worker++) {
      best = getNextLoad(worker) < getNextLoad(best) ? worker : best;
    }
    return best;
  }

  private double getNextLoad(int worker) {
    return (ownedBuckets.get(worker).size() + 1) / weights[worker];
  }

  private void assign(int bucket, int worker) {
    owners[bucket] = worker;
    ownedBuckets.get(worker).add(bucket);
  }
}
