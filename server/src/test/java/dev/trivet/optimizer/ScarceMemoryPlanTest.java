package dev.trivet.optimizer;

import static dev.trivet.optimizer.TestPlanner.SILTMARK;
import static dev.trivet.optimizer.TestPlanner.findNodes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.control.CacheRatios;
import dev.trivet.plan.PlanNode.Aggregate;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Plans for workers whose operators and buffer cache compete for memory. */
class ScarceMemoryPlanTest {
  private static final TestPlanner DENSE = TestPlanner.create(32, 8, 1e7, 6e7, 48_000_000);

  @Test
  void anAggregateBuffersOnlyAnInputThatIsExpectedToFit() {
    assertThat(findNodes(SILTMARK.planQuery(12), Aggregate.class))
        .allMatch(Aggregate::mayBufferInput);
    assertThat(findNodes(DENSE.planQuery(12), Aggregate.class))
        .filteredOn(aggregate -> !aggregate.mayBufferInput())
        .hasSize(1);
  }

  @Test
  void rowsInStoredOrderAreCombinedIfTheyAreTooManyToBuffer() {
    String sql =
        """
        SELECT max(cost) FROM (
          SELECT sum(quantity * unit_cost) AS cost FROM sales JOIN lots USING (lot_id)
          GROUP BY basket_id) costs
        """;
    assertThat(findNodes(SILTMARK.plan(sql), Aggregate.class))
        .noneMatch(aggregate -> aggregate.partial() && !aggregate.keys().isEmpty());
    assertThat(findNodes(DENSE.plan(sql), Aggregate.class))
        .anyMatch(aggregate -> aggregate.partial() && !aggregate.keys().isEmpty());
  }

  @Test
  void plansTradeLittleTimeForMemoryThatTheCacheUses() {
    List<OptimizedPlan> unpriced = planReports(48_000_000);
    List<OptimizedPlan> priced = planReports(0);

    assertThat(sumMemoryBytes(priced)).isLessThan(0.9 * sumMemoryBytes(unpriced));
    assertThat(sumSeconds(priced)).isLessThan(1.02 * sumSeconds(unpriced));
  }

  private static List<OptimizedPlan> planReports(double spareMemoryBytes) {
    var resources =
        new ClusterResources(DENSE.resources().workers(), 1, 0, CacheRatios.NONE, spareMemoryBytes);
    var planner = new TestPlanner(DENSE.tables(), DENSE.placement(), resources, DENSE.settings());
    return IntStream.rangeClosed(1, 24)
        .mapToObj(number -> Path.of("../workload/reports/d%02d.sql".formatted(number)))
        .map(file -> planner.plan(SyntheticCatalog.readFile(file)))
        .toList();
  }

  private static double sumMemoryBytes(List<OptimizedPlan> plans) {
    return plans.stream().mapToDouble(plan -> plan.plan().memoryBytes()).sum();
  }

  private static double sumSeconds(List<OptimizedPlan> plans) {
    return plans.stream().mapToDouble(plan -> plan.prediction().seconds()).sum();
  }
}
