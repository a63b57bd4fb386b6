package dev.trivet.optimizer;

import static dev.trivet.optimizer.TestPlanner.SILTMARK;
import static dev.trivet.optimizer.TestPlanner.findNodes;
import static dev.trivet.optimizer.TestPlanner.findScan;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.trivet.optimizer.explain.Explain;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.Plans;
import dev.trivet.plan.Routing;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The exchanges and runtime filters of ad hoc queries on 240 workers. */
class ReportPlanTest {
  private static final double MIN_LARGE_ROW_COUNT = 5e6;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noReportPartitionsManyRowsTwiceByOneColumn(boolean isKeyed) {
    TestPlanner planner = isKeyed ? SILTMARK : SILTMARK.withRandomLayout();
    for (int number = 1; number <= 24; number++) {
      String name = "reports/d%02d".formatted(number);
      OptimizedPlan plan = planFile(planner, name);
      for (Exchange exchange : findNodes(plan, Exchange.class)) {
        List<String> earlierKeys = new ArrayList<>();
        Plans.findNodes(exchange.input(), Exchange.class)
            .forEach(earlier -> earlierKeys.addAll(getLargeRepartitionKeys(plan, earlier)));
        if (isKeyed) {
          earlierKeys.add("basket_id");
        }
        assertThat(getLargeRepartitionKeys(plan, exchange))
            .as(name)
            .noneMatch(earlierKeys::contains);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"reports/d03", "reports/d17"})
  void lookupKeepsTheDistributionForALaterAggregate(String name) {
    OptimizedPlan plan = planFile(SILTMARK, name);
    assertThat(findNodes(plan, Exchange.class))
        .anyMatch(exchange -> exchange.routing() instanceof Routing.Lookup)
        .allMatch(exchange -> getLargeRepartitionKeys(plan, exchange).isEmpty());
  }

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
  void joinThatNarrowsTheSortKeyComesFirst() {
    TestPlanner planner = SILTMARK.withRandomLayout().withSetting("disk_rate_factor", "100");
    assertThat(findFirstLookup(planner)).contains("lot_id");
    assertThat(findFirstLookup(planner.withSetting("disabled_optimizations", "top_thresholds")))
        .contains("basket_id");
  }

  @Test
  void sixtyThousandKeysAreBroadcastAsAFilterToManyWorkers() {
    TestPlanner planner = SILTMARK.withRandomLayout().withSetting("disk_rate_factor", "100");
    assertThat(Explain.toText(planner.planQuery(3), null))
        .filteredOn(line -> line.contains("Scan baskets"))
        .singleElement(STRING)
        .contains("filtered by")
        .doesNotContain("(range)");
  }

  @Test
  void colocatedFilterDoesNotHideAFanOut() {
    OptimizedPlan plan = planFile(SILTMARK, "reports/d24");
    assertThat(plan.prediction().rowCounts().values()).allMatch(rowCount -> rowCount < 310e6);
  }

  private static String findFirstLookup(TestPlanner planner) {
    return Explain.toText(planner.planQuery(11), null).stream()
        .filter(line -> line.contains("Remote lookup by"))
        .findFirst()
        .orElseThrow();
  }

  private static List<String> getLargeRepartitionKeys(OptimizedPlan plan, Exchange exchange) {
    return exchange.routing() instanceof Routing.Hash hash
            && requireNonNull(plan.prediction().rowCounts().get(exchange.id()))
                >= MIN_LARGE_ROW_COUNT
        ? hash.keys().stream().map(Column::name).toList()
        : List.of();
  }

  private static OptimizedPlan planFile(TestPlanner planner, String name) {
    return planner.plan(SyntheticCatalog.readFile(Path.of("../workload", name + ".sql")));
  }
}
