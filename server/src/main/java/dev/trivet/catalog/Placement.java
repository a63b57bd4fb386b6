package dev.trivet.catalog;

import dev.trivet.columnar.KeyHasher;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workers that should store each bucket, the same for every table. Repair moves the replicas of
 * each load toward it.
 *
 * <p>A bucket's replicas lie in different <em>failure domains</em>. These are the racks if every
 * member has one and there are several, and otherwise the hosts.
 *
 * @param epoch increases with every change
 * @param nodes the members, in order of node id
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
  /** With fewer buckets for each worker, whole buckets no longer divide the work evenly. */
  private static final int MIN_BUCKETS_PER_WORKER = 4;

  /** With two racks, each must suffice as a witness while the other is down. */
  private static final int MIN_WITNESS_RACK_COUNT = 3;

  private static final Comparator<Node> NODE_ORDER = Comparator.comparing(Node::nodeId);

  /**
   * What placement knows about a worker.
   *
   * @param rack in a member, null unless the failure domains are racks
   */
  public record Node(String nodeId, String host, int diskCount, @Nullable String rack) {
    public Node(String nodeId, String host, int diskCount) {
      this(nodeId, host, diskCount, null);
    }

    public Node withRack(@Nullable String newRack) {
      return new Node(nodeId, host, diskCount, newRack);
    }

    public String getFailureDomain() {
      return rack == null ? host : rack;
    }
  }

  /** Places buckets on {@code nodes}. The result depends only on the set of nodes. */
  public static Placement create(List<Node> nodes) {
    List<Node> sorted = normalizeNodes(nodes);
    List<List<String>> homes = HomeAssigner.assignHomes(sorted);
    return new Placement(1, KeyHasher.VERSION, sorted, homes, List.of(), homes);
  }

  /** Sorts {@code nodes}, and removes their racks unless those can be the failure domains. */
  public static List<Node> normalizeNodes(List<Node> nodes) {
    boolean usesRacks =
        nodes.stream().allMatch(node -> node.rack != null) && HomeAssigner.hasSeveralDomains(nodes);
    return nodes.stream()
        .map(node -> usesRacks ? node : node.withRack(null))
        .sorted(NODE_ORDER)
        .toList();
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

  public boolean isMember(String nodeId) {
    return findIndex(nodeId) >= 0;
  }

  /** Returns whether the failure domains are racks. */
  public boolean usesRacks() {
    return nodes.getFirst().rack != null;
  }

  /**
   * Returns whether the distinct workers {@code nodeIds} count as one failure: they are fewer than
   * the replicas, or lie in one of at least three racks that has at most half of the members. The
   * catalog is verified without such a set, so it never suffices to record a commit or to grant a
   * lease.
   */
  public boolean isSingleFailure(Collection<String> nodeIds) {
    if (nodeIds.size() < getReplicaCount()) {
      return true;
    }
    if (!usesRacks() || !isInOneDomain(nodeIds)) {
      return false;
    }
    Map<String, Long> sizes = countMembersByDomain();
    return sizes.size() >= MIN_WITNESS_RACK_COUNT
        && 2 * sizes.getOrDefault(getFailureDomain(nodeIds.iterator().next()), 0L) <= nodes.size();
  }

  public Map<String, Long> countMembersByDomain() {
    return nodes.stream()
        .collect(Collectors.groupingBy(Node::getFailureDomain, Collectors.counting()));
  }

  public boolean hasSeveralDomains() {
    return HomeAssigner.hasSeveralDomains(nodes);
  }

  /**
   * Returns whether both homes of a bucket are in one failure domain, although there is another.
   */
  public boolean hasHomesInOneDomain() {
    return hasSeveralDomains() && homes.stream().anyMatch(this::isInOneDomain);
  }

  /** Returns whether a load has this bucket count, and its rows are on these replicas. */
  public boolean isPlaced(StoredLoad load, ReplicaMap map) {
    return map.getBucketCount() == getBucketCount()
        && load.buckets().stream()
            .allMatch(bucket -> map.getReplicas(bucket).equals(replicas.get(bucket)));
  }

  /**
   * Returns the next epoch, with {@code newNodes} as its members. It moves as few replicas as an
   * even spread needs, and splits the buckets if the workers have outgrown them.
   */
  public Placement withNodes(List<Node> newNodes) {
    int childCount = 1;
    while (childCount * getBucketCount() < MIN_BUCKETS_PER_WORKER * newNodes.size()) {
      childCount *= 2;
    }
    return rebalance(normalizeNodes(newNodes), childCount);
  }

  /** Returns the next epoch, in which bucket {@code i} has become {@code 2i} and {@code 2i + 1}. */
  public Placement withSplitBuckets() {
    return rebalance(nodes, 2);
  }

  /**
   * Returns the placement for data that predates a split and has {@code bucketCount} buckets. Each
   * lies where the first of its children does.
   */
  public Placement withCoarserBuckets(int bucketCount) {
    if (bucketCount == getBucketCount()) {
      return this;
    }
    int childCount = getBucketCount() / bucketCount;
    return new Placement(
        epoch,
        hashVersion,
        nodes,
        IntStream.range(0, bucketCount).mapToObj(bucket -> homes.get(bucket * childCount)).toList(),
        replacedNodeIds,
        IntStream.range(0, bucketCount)
            .mapToObj(bucket -> replicas.get(bucket * childCount))
            .toList());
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
      newReplicas.add(fillReplicas(bucket, homes.get(bucket), nodeIds));
    }
    return new Placement(epoch + 1, hashVersion, nodes, homes, sorted, List.copyOf(newReplicas));
  }

  /**
   * Returns the members among {@code preferred} that are not {@code excluded}, filled up with
   * substitutes. The result is short if too few workers remain. Substitutes are chosen by
   * rendezvous hashing, so a lost worker's buckets spread over the cluster, and loads and repair
   * agree on them. A worker of another failure domain displaces a preferred one that shares the
   * first's.
   */
  public List<String> chooseReplicas(
      int bucket, List<String> preferred, Collection<String> excluded) {
    List<String> chosen = fillReplicas(bucket, preferred, excluded);
    // The homes share a failure domain only if the cluster has no other.
    if (chosen.equals(homes.get(bucket)) || !isInOneDomain(chosen)) {
      return chosen;
    }
    String firstId = chosen.getFirst();
    String domain = getFailureDomain(firstId);
    Set<String> excludedWithDomain = new HashSet<>(excluded);
    nodes.stream()
        .filter(node -> node.getFailureDomain().equals(domain) && !node.nodeId.equals(firstId))
        .forEach(node -> excludedWithDomain.add(node.nodeId));
    List<String> separated =
        fillReplicas(
            bucket,
            Stream.concat(Stream.of(firstId), preferred.stream()).toList(),
            excludedWithDomain);
    return separated.size() == chosen.size() ? separated : chosen;
  }

  /**
   * Like {@link #chooseReplicas(int, List, Collection)}, and also replaces the {@code avoided}
   * workers, unless that leaves too few replicas or puts both in one failure domain.
   */
  public List<String> chooseReplicas(
      int bucket, List<String> preferred, Collection<String> excluded, Collection<String> avoided) {
    List<String> chosen = chooseReplicas(bucket, preferred, excluded);
    if (chosen.stream().noneMatch(avoided::contains)) {
      return chosen;
    }
    Set<String> unusedIds = new HashSet<>(excluded);
    unusedIds.addAll(avoided);
    List<String> substituted = chooseReplicas(bucket, preferred, unusedIds);
    boolean isLessSafe =
        substituted.size() < chosen.size()
            || (isInOneDomain(substituted) && !isInOneDomain(chosen));
    return isLessSafe ? chosen : substituted;
  }

  /**
   * Returns the first worker after {@code index} in the ring {@code nodeIds} that is in another
   * failure domain, or else the next one.
   */
  public String chooseMirror(List<String> nodeIds, int index) {
    int candidateCount = hasSeveralDomains() ? nodeIds.size() - 1 : 0;
    return IntStream.rangeClosed(1, candidateCount)
        .mapToObj(offset -> nodeIds.get((index + offset) % nodeIds.size()))
        .filter(nodeId -> !isInOneDomain(List.of(nodeIds.get(index), nodeId)))
        .findFirst()
        .orElse(nodeIds.get((index + 1) % nodeIds.size()));
  }

  private int findIndex(String nodeId) {
    return Collections.binarySearch(nodes, new Node(nodeId, "", 0), NODE_ORDER);
  }

  /** Returns the failure domain of the member {@code nodeId}. */
  public String getFailureDomain(String nodeId) {
    return nodes.get(findIndex(nodeId)).getFailureDomain();
  }

  /** Returns whether {@code nodeIds} are two or more members of one failure domain. */
  public boolean isInOneDomain(Collection<String> nodeIds) {
    return nodeIds.size() > 1
        && nodeIds.stream().allMatch(this::isMember)
        && nodeIds.stream().map(this::getFailureDomain).distinct().count() == 1;
  }

  /** Stored log entries are replayed through this, so its result must never change. */
  private List<String> fillReplicas(
      int bucket, List<String> preferred, Collection<String> excluded) {
    List<String> chosen = new ArrayList<>(getReplicaCount());
    for (String nodeId : preferred) {
      if (chosen.size() < getReplicaCount()
          && isMember(nodeId)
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

  private Placement rebalance(List<Node> newNodes, int childCount) {
    List<List<String>> oldHomes =
        homes.stream().flatMap(pair -> Collections.nCopies(childCount, pair).stream()).toList();
    List<List<String>> newHomes = HomeAssigner.reassignHomes(newNodes, oldHomes);
    Placement unreplaced =
        new Placement(epoch, hashVersion, newNodes, newHomes, List.of(), newHomes);
    return unreplaced.withReplacedNodes(
        replacedNodeIds.stream().filter(unreplaced::isMember).toList());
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
