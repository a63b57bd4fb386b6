package dev.trivet.optimizer;

import static dev.trivet.optimizer.TestPlanner.findNodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.optimizer.PlannerSettings.Strategy;
import dev.trivet.optimizer.Prediction.Boundary;
import dev.trivet.optimizer.Prediction.Segment;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.PlanNode.Join;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class StrategyTest {
  private static final TestPlanner SCARCE_MEMORY =
      TestPlanner.create(32, 8, 1e8, 6e7, 24_000_000).withRandomLayout();

  @Test
  void givesEachStrategyItsShape() {
    assertThat(planSegments("left_deep"))
        .hasSize(8)
        .allMatch(segment -> segment.joinCount() == 1)
        .noneMatch(segment -> segment.boundary() == Boundary.DISK);
    assertThat(planSegments("right_deep"))
        .singleElement()
        .matches(segment -> segment.joinCount() == 8);
    assertThat(planSegments("segmented_by_memory"))
        .hasSizeBetween(2, 7)
        .extracting(Segment::boundary)
        .containsOnly(Boundary.DISK, Boundary.RESULT);
    assertThat(planSegments("materialize_all"))
        .hasSize(8)
        .extracting(Segment::boundary)
        .containsOnly(Boundary.DISK, Boundary.RESULT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void predictsNoForcedStrategyToBeFaster(int queryNumber) {
    for (TestPlanner planner : List.of(TestPlanner.SILTMARK, SCARCE_MEMORY)) {
      OptimizedPlan plan = planner.planQuery(queryNumber);
      assertThat(plan.alternatives().get().values())
          .hasSize(4)
          .allMatch(other -> other.seconds() > 0.93 * plan.prediction().seconds());
    }
  }

  @Test
  void mirrorsStoredOutputsWhenAsked() {
    TestPlanner planner = SCARCE_MEMORY.withSetting("strategy", "materialize_all");
    List<Fragment> fragments =
        planner.withSetting("mirror_outputs", "on").planQuery(1).plan().fragments();
    assertThat(fragments.subList(0, fragments.size() - 1))
        .isNotEmpty()
        .allMatch(Fragment::mirrored);
    assertThat(planner.withSetting("mirror_outputs", "off").planQuery(1).plan().fragments())
        .noneMatch(Fragment::mirrored);
  }

  @ParameterizedTest
  @EnumSource(Strategy.class)
  void keepsAKeyWhoseOperandReadsTwoTables(Strategy strategy) {
    OptimizedPlan plan =
        TestPlanner.SILTMARK
            .withSetting("strategy", strategy.name().toLowerCase(Locale.ROOT))
            .plan(
                "SELECT count(*) FROM customers c, lots l, stores s"
                    + " WHERE c.customer_id = l.lot_id * 100 + s.store_id");

    assertThat(findNodes(plan, Join.class)).anyMatch(join -> !join.keys().isEmpty());
  }

  @ParameterizedTest
  @EnumSource(Strategy.class)
  void keepsSuchAKeyInAGraphThatIsOrderedGreedily(Strategy strategy) {
    for (String center : List.of("c.customer_id", "l.lot_id", "s.floor_area")) {
      String lookups =
          IntStream.range(0, 11)
              .mapToObj(
                  index ->
                      " JOIN stores t%1$d ON t%1$d.store_id = %2$s %% %3$d"
                          .formatted(index, center, 50 + index))
              .collect(Collectors.joining());
      OptimizedPlan plan =
          TestPlanner.SILTMARK
              .withSetting("strategy", strategy.name())
              .plan(
                  "SELECT count(*) FROM customers c CROSS JOIN lots l CROSS JOIN stores s"
                      + lookups
                      + " WHERE c.customer_id * 3 = l.lot_id * 100 + s.store_id");

      assertThat(findNodes(plan, Join.class))
          .as(center)
          .allMatch(join -> !join.keys().isEmpty() || join.residual().equals(Constant.TRUE));
    }
  }

  @ParameterizedTest
  @EnumSource(Strategy.class)
  void ordersLargeGraphsWithoutCrossProducts(Strategy strategy) {
    int tableCount = 30;
    String tables =
        IntStream.range(0, tableCount)
            .mapToObj(index -> "stores t" + index)
            .collect(Collectors.joining(", "));
    String chain =
        IntStream.range(1, tableCount)
            .mapToObj(
                index ->
                    "t%d.store_id = t%d.floor_area"
                        .formatted(index * 7 % tableCount, (index - 1) * 7 % tableCount))
            .collect(Collectors.joining(" AND "));
    OptimizedPlan plan =
        TestPlanner.SILTMARK
            .withSetting("strategy", strategy.name())
            .plan("SELECT count(*) FROM " + tables + " WHERE " + chain);
    assertThat(findNodes(plan, Join.class))
        .hasSize(tableCount - 1)
        .noneMatch(join -> join.keys().isEmpty());
  }

  @Test
  void namesTheAvailableValuesOfAnInvalidSetting() {
    assertThatThrownBy(() -> PlannerSettings.DEFAULT.withValue("trivet.node_shares", "even"))
        .hasMessage(
            "invalid value for parameter \"trivet.node_shares\": \"even\" (available values: measured, uniform)");
  }

  @Test
  void leavesOutDisabledOptimizations() {
    OptimizedPlan plan =
        SCARCE_MEMORY
            .withSetting(
                "disabled_optimizations",
                "replication, bushy_joins,stored_boundaries, eager_aggregation")
            .planQuery(2);
    assertThat(plan.prediction().segments()).hasSize(1);
    assertThat(findNodes(plan, Join.class)).hasSize(8).noneMatch(Join::isReplicated);
  }

  @Test
  void plansForScaledRatesAsForThatHardware() {
    TestPlanner flash = TestPlanner.create(32, 8, 1e8, 6e6, 12_000_000);
    TestPlanner scaled =
        TestPlanner.create(32, 8, 1e7, 6e7, 12_000_000)
            .withSetting("disk_rate_factor", "10")
            .withSetting("link_rate_factor", "0.1");
    assertThat(scaled.planQuery(7).prediction()).isEqualTo(flash.planQuery(7).prediction());
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "-1", "NaN", "1001", "fast", ""})
  void namesTheRangeOfAnInvalidRateFactor(String value) {
    assertThatThrownBy(() -> PlannerSettings.DEFAULT.withValue("trivet.disk_rate_factor", value))
        .hasMessageEndingWith("(expected a number from 0.001 to 1000)");
  }

  private static List<Segment> planSegments(String strategy) {
    return SCARCE_MEMORY
        .withSetting("strategy", strategy)
        // An eager aggregate would split the join graph, and each part has the shape on its own.
        .withSetting("disabled_optimizations", "eager_aggregation")
        .planQuery(2)
        .prediction()
        .segments();
  }
}
