package dev.trivet.catalog;

import dev.trivet.catalog.Placement.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Chooses the two homes of each bucket, greedily.
 *
 * <p>Slow workers (those with fewer disks than the best) are paired first, each time with the least
 * loaded fast worker. Every fast worker thus gets the same number of slow partners, and can take an
 * equal part of their scan work.
 */
final class HomeAssigner {
  private static final int BUCKETS_PER_WORKER = 8;
  private static final int MIN_BUCKET_COUNT = 128;

  private final List<Node> nodes;
  private final int bucketCount;
  private final int maxDiskCount;
  private final int[] replicaCounts;
  private final int[][] sharedCounts;
  // Random's sequence is fixed by its specification, so the placement is reproducible.
  private final Random random = new Random(1);

  HomeAssigner(List<Node> nodes) {
    this.nodes = nodes;
    bucketCount = Math.max(BUCKETS_PER_WORKER * nodes.size(), MIN_BUCKET_COUNT);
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

  List<List<String>> assignHomes() {
    if (nodes.size() == 1) {
      return Collections.nCopies(bucketCount, List.of(nodes.getFirst().nodeId()));
    }
    List<List<String>> homes = new ArrayList<>();
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int first = chooseFirst();
      int second = choosePartner(first);
      replicaCounts[first]++;
      replicaCounts[second]++;
      sharedCounts[first][second]++;
      sharedCounts[second][first]++;
      homes.add(List.of(nodes.get(first).nodeId(), nodes.get(second).nodeId()));
    }
    return List.copyOf(homes);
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
            .thenComparingInt(
                node -> getPairPenalty(nodes.get(first), nodes.get(node), maxDiskCount))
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
