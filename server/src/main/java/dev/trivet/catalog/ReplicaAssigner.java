package dev.trivet.catalog;

import dev.trivet.catalog.Placement.Node;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the two preferred replicas of each bucket, greedily.
 *
 * <p>Slow workers (those with fewer disks than the best) are paired first, each time with the least
 * loaded fast worker. Every fast worker thus gets the same number of slow partners, and can take an
 * equal part of their scan work.
 */
final class ReplicaAssigner {
  private static final int BUCKETS_PER_WORKER = 8;
  private static final int MIN_BUCKET_COUNT = 32;

  private record Move(int bucket, int source, int partner) {}

  private final List<Node> nodes;
  private final int bucketCount;
  private final int maxDiskCount;
  private final int[][] preferredReplicas;
  private final int[] replicaCounts;
  private final int[][] sharedCounts;
  // Random's sequence is fixed by its specification, so the placement is reproducible.
  private final Random random = new Random(1);

  private ReplicaAssigner(List<Node> nodes, int bucketCount) {
    this.nodes = nodes;
    this.bucketCount = bucketCount;
    preferredReplicas = new int[bucketCount][0];
    maxDiskCount = getMaxDiskCount(nodes);
    replicaCounts = new int[nodes.size()];
    sharedCounts = new int[nodes.size()][nodes.size()];
  }

  static int getMaxDiskCount(List<Node> nodes) {
    return nodes.stream().mapToInt(Node::diskCount).max().orElseThrow();
  }

  /** Returns 0 for a good pair, more for two slow workers, and most for workers of one host. */
  static int getPairPenalty(Node first, Node second, int maxDiskCount) {
    boolean bothSlow = first.diskCount() < maxDiskCount && second.diskCount() < maxDiskCount;
    return (first.host().equals(second.host()) ? 2 : 0) + (bothSlow ? 1 : 0);
  }

  private int getPairPenalty(int first, int second) {
    return getPairPenalty(nodes.get(first), nodes.get(second), maxDiskCount);
  }

  static List<List<String>> assignPreferredReplicas(List<Node> nodes) {
    int bucketCount = Math.max(BUCKETS_PER_WORKER * nodes.size(), MIN_BUCKET_COUNT);
    ReplicaAssigner assigner = new ReplicaAssigner(nodes, bucketCount);
    return assigner.fillPreferredReplicas(Collections.nCopies(bucketCount, List.of()), false);
  }

  /**
   * Keeps those of {@code oldPreferredReplicas} that are among {@code nodes}, as far as an even
   * spread does.
   */
  static List<List<String>> reassignPreferredReplicas(
      List<Node> nodes, List<List<String>> oldPreferredReplicas) {
    return new ReplicaAssigner(nodes, oldPreferredReplicas.size())
        .fillPreferredReplicas(oldPreferredReplicas, true);
  }

  private List<List<String>> fillPreferredReplicas(
      List<List<String>> oldPreferredReplicas, boolean evensOut) {
    List<String> nodeIds = nodes.stream().map(Node::nodeId).toList();
    if (nodes.size() == 1) {
      return Collections.nCopies(bucketCount, nodeIds);
    }
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      setPreferredReplicas(
          bucket,
          oldPreferredReplicas.get(bucket).stream()
              .mapToInt(nodeIds::indexOf)
              .filter(node -> node >= 0)
              .toArray());
    }
    BitSet changedBuckets = new BitSet();
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      if (preferredReplicas[bucket].length < 2) {
        int first =
            preferredReplicas[bucket].length == 0 ? chooseFirst() : preferredReplicas[bucket][0];
        setPreferredReplicas(bucket, first, choosePartner(first));
        changedBuckets.set(bucket);
      }
    }
    while (evensOut && getCountSpread() > 1) {
      moveReplica(changedBuckets);
    }
    nodes.stream()
        .map(Node::host)
        .distinct()
        .forEach(host -> separateReplicas(host, changedBuckets));
    return Stream.of(preferredReplicas)
        .map(pair -> List.of(nodeIds.get(pair[0]), nodeIds.get(pair[1])))
        .toList();
  }

  /**
   * Moves one replica to the worker with the fewest, from one with more than its share. It prefers
   * a bucket whose other preferred replica stays, so that the bucket remains local to one worker
   * during the move.
   */
  private void moveReplica(BitSet changedBuckets) {
    int target = chooseBest(Comparator.comparingInt(node -> replicaCounts[node]));
    int keptCount = Math.max(2 * bucketCount / nodes.size(), replicaCounts[target] + 1);
    Move move =
        listMoves()
            .filter(
                candidate ->
                    replicaCounts[candidate.source] > keptCount && candidate.partner != target)
            .min(
                Comparator.<Move>comparingInt(
                        candidate -> getPairPenalty(target, candidate.partner))
                    .thenComparing(candidate -> changedBuckets.get(candidate.bucket))
                    .thenComparingInt(candidate -> -replicaCounts[candidate.source])
                    .thenComparingInt(candidate -> sharedCounts[target][candidate.partner]))
            .orElseThrow();
    setPreferredReplicas(move.bucket, move.partner, target);
    changedBuckets.set(move.bucket);
  }

  /**
   * Swaps a replica of each bucket that is only on {@code host} with one of a bucket that is not on
   * it, which keeps every count. The greedy choice leaves such buckets when the last workers with
   * capacity share a host. A swap exists unless the host has more than half of all replicas.
   */
  private void separateReplicas(String host, BitSet changedBuckets) {
    IntPredicate isOnHost = node -> nodes.get(node).host().equals(host);
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int[] pair = preferredReplicas[bucket];
      if (!isOnHost.test(pair[0]) || !isOnHost.test(pair[1])) {
        continue;
      }
      Move move =
          listMoves()
              .filter(other -> !isOnHost.test(other.source) && !isOnHost.test(other.partner))
              .min(
                  Comparator.<Move>comparingInt(
                          other ->
                              getPairPenalty(pair[0], other.source)
                                  + getPairPenalty(pair[1], other.partner))
                      .thenComparing(other -> !changedBuckets.get(other.bucket))
                      .thenComparingInt(
                          other ->
                              sharedCounts[pair[0]][other.source]
                                  + sharedCounts[pair[1]][other.partner]))
              .orElse(null);
      if (move == null) {
        return;
      }
      setPreferredReplicas(bucket, pair[0], move.source);
      setPreferredReplicas(move.bucket, move.partner, pair[1]);
    }
  }

  private Stream<Move> listMoves() {
    return IntStream.range(0, 2 * bucketCount)
        .mapToObj(
            slot ->
                new Move(
                    slot / 2,
                    preferredReplicas[slot / 2][slot % 2],
                    preferredReplicas[slot / 2][1 - slot % 2]));
  }

  private int getCountSpread() {
    IntSummaryStatistics counts = Arrays.stream(replicaCounts).summaryStatistics();
    return counts.getMax() - counts.getMin();
  }

  private void setPreferredReplicas(int bucket, int... pair) {
    countPreferredReplicas(preferredReplicas[bucket], -1);
    preferredReplicas[bucket] = pair;
    countPreferredReplicas(pair, 1);
  }

  private void countPreferredReplicas(int[] pair, int delta) {
    Arrays.stream(pair).forEach(node -> replicaCounts[node] += delta);
    if (pair.length == 2) {
      sharedCounts[pair[0]][pair[1]] += delta;
      sharedCounts[pair[1]][pair[0]] += delta;
    }
  }

  private int chooseFirst() {
    int evenCount = 2 * bucketCount / nodes.size();
    return chooseBest(
        Comparator.<Integer, Boolean>comparing(
                node ->
                    nodes.get(node).diskCount() == maxDiskCount || replicaCounts[node] >= evenCount)
            .thenComparingInt(node -> replicaCounts[node]));
  }

  private int choosePartner(int first) {
    int capacity = Math.ceilDiv(2 * bucketCount, nodes.size());
    return chooseBest(
        Comparator.<Integer, Boolean>comparing(node -> node == first)
            .thenComparing(node -> replicaCounts[node] >= capacity)
            .thenComparingInt(node -> getPairPenalty(first, node))
            .thenComparingInt(node -> replicaCounts[node])
            .thenComparingInt(node -> sharedCounts[first][node]));
  }

  /** Returns the minimum node index. Ties are random, which keeps partner groups from closing. */
  private int chooseBest(Comparator<Integer> order) {
    int offset = random.nextInt(nodes.size());
    return IntStream.range(0, nodes.size())
        .mapToObj(index -> (index + offset) % nodes.size())
        .min(order)
        .orElseThrow();
  }
}
