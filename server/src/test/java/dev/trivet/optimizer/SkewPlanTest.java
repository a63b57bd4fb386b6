package dev.trivet.optimizer;

import static dev.trivet.optimizer.TestPlanner.findNodes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.optimizer.ClusterResources.Worker;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.RankFilter;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.Plans;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows of a hot key are combined or dropped before they can pile up on one lane. */
class SkewPlanTest {
  private static final TestPlanner KEYED = TestPlanner.SILTMARK;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT lot_id, sum(quantity) FROM sales GROUP BY 1",
        "SELECT store_id, count(DISTINCT basket_id), count(DISTINCT CASE WHEN quantity > 5 THEN lot_id END) FROM sales GROUP BY 1",
        "SELECT CASE WHEN quantity > 5 THEN scan_time END, count(*) FROM sales GROUP BY 1",
        "SELECT store_id, percentile_cont(0.5) WITHIN GROUP (ORDER BY net_amount * lot_id) FROM sales GROUP BY 1"
      })
  void exchangesNoUngroupedRows(String sql) {
    assertThat(
            Plans.findNodes(KEYED.plan(sql).plan().fragments().getFirst().root(), Exchange.class)
                .getLast()
                .input())
        .isInstanceOf(Aggregate.class);
  }

  @Test
  void movesOnlyTheTotalsOfLongPartitions() {
    OptimizedPlan plan =
        KEYED.plan(
            "SELECT count(*) FROM (SELECT unit_price, max(unit_price) OVER (PARTITION BY product_id) AS peak FROM sales) s WHERE unit_price = peak");
    assertThat(plan.plan().fragments()).hasSize(1);
    assertThat(findNodes(plan, Exchange.class))
        .noneMatch(exchange -> Plans.findNodes(exchange, Aggregate.class).isEmpty());
  }

  @Test
  void attributesOfAFrequentlyReferencedRowAreHot() {
    OptimizedPlan plan =
        KEYED.plan(
            """
            SELECT max(total - basket_id) FROM (
              SELECT basket_id, count(*) OVER (PARTITION BY postcode, home_store_id) AS total
              FROM baskets JOIN customers USING (customer_id)) t
            """);
    assertThat(findNodes(plan, Window.class)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"baskets, 2", "baskets JOIN stores USING (store_id), 3"})
  void estimatesHotPartitionsAndStoresNoPlainScan(String input, int expectedFragmentCount) {
    OptimizedPlan plan =
        KEYED.plan(
            """
            SELECT max(previous) FROM (
              SELECT lag(basket_date) OVER (PARTITION BY customer_id ORDER BY basket_date) AS previous
              FROM %s) t
            """
                .formatted(input));
    assertThat(plan.plan().fragments()).hasSize(expectedFragmentCount);
    // customer_id is NULL in a quarter of 32M rows.
    assertThat(findNodes(plan, Exchange.class))
        .filteredOn(exchange -> exchange.routing().toString().contains("sort_range"))
        .singleElement()
        .satisfies(
            exchange ->
                assertThat(plan.prediction().rowCounts().get(exchange.id())).isBetween(7e6, 10e6));
  }

  @Test
  void filtersRanksBeforeTheExchange() {
    OptimizedPlan plan =
        KEYED.plan(
            "SELECT DISTINCT ON (customer_id) basket_id FROM baskets ORDER BY customer_id, checkout_time");
    assertThat(findNodes(plan, Exchange.class).getLast().input()).isInstanceOf(RankFilter.class);
  }

  @Test
  void aggregatesOnEachLaneWhereNoWorkerExchangesRows() {
    String sql = "SELECT basket_id, sum(quantity) FROM sales GROUP BY 1";
    List<Worker> workers =
        KEYED.resources().workers().stream()
            .map(
                worker ->
                    new Worker(
                        worker.nodeId(),
                        4,
                        worker.diskBytesPerSecond(),
                        worker.linkBytesPerSecond(),
                        4,
                        worker.memoryBytes()))
            .toList();
    OptimizedPlan plan =
        new TestPlanner(
                KEYED.tables(),
                KEYED.placement(),
                KEYED.resources().withWorkers(workers),
                KEYED.settings())
            .plan(sql);
    assertThat(findNodes(plan, Exchange.class)).isEmpty();
    assertThat(findNodes(plan, Aggregate.class))
        .extracting(Aggregate::partial)
        .containsExactly(false, true);
    assertThat(findNodes(KEYED.plan(sql), Aggregate.class))
        .extracting(Aggregate::partial)
        .containsExactly(false);
  }
}
