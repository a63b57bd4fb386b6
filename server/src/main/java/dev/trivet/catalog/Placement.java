package dev.trivet.catalog;

import dev.trivet.columnar.KeyHasher;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The workers that should store each bucket, the same for every table. Repair moves the replicas of
 * each load toward it.
 *
 * @param epoch increases with every change
 * @param homes for each bucket, its two permanent workers (one in a cluster of one)
 * @param replacedNodeIds workers that have stayed away, in ascending order
 * @param replicas {@code homes} with a substitute for each replaced worker
 */
public record Placement(
    long epoch,
    int hashVersion,
    List<Node> nodes,
    List<List<String>> homes,
    List<String> replacedNodeIds,
    List<List<String>> replicas) {
  /** What placement knows about a worker. */
  public record Node(String nodeId, String host, int diskCount) {}

  /** Places buckets on {@code nodes}. The result depends only on the set of nodes. */
  public static Placement create(List<Node> nodes) {
    List<Node> sorted = nodes.stream().sorted(Comparator.comparing(Node::nodeId)).toList();
    List<List<String>> homes = new HomeAssigner(sorted).assignHomes();
    return new Placement(1, KeyHasher.VERSION, sorted, homes, List.of(), homes);
  }

  public int getBucketCount() {
    return homes.size();
  }

  public List<String> getReplicas(int bucket) {
    return replicas.get(bucket);
  }

  public List<String> getNodeIds() {
    return nodes.stream().map(Node::nodeId).toList();
  }

  /** Returns the number of copies that every load must have. */
  public int getReplicaCount() {
    return homes.getFirst().size();
  }

  /** Returns the next epoch, in which exactly {@code nodeIds} are replaced. */
  public Placement withReplacedNodes(Collection<String> nodeIds) {
    List<String> sorted = nodeIds.stream().sorted().toList();
    List<List<String>> newReplicas = new ArrayList<>();
    for (int bucket = 0; bucket < homes.size(); bucket++) {
      newReplicas.add(chooseReplicas(bucket, homes.get(bucket), nodeIds));
    }
    return new Placement(epoch + 1, hashVersion, nodes, homes, sorted, List.copyOf(newReplicas));
  }

  /**
   * Returns {@code preferred} without the {@code excluded} workers, filled up with substitutes. The
   * result is short if too few workers remain. Substitutes are chosen by rendezvous hashing, so a
   * lost worker's buckets spread over the cluster, and loads and repair agree on them.
   */
  public List<String> chooseReplicas(
      int bucket, List<String> preferred, Collection<String> excluded) {
    List<String> chosen = new ArrayList<>(getReplicaCount());
    for (String nodeId : preferred) {
      if (chosen.size() < getReplicaCount()
          && !excluded.contains(nodeId)
          && !chosen.contains(nodeId)) {
        chosen.add(nodeId);
      }
    }
    while (chosen.size() < getReplicaCount()) {
      List<Node> candidates =
          nodes.stream()
              .filter(node -> !excluded.contains(node.nodeId) && !chosen.contains(node.nodeId))
              .toList();
      if (candidates.isEmpty()) {
        break;
      }
      chosen.add(chooseSubstitute(bucket, chosen, candidates));
    }
    return List.copyOf(chosen);
  }

  private String chooseSubstitute(int bucket, List<String> chosen, List<Node> candidates) {
    List<Node> partners = nodes.stream().filter(node -> chosen.contains(node.nodeId)).toList();
    int maxDiskCount = HomeAssigner.getMaxDiskCount(nodes);
    Comparator<Node> order =
        Comparator.<Node>comparingInt(
                node ->
                    partners.isEmpty()
                        ? 0
                        : HomeAssigner.getPairPenalty(node, partners.getFirst(), maxDiskCount))
            .thenComparingLong(
                node ->
                    new SplittableRandom(((long) node.nodeId.hashCode() << 32) + bucket)
                        .nextLong());
    return candidates.stream().min(order).orElseThrow().nodeId;
  }
}
