package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.optimizer.ClusterResources.Worker;
import dev.trivet.plan.TaskLayout;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeSharesTest {
  private static final TestPlanner PLANNER = TestPlanner.SILTMARK;
  private static final String SCAN = "SELECT sum(net_amount) FROM sales";

  @Test
  void loadsEveryDiskEquallyFromItsOwnReplicas() {
    TaskLayout layout = PLANNER.plan(SCAN).plan().layout();
    Map<String, Long> bucketCounts = countBuckets(layout, layout.scanTasks());
    double meanPerDisk = layout.scanTasks().length / (2.0 * 192 + 48);
    assertThat(PLANNER.placement().nodes())
        .allMatch(node -> bucketCounts.get(node.nodeId()) <= 1.05 * meanPerDisk * node.diskCount());
    for (int bucket = 0; bucket < layout.scanTasks().length; bucket++) {
      assertThat(PLANNER.placement().getReplicas(bucket))
          .contains(layout.taskNodeIds().get(layout.scanTasks()[bucket]));
    }
    assertThat(Set.copyOf(countBuckets(layout, layout.hashTasks()).values())).hasSize(1);
  }

  @Test
  void givesEachWorkerConsecutiveBucketsOfAReplicaPair() {
    TestPlanner pair = TestPlanner.create(1, 1, 2e8, 1e9, 1_000_000_000);
    int[] tasks = pair.plan(SCAN).plan().layout().scanTasks();
    assertThat(IntStream.range(1, tasks.length).filter(i -> tasks[i] != tasks[i - 1])).hasSize(1);
  }

  @Test
  void givesEveryWorkerTheSameWorkWhenUniform() {
    TaskLayout layout = PLANNER.withSetting("node_shares", "uniform").plan(SCAN).plan().layout();
    assertThat(Set.copyOf(countBuckets(layout, layout.scanTasks()).values())).hasSize(1);
  }

  @Test
  void repartitionsByDiskRateOnlyInAPlanThatSpills() {
    TestPlanner scarce = TestPlanner.create(32, 8, 1e7, 6e7, 12_000_000).withRandomLayout();
    TaskLayout spilling = scarce.planQuery(2).plan().layout();
    Map<String, Long> bucketCounts = countBuckets(spilling, spilling.hashTasks());
    assertThat(bucketCounts.get("worker-0")).isGreaterThan(bucketCounts.get("worker-39") * 3 / 2);
    TaskLayout resident = scarce.planQuery(10).plan().layout();
    assertThat(Set.copyOf(countBuckets(resident, resident.hashTasks()).values())).hasSize(1);
  }

  @Test
  void ignoresMeasurementNoise() {
    SplittableRandom random = new SplittableRandom(1);
    TestPlanner noisy =
        PLANNER.withWorkers(
            workers ->
                workers.stream()
                    .map(
                        worker ->
                            scaleRates(
                                worker, random.nextDouble(0.96, 1.04), random.nextDouble(0.9, 1.1)))
                    .toList());
    assertThat(noisy.plan(SCAN).plan().layout().scanTasks())
        .isEqualTo(PLANNER.plan(SCAN).plan().layout().scanTasks());
  }

  @Test
  void avoidsASlowLinkOnlyInQueriesThatNeedIt() {
    TestPlanner planner =
        PLANNER
            .withRandomLayout()
            .withWorkers(
                workers ->
                    workers.stream()
                        .map(
                            worker ->
                                scaleRates(
                                    worker, 1, worker.nodeId().equals("worker-0") ? 0.25 : 1))
                        .toList());
    TaskLayout scanLayout = planner.plan(SCAN).plan().layout();
    assertThat(countBuckets(scanLayout, scanLayout.scanTasks()).get("worker-0"))
        .isGreaterThanOrEqualTo(8);
    assertThat(planner.planQuery(2).plan().layout().taskNodeIds()).doesNotContain("worker-0");
  }

  @Test
  void givesWorkersWithAQuarterOfTheCpuAtMostTheirShareOfAJoin() {
    List<Worker> slow = PLANNER.resources().workers().subList(0, 48);
    TestPlanner planner =
        PLANNER.withWorkers(
            workers ->
                workers.stream()
                    .map(worker -> slow.contains(worker) ? scaleCpu(worker, 0.25) : worker)
                    .toList());
    TaskLayout layout = planner.planQuery(2).plan().layout();
    Map<String, Long> bucketCounts = countBuckets(layout, layout.scanTasks());
    assertThat(slow).allMatch(worker -> bucketCounts.getOrDefault(worker.nodeId(), 0L) <= 3);
  }

  @Test
  void scansALostWorkersBucketsOnTheirOtherReplicas() {
    TaskLayout layout =
        PLANNER
            .withWorkers(workers -> workers.subList(1, workers.size()))
            .plan(SCAN)
            .plan()
            .layout();
    assertThat(layout.taskNodeIds()).doesNotContain("worker-0");
    assertThat(Collections.max(countBuckets(layout, layout.scanTasks()).values()))
        .isLessThanOrEqualTo(10);
  }

  private static Worker scaleRates(Worker worker, double diskFactor, double linkFactor) {
    return new Worker(
        worker.nodeId(),
        worker.laneCount(),
        worker.diskBytesPerSecond() * diskFactor,
        worker.linkBytesPerSecond() * linkFactor,
        worker.cpuCores(),
        worker.memoryBytes());
  }

  private static Worker scaleCpu(Worker worker, double factor) {
    return new Worker(
        worker.nodeId(),
        worker.laneCount(),
        worker.diskBytesPerSecond(),
        worker.linkBytesPerSecond(),
        worker.cpuCores() * factor,
        worker.memoryBytes());
  }

  private static Map<String, Long> countBuckets(TaskLayout layout, int[] bucketTasks) {
    return Arrays.stream(bucketTasks)
        .mapToObj(layout.taskNodeIds()::get)
        .collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()));
  }
}
