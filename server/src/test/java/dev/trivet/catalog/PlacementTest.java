package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.Placement.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static final Placement SILTMARK = Placement.create(createNodes(240, _ -> "host"));

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5, 8, 17, 40, 240})
  void bucketsHaveTwoHomesAndBytesAreEven(int workerCount) {
    Placement placement = Placement.create(createNodes(workerCount, _ -> "host"));
    assertThat(placement.getBucketCount()).isEqualTo(Math.max(32, 8 * workerCount));
    assertThat(placement.homes()).allSatisfy(homes -> assertThat(Set.copyOf(homes)).hasSize(2));
    int evenCount = 2 * placement.getBucketCount() / workerCount;
    assertThat(getPartners(placement.homes()).values())
        .hasSize(workerCount)
        .allSatisfy(partners -> assertThat(partners).hasSizeBetween(evenCount - 1, evenCount + 1));
  }

  @Test
  void slowWorkersAreNeverPairedAndAreSpreadEvenlyOverFastOnes() {
    getPartners(SILTMARK.homes())
        .forEach(
            (nodeId, partners) -> {
              assertThat(Set.copyOf(partners)).hasSizeBetween(8, 16);
              // With 4 slow partners each, scans split 4.4 to 8.9 buckets, as the disk rates do.
              assertThat(partners)
                  .filteredOn(PlacementTest::isSlow)
                  .hasSize(isSlow(nodeId) ? 0 : 4);
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 10})
  void homesAreOnDifferentHosts(int hostCount) {
    Placement placement = Placement.create(createNodes(40, index -> "host" + index % hostCount));
    assertThat(placement.homes())
        .allSatisfy(
            homes ->
                assertThat(getIndex(homes.get(0)) % hostCount)
                    .isNotEqualTo(getIndex(homes.get(1)) % hostCount));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 7})
  void noBucketDependsOnOneHostAtAnyWorkerCount(int hostCount) {
    IntFunction<String> getHost = index -> "host" + index % hostCount;
    Placement initial = Placement.create(createNodes(20, getHost));
    for (int count :
        IntStream.concat(IntStream.rangeClosed(hostCount, 40), IntStream.of(240)).toArray()) {
      List<Node> nodes = createNodes(count, getHost);
      for (Placement placement : List.of(Placement.create(nodes), initial.withNodes(nodes))) {
        assertThat(placement.replicas())
            .as("%d workers in epoch %d", count, placement.epoch())
            .noneMatch(ids -> getIndex(ids.get(0)) % hostCount == getIndex(ids.get(1)) % hostCount);
        if (2 * Math.ceilDiv(count, hostCount) <= count) {
          int evenCount = 2 * placement.getBucketCount() / count;
          assertThat(getPartners(placement.homes()).values())
              .hasSize(count)
              .allSatisfy(
                  partners -> assertThat(partners).hasSizeBetween(evenCount - 1, evenCount + 1));
        }
      }
    }
  }

  @Test
  void aWorkerOfAnotherHostDisplacesAPreferredOne() {
    Placement placement = Placement.create(createNodes(4, index -> "host" + index % 2));
    assertThat(placement.chooseReplicas(0, List.of("0", "1", "2"), Set.of("1")))
        .containsExactly("0", "3");
    assertThat(placement.chooseReplicas(0, List.of("0", "1", "2"), Set.of("1", "3")))
        .containsExactly("0", "2");
  }

  @ParameterizedTest
  @CsvSource({"240, 12, 1", "240, 12, 4", "240, 12, 240", "240, 3, 240", "24, 12, 1", "60, 7, 60"})
  void racksSeparateHomesAndKeepTheOtherRules(int workerCount, int rackCount, int hostCount) {
    List<Node> unlabeledNodes = createNodes(workerCount, index -> "host" + index % hostCount);
    List<Node> nodes = assignRacks(unlabeledNodes, rackCount);
    Placement unlabeled = Placement.create(unlabeledNodes);
    Placement labeled = unlabeled.withNodes(nodes);
    for (Placement placement : List.of(Placement.create(nodes), labeled)) {
      assertThat(countSharedBuckets(placement, rackCount)).isZero();
      assertThat(countSharedBuckets(placement, hostCount))
          .isEqualTo(hostCount == 1 ? placement.getBucketCount() : 0);
      assertThat(placement.homes()).noneMatch(ids -> isSlow(ids.get(0)) && isSlow(ids.get(1)));
      for (List<String> partners : getPartners(placement.homes()).values()) {
        assertThat(partners).hasSize(16);
        assertThat(Set.copyOf(partners)).hasSizeBetween(8, 16);
      }
    }
    long moveCount =
        IntStream.range(0, labeled.getBucketCount())
            .mapToLong(
                bucket ->
                    labeled.getReplicas(bucket).stream()
                        .filter(id -> !unlabeled.getReplicas(bucket).contains(id))
                        .count())
            .sum();
    long minMoveCount = countSharedBuckets(unlabeled, rackCount);

    assertThat(moveCount).isBetween(minMoveCount, minMoveCount + minMoveCount / 20 + 3);
  }

  @Test
  void substitutesAndResizingKeepRacksApart() {
    Placement placement = Placement.create(assignRacks(SILTMARK.nodes(), 12));
    List<String> lostIds =
        placement.getNodeIds().stream().filter(id -> getIndex(id) % 12 == 5).toList();
    assertThat(
            List.of(
                placement.withReplacedNodes(lostIds),
                placement.withSplitBuckets(),
                placement.withNodes(assignRacks(createNodes(301, _ -> "host"), 12)),
                placement.withNodes(assignRacks(createNodes(199, _ -> "host"), 12))))
        .allSatisfy(changed -> assertThat(countSharedBuckets(changed, 12)).isZero());
    for (int bucket = 0; bucket < placement.getBucketCount(); bucket++) {
      assertThat(
              placement.chooseReplicas(
                  bucket, placement.getReplicas(bucket), lostIds, Set.of("0", "1")))
          .doesNotContain("0", "1")
          .doesNotContainAnyElementsOf(lostIds)
          .map(id -> getIndex(id) % 12)
          .hasSize(2)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void partialLabelsAndASingleRackLeaveTheHostsAsFailureDomains() {
    List<Node> nodes = createNodes(8, index -> "host" + index % 2);
    List<Node> partial = new ArrayList<>(assignRacks(nodes, 3));
    partial.set(0, nodes.getFirst());
    assertThat(Placement.create(partial)).isEqualTo(Placement.create(nodes));
    assertThat(Placement.create(assignRacks(nodes, 1))).isEqualTo(Placement.create(nodes));
  }

  /** Each letter is a worker's rack. */
  @ParameterizedTest
  @CsvSource({
    "aabbcc, true",
    "aabc, true",
    "abab, false",
    "abcabc, false",
    "aabb, false",
    "aaabc, false",
    "aaaa, false"
  })
  void firstTwoWorkersAreASingleFailureOnlyInAMinorityRack(String racks, boolean expected) {
    Placement placement =
        Placement.create(
            IntStream.range(0, racks.length())
                .mapToObj(
                    index -> new Node("" + index, "host", 1, racks.substring(index, index + 1)))
                .toList());
    assertThat(placement.isSingleFailure(List.of("0", "1"))).isEqualTo(expected);
  }

  @Test
  void mirrorIsTheNextWorkerOfAnotherRack() {
    Placement placement = Placement.create(assignRacks(createNodes(6, _ -> "host"), 3));
    assertThat(placement.chooseMirror(List.of("1", "0", "3"), 1)).isEqualTo("1");
    assertThat(placement.chooseMirror(List.of("0", "3"), 0)).isEqualTo("3");
  }

  @Test
  void registrationOrderDoesNotMatter() {
    assertThat(Placement.create(SILTMARK.nodes().reversed())).isEqualTo(SILTMARK);
  }

  @Test
  void replacementMovesOnlyTheLostWorkersBucketsAndSpreadsThem() {
    Placement replaced = SILTMARK.withReplacedNodes(List.of("1"));
    List<String> substitutes = new ArrayList<>();
    for (int bucket = 0; bucket < SILTMARK.getBucketCount(); bucket++) {
      List<String> added = new ArrayList<>(replaced.getReplicas(bucket));
      added.removeAll(SILTMARK.getReplicas(bucket));
      assertThat(added).hasSize(Collections.frequency(SILTMARK.getReplicas(bucket), "1"));
      assertThat(replaced.getReplicas(bucket)).doesNotContain("1").anyMatch(id -> !isSlow(id));
      substitutes.addAll(added);
    }
    assertThat(Set.copyOf(substitutes)).hasSizeGreaterThan(12);
    assertThat(replaced.epoch()).isEqualTo(2);
    assertThat(replaced.withReplacedNodes(List.of()).replicas()).isEqualTo(SILTMARK.homes());
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "3, 8", "5, 4", "17, 2", "240, 239", "240, 300"})
  void resizingSpreadsEvenlyAndMovesNoMoreThanItMust(int oldCount, int newCount) {
    IntFunction<String> getHost = index -> "host" + index % 10;
    Placement before = Placement.create(createNodes(oldCount, getHost));
    Placement after = before.withNodes(createNodes(newCount, getHost));
    int evenCount = 2 * after.getBucketCount() / newCount;
    assertThat(getPartners(after.homes()).values())
        .hasSize(newCount)
        .allSatisfy(partners -> assertThat(partners).hasSizeBetween(evenCount, evenCount + 1));
    int movedCount = 0;
    for (int bucket = 0; bucket < after.getBucketCount(); bucket++) {
      List<String> homes = new ArrayList<>(after.getReplicas(bucket));
      assertThat(homes.stream().map(nodeId -> getHost.apply(getIndex(nodeId))))
          .doesNotHaveDuplicates();
      homes.removeAll(before.getReplicas(bucket));
      movedCount += homes.size();
    }
    int share = Math.ceilDiv(2 * after.getBucketCount(), Math.max(oldCount, newCount));
    assertThat(movedCount).isLessThanOrEqualTo(Math.abs(newCount - oldCount) * share);
  }

  @Test
  void bucketsSplitWhenTheWorkersOutgrowThem() {
    Placement before = Placement.create(createNodes(16, _ -> "host"));
    assertThat(before.withNodes(createNodes(32, _ -> "host")).getBucketCount()).isEqualTo(128);
    assertThat(before.withNodes(createNodes(33, _ -> "host")).getBucketCount()).isEqualTo(256);
    assertThat(before.withSplitBuckets().withCoarserBuckets(128).homes()).isEqualTo(before.homes());
  }

  private static List<Node> createNodes(int count, IntFunction<String> getHost) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Node("" + i, getHost.apply(i), isSlow("" + i) ? 1 : 2))
        .toList();
  }

  private static List<Node> assignRacks(List<Node> nodes, int rackCount) {
    return nodes.stream()
        .map(node -> node.withRack("rack" + getIndex(node.nodeId()) % rackCount))
        .toList();
  }

  /** Counts the buckets with both replicas in one of {@code domainCount} round-robin domains. */
  private static long countSharedBuckets(Placement placement, int domainCount) {
    return placement.replicas().stream()
        .filter(ids -> getIndex(ids.get(0)) % domainCount == getIndex(ids.get(1)) % domainCount)
        .count();
  }

  private static int getIndex(String nodeId) {
    return Integer.parseInt(nodeId);
  }

  private static boolean isSlow(String nodeId) {
    return getIndex(nodeId) % 5 == 4;
  }

  private static Map<String, List<String>> getPartners(List<List<String>> homes) {
    Map<String, List<String>> partners = new HashMap<>();
    for (List<String> pair : homes) {
      partners.computeIfAbsent(pair.get(0), _ -> new ArrayList<>()).add(pair.get(1));
      partners.computeIfAbsent(pair.get(1), _ -> new ArrayList<>()).add(pair.get(0));
    }
    return partners;
  }
}
