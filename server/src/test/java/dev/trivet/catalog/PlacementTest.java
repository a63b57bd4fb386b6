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
