package dev.trivet.catalog;

import dev.trivet.catalog.Placement.Node;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the two homes of each bucket, greedily.
 *
 * <p>Slow workers (those with fewer disks than the best) are paired first, each time with the least
 * loaded fast worker. Every fast worker thus gets the same number of slow partners, and can take an
 * equal part of their scan work.
 *
 * <p>With more than one failure domain, a bucket's homes are always on different ones, even where
 * that rules out an even spread.
 */
final class HomeAssigner {
  private static final int BUCKETS_PER_WORKER = 8;
  private static final int MIN_BUCKET_COUNT = 32;

  private record Move(int bucket, int source, int partner) {}

  private final List<Node> nodes;
  private final int bucketCount;
  private final int maxDiskCount;
  private final boolean hasSeveralDomains;
  private final boolean hasSeveralHosts;
  private final int[][] homes;
  private final int[] replicaCounts;
  private final int[][] sharedCounts;
  // Random's sequence is fixed by its specification, so the placement is reproducible.
  private final Random random = new Random(1);

  private HomeAssigner(List<Node> nodes, int bucketCount) {
    this.nodes = nodes;
    this.bucketCount = bucketCount;
    homes = new int[bucketCount][0];
    maxDiskCount = getMaxDiskCount(nodes);
    hasSeveralDomains = hasSeveralDomains(nodes);
    hasSeveralHosts = nodes.stream().map(Node::host).distinct().count() > 1;
    replicaCounts = new int[nodes.size()];
    sharedCounts = new int[nodes.size()][nodes.size()];
  }

  static boolean hasSeveralDomains(List<Node> nodes) {
    String firstDomain = nodes.getFirst().getFailureDomain();
    return nodes.stream().anyMatch(node -> !node.getFailureDomain().equals(firstDomain));
  }

  static int getMaxDiskCount(List<Node> nodes) {
    return nodes.stream().mapToInt(Node::diskCount).max().orElseThrow();
  }

  /**
   * Returns 0 for a good pair, and increasingly more for two slow workers, one host and one failure
   * domain.
   */
  static int getPairPenalty(Node first, Node second, int maxDiskCount) {
    boolean bothSlow = first.diskCount() < maxDiskCount && second.diskCount() < maxDiskCount;
    return (first.getFailureDomain().equals(second.getFailureDomain()) ? 4 : 0)
        + (first.host().equals(second.host()) ? 2 : 0)
        + (bothSlow ? 1 : 0);
  }

  static List<List<String>> assignHomes(List<Node> nodes) {
    int bucketCount = Math.max(BUCKETS_PER_WORKER * nodes.size(), MIN_BUCKET_COUNT);
    HomeAssigner assigner = new HomeAssigner(nodes, bucketCount);
    return assigner.fillHomes(Collections.nCopies(bucketCount, List.of()), false);
  }

  /**
   * Keeps those of {@code oldHomes} that are among {@code nodes}, as far as an even spread does.
   */
  static List<List<String>> reassignHomes(List<Node> nodes, List<List<String>> oldHomes) {
    return new HomeAssigner(nodes, oldHomes.size()).fillHomes(oldHomes, true);
  }

  private List<List<String>> fillHomes(List<List<String>> oldHomes, boolean evensOut) {
    List<String> nodeIds = nodes.stream().map(Node::nodeId).toList();
    if (nodes.size() == 1) {
      return Collections.nCopies(bucketCount, nodeIds);
    }
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      setHomes(
          bucket,
          oldHomes.get(bucket).stream()
              .mapToInt(nodeIds::indexOf)
              .filter(node -> node >= 0)
              .toArray());
    }
    BitSet changedBuckets = new BitSet();
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      if (homes[bucket].length < 2) {
        int first = homes[bucket].length == 0 ? chooseFirst() : homes[bucket][0];
        setHomes(bucket, first, chooseBest(getPartnerOrder(first)));
        changedBuckets.set(bucket);
      }
    }
    boolean hasSeparated = separateDomains(changedBuckets);
    if (hasSeparated || evensOut) {
      balanceReplicas(changedBuckets);
    }
    if (hasSeparated) {
      separateSlowWorkers(changedBuckets);
    }
    return Stream.of(homes)
        .map(pair -> List.of(nodeIds.get(pair[0]), nodeIds.get(pair[1])))
        .toList();
  }

  /** Moves one home of each bucket whose homes may not pair, and returns whether there was one. */
  private boolean separateDomains(BitSet changedBuckets) {
    boolean hasMoved = false;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int[] pair = homes[bucket];
      if (!mayPair(pair[0], pair[1])) {
        int kept = replicaCounts[pair[0]] <= replicaCounts[pair[1]] ? pair[0] : pair[1];
        int partner =
            chooseBest(
                Comparator.<Integer, Boolean>comparing(node -> sharesDomain(kept, node))
                    .thenComparing(node -> !mayPair(kept, node))
                    .thenComparing(getPartnerOrder(kept)));
        setHomes(bucket, kept, partner);
        changedBuckets.set(bucket);
        hasMoved = true;
      }
    }
    return hasMoved;
  }

  /** A host has workers of several racks only if a profile's racks are simulated. */
  private boolean mayPair(int first, int second) {
    return !sharesDomain(first, second)
        && !(hasSeveralHosts && nodes.get(first).host().equals(nodes.get(second).host()));
  }

  private boolean sharesDomain(int first, int second) {
    return hasSeveralDomains
        ? nodes.get(first).getFailureDomain().equals(nodes.get(second).getFailureDomain())
        : first == second;
  }

  /**
   * Swaps the second home of each changed bucket that has two slow workers with that of a bucket
   * that has none. The second home of a changed bucket is its new one, so a swap of two adds no
   * move.
   */
  private void separateSlowWorkers(BitSet changedBuckets) {
    for (int bucket :
        changedBuckets.stream().filter(index -> countSlowHomes(index) == 2).toArray()) {
      int[] slowPair = homes[bucket];
      IntStream.range(0, bucketCount)
          .filter(other -> countSlowHomes(other) == 0)
          .filter(
              other ->
                  mayPair(slowPair[0], homes[other][1]) && mayPair(homes[other][0], slowPair[1]))
          .boxed()
          .min(
              Comparator.<Integer, Boolean>comparing(other -> !changedBuckets.get(other))
                  .thenComparingInt(other -> sharedCounts[slowPair[0]][homes[other][1]]))
          .ifPresent(
              other -> {
                setHomes(bucket, slowPair[0], homes[other][1]);
                setHomes(other, homes[other][0], slowPair[1]);
                changedBuckets.set(other);
              });
    }
  }

  private int countSlowHomes(int bucket) {
    return (isSlow(homes[bucket][0]) ? 1 : 0) + (isSlow(homes[bucket][1]) ? 1 : 0);
  }

  private boolean isSlow(int node) {
    return nodes.get(node).diskCount() < maxDiskCount;
  }

  /** Moves replicas to the workers with the fewest, for as long as the domains permit a move. */
  private void balanceReplicas(BitSet changedBuckets) {
    BitSet blockedNodes = new BitSet();
    boolean hasMoved = false;
    while (getCountSpread() > 1) {
      int target =
          chooseBest(
              Comparator.<Integer, Boolean>comparing(blockedNodes::get)
                  .thenComparingInt(node -> replicaCounts[node]));
      if (blockedNodes.get(target)) {
        if (!hasMoved) {
          return;
        }
        blockedNodes.clear();
        hasMoved = false;
      } else if (moveReplica(target, changedBuckets)) {
        hasMoved = true;
      } else {
        blockedNodes.set(target);
      }
    }
  }

  /**
   * Moves one replica to {@code target}, preferably from a worker with more than its share, or
   * returns false. It prefers a bucket whose other home stays, so that the bucket remains local to
   * one worker during the move.
   */
  private boolean moveReplica(int target, BitSet changedBuckets) {
    int keptCount = Math.max(2 * bucketCount / nodes.size(), replicaCounts[target] + 1);
    Move move =
        IntStream.range(0, 2 * bucketCount)
            .mapToObj(
                slot ->
                    new Move(slot / 2, homes[slot / 2][slot % 2], homes[slot / 2][1 - slot % 2]))
            .filter(
                candidate ->
                    replicaCounts[candidate.source] > replicaCounts[target] + 1
                        && mayPair(target, candidate.partner))
            .min(
                Comparator.<Move, Boolean>comparing(
                        candidate -> replicaCounts[candidate.source] <= keptCount)
                    .thenComparingInt(
                        candidate ->
                            getPairPenalty(
                                nodes.get(target), nodes.get(candidate.partner), maxDiskCount))
                    .thenComparing(candidate -> changedBuckets.get(candidate.bucket))
                    .thenComparingInt(candidate -> -replicaCounts[candidate.source])
                    .thenComparingInt(candidate -> sharedCounts[target][candidate.partner]))
            .orElse(null);
    if (move == null) {
      return false;
    }
    setHomes(move.bucket, move.partner, target);
    changedBuckets.set(move.bucket);
    return true;
  }

  private int getCountSpread() {
    IntSummaryStatistics counts = Arrays.stream(replicaCounts).summaryStatistics();
    return counts.getMax() - counts.getMin();
  }

  private void setHomes(int bucket, int... pair) {
    countHomes(homes[bucket], -1);
    homes[bucket] = pair;
    countHomes(pair, 1);
  }

  private void countHomes(int[] pair, int delta) {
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
                node -> !isSlow(node) || replicaCounts[node] >= evenCount)
            .thenComparingInt(node -> replicaCounts[node]));
  }

  private Comparator<Integer> getPartnerOrder(int first) {
    int capacity = Math.ceilDiv(2 * bucketCount, nodes.size());
    return Comparator.<Integer, Boolean>comparing(node -> node == first)
        .thenComparing(node -> replicaCounts[node] >= capacity)
        .thenComparingInt(node -> getPairPenalty(nodes.get(first), nodes.get(node), maxDiskCount))
        .thenComparingInt(node -> replicaCounts[node])
        .thenComparingInt(node -> sharedCounts[first][node]);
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
