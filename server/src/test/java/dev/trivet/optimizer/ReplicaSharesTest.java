package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.trivet.io.control.CacheRatios;
import dev.trivet.plan.ReplicaShare;
import dev.trivet.plan.TaskLayout;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With the buffer cache in use, rows follow the cores, and disk reads follow the disks. */
class ReplicaSharesTest {
  private static final String SCAN = "SELECT sum(net_amount) FROM sales";
  private static final TestPlanner UNCACHED = TestPlanner.create(32, 8, 1e7, 6e7, 48_000_000);
  private static final TestPlanner CACHED = withCache(UNCACHED);

  @Test
  void everyWorkerScansEquallyAndEveryDiskReadsEqually() {
    TaskLayout layout = CACHED.plan(SCAN).plan().layout();
    Map<String, Double> readBuckets = new HashMap<>();
    for (int task = 0; task < layout.getTaskCount(); task++) {
      String nodeId = layout.taskNodeIds().get(task);
      assertThat(layout.findScanBuckets(task)).hasSize(8);
      readBuckets.merge(nodeId, 8.0, Double::sum);
      for (ReplicaShare share : layout.findReplicaShares(nodeId)) {
        assertThat(CACHED.placement().getReplicas(share.bucket()))
            .containsExactlyInAnyOrder(nodeId, share.nodeId());
        readBuckets.merge(nodeId, -share.fraction(), Double::sum);
        readBuckets.merge(share.nodeId(), share.fraction(), Double::sum);
      }
    }
    double meanPerDisk = layout.scanTasks().length / (2.0 * 32 + 8);
    for (var node : CACHED.placement().nodes()) {
      assertThat(readBuckets.get(node.nodeId())).isLessThan(1.05 * meanPerDisk * node.diskCount());
    }
  }

  @Test
  void missesArePricedAtTheRateOfAllDisks() {
    assertThat(CACHED.plan(SCAN).prediction().getTotalWork().diskSeconds())
        .isCloseTo(
            UNCACHED.plan(SCAN).prediction().getTotalWork().diskSeconds(), withinPercentage(5));
  }

  @Test
  void queriesWithDifferentBottlenecksScanTheSameBuckets() {
    int[] expectedTasks = CACHED.plan(SCAN).plan().layout().scanTasks();
    for (int number : new int[] {1, 5, 9, 10}) {
      assertThat(CACHED.planQuery(number).plan().layout().scanTasks()).isEqualTo(expectedTasks);
    }
  }

  @Test
  void mostBucketsStayWhereTheSharesByDiskRatePutThem() {
    TaskLayout cached = CACHED.plan(SCAN).plan().layout();
    TaskLayout uncached = UNCACHED.plan(SCAN).plan().layout();
    assertThat(cached.taskNodeIds()).isEqualTo(uncached.taskNodeIds());
    assertThat(
            IntStream.range(0, 320)
                .filter(bucket -> cached.scanTasks()[bucket] != uncached.scanTasks()[bucket]))
        .hasSizeLessThan(320 / 6);
  }

  @Test
  void aPlanThatSpillsDividesItsRowsByDiskRate() {
    TestPlanner scarce = withCache(TestPlanner.create(32, 8, 1e7, 6e7, 12_000_000));
    TaskLayout layout = scarce.withRandomLayout().planQuery(2).plan().layout();
    assertThat(layout.findScanBuckets(layout.taskNodeIds().indexOf("worker-39")))
        .hasSizeLessThanOrEqualTo(5);
    assertThat(layout.hashTasks()).isEqualTo(layout.scanTasks());
    assertThat(layout.replicaShares()).isEmpty();
  }

  @Test
  void aLinkThatIsSlowerThanTheDisksGainsLittleShare() {
    TestPlanner slowLinks = withCache(TestPlanner.create(32, 8, 1e8, 6e7, 48_000_000));
    TaskLayout layout = slowLinks.plan(SCAN).plan().layout();
    assertThat(layout.findScanBuckets(layout.taskNodeIds().indexOf("worker-39")))
        .hasSizeLessThanOrEqualTo(5);
  }

  @Test
  void equalDisksAnUnusedCacheAndTheSettingKeepReadsLocal() {
    TestPlanner equalDisks =
        withCache(TestPlanner.create(8, 0, 1e7, 6e7, 48_000_000).withWorkers(w -> w.subList(1, 8)));
    TestPlanner disabled = CACHED.withSetting("disabled_optimizations", "replica_reads");
    for (TestPlanner planner : new TestPlanner[] {equalDisks, UNCACHED, disabled}) {
      assertThat(planner.plan(SCAN).plan().layout().replicaShares()).isEmpty();
    }
  }

  private static TestPlanner withCache(TestPlanner planner) {
    var resources =
        new ClusterResources(planner.resources().workers(), 1, 0, new CacheRatios(0, 0, 1));
    return new TestPlanner(planner.tables(), planner.placement(), resources, planner.settings());
  }
}
