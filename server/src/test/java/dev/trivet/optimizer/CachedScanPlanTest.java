package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.trivet.io.control.CacheRatios;
import dev.trivet.optimizer.cost.NodeWeights;
import dev.trivet.optimizer.cost.Work;
import org.junit.jupiter.api.Test;

class CachedScanPlanTest {
  private static final TestPlanner PLANNER = TestPlanner.create(8, 2, 1.6e6, 9.6e6, 48_000_000);
  private static final OptimizedPlan COLD = planScan(new CacheRatios(0, 0, 1));

  @Test
  void cachedScansCostLessAndStayOnTheirWorkers() {
    OptimizedPlan cached = planScan(new CacheRatios(1, 1, 1L << 40));
    Work work = cached.prediction().getTotalWork();
    Work uncachedWork = COLD.prediction().getTotalWork();
    assertThat(work.diskSeconds()).isCloseTo(uncachedWork.diskSeconds() / 16, withinPercentage(1));
    assertThat(work.cpuSeconds()).isLessThan(uncachedWork.cpuSeconds());
    assertThat(cached.plan().layout().scanTasks()).isEqualTo(COLD.plan().layout().scanTasks());
  }

  @Test
  void withoutReplicaReadsCachedScansStayWhereUncachedOnesRun() {
    TestPlanner planner = PLANNER.withSetting("disabled_optimizations", "replica_reads");
    OptimizedPlan uncached = planScan(planner, CacheRatios.NONE);
    OptimizedPlan cached = planScan(planner, new CacheRatios(1, 1, 1L << 40));
    assertThat(cached.plan().layout().scanTasks()).isEqualTo(uncached.plan().layout().scanTasks());
    assertThat(cached.prediction().getTotalWork().diskSeconds())
        .isCloseTo(uncached.prediction().getTotalWork().diskSeconds() / 16, withinPercentage(1));
    assertThat(planScan(planner, new CacheRatios(1, 1, 100_000)).prediction().seconds())
        .isCloseTo(uncached.prediction().seconds(), withinPercentage(1));
  }

  @Test
  void hitsOnASmallTableOrOnOtherWorkersDoNotDiscountAScan() {
    CacheRatios smallTable = new CacheRatios(1, 1, 100_000);
    CacheRatios oneColdWorker = new CacheRatios(1, 1, 1L << 40).combineWorkers(CacheRatios.NONE);
    for (CacheRatios ratios : new CacheRatios[] {smallTable, oneColdWorker}) {
      assertThat(planScan(ratios).prediction().seconds())
          .isCloseTo(COLD.prediction().seconds(), withinPercentage(1));
    }
  }

  @Test
  void aCpuBoundQueryMovesNoCachedBuckets() {
    Work cpuBound = new Work(1, 0, 0, 100);
    var cached =
        new ClusterResources(PLANNER.resources().workers(), 1, 0, new CacheRatios(0.5, 0, 1 << 20));

    assertThat(NodeWeights.create(PLANNER.resources(), cpuBound).scanWeights()).containsOnly(1.0);
    assertThat(NodeWeights.create(cached, cpuBound).scanWeights())
        .isEqualTo(NodeWeights.create(cached, new Work(100, 0, 0, 1)).scanWeights());
  }

  private static OptimizedPlan planScan(CacheRatios ratios) {
    return planScan(PLANNER, ratios);
  }

  private static OptimizedPlan planScan(TestPlanner planner, CacheRatios ratios) {
    var resources = new ClusterResources(planner.resources().workers(), 1, 0, ratios.roundRatios());
    return new TestPlanner(planner.tables(), planner.placement(), resources, planner.settings())
        .plan("SELECT sum(net_amount) FROM sales");
  }
}
