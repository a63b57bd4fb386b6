package dev.trivet.optimizer;

import static dev.trivet.optimizer.TestPlanner.SILTMARK;
import static dev.trivet.optimizer.TestPlanner.findNodes;
import static dev.trivet.optimizer.TestPlanner.findScan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.optimizer.explain.Explain;
import dev.trivet.plan.PlanNode.Exchange;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The exchanges and runtime filters of ad hoc queries on 240 workers. */
class ReportPlanTest {
  @Test
  void stackedAggregatesShareOneExchange() {
    OptimizedPlan plan =
        SILTMARK.plan(
            "SELECT lot_id, count(DISTINCT store_id) FROM sales WHERE lot_id > 0 GROUP BY 1");
    assertThat(findNodes(plan, Exchange.class)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"lot_id", "store_id", "lot_id / quantity"})
  void keyWithNullsFewValuesOrUnknownSkewIsNotShared(String key) {
    OptimizedPlan plan =
        SILTMARK.plan("SELECT %s, count(DISTINCT scan_time) FROM sales GROUP BY 1".formatted(key));
    assertThat(findNodes(plan, Exchange.class)).hasSize(2);
  }

  @Test
  void joinsRepartitionByTheirCommonKeys() {
    assertThat(Explain.toText(planFile(SILTMARK.withRandomLayout(), "reports/d21"), null))
        .filteredOn(line -> line.contains("Repartition by product_id, store_id  "))
        .hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"queries/q04, sales", "queries/q10, baskets", "reports/d10, sales"})
  void rangeOfLargeBuildSideFiltersTheProbeScan(String name, String table) {
    TestPlanner planner = SILTMARK.withRandomLayout();
    assertThat(Explain.toText(planFile(planner, name), null))
        .anyMatch(line -> line.contains("Scan " + table) && line.contains("(range)"));
    assertThat(
            Explain.toText(
                planFile(planner.withSetting("disabled_optimizations", "range_filters"), name),
                null))
        .noneMatch(line -> line.contains("(range)"));
  }

  @Test
  void weeksOfTheCalendarFilterTheLaterBuildSide() {
    OptimizedPlan plan =
        SILTMARK.plan(
            """
            SELECT count(shelf_price) FROM sales JOIN calendar ON calendar_date = sale_date
            LEFT JOIN store_prices USING (store_id, product_id, week_id) WHERE fiscal_year >= 2025
            """);
    assertThat(findScan(plan, "store_prices").runtimeFilters())
        .anyMatch(target -> target.columns().size() == 1);
  }

  @Test
  void colocatedFilterDoesNotHideAFanOut() {
    OptimizedPlan plan = planFile(SILTMARK, "reports/d24");
    assertThat(plan.prediction().rowCounts().values()).allMatch(rowCount -> rowCount < 310e6);
  }

  private static OptimizedPlan planFile(TestPlanner planner, String name) {
    return planner.plan(SyntheticCatalog.readFile(Path.of("../workload", name + ".sql")));
  }
}
