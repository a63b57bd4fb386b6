package dev.trivet.optimizer;

import static dev.trivet.optimizer.TestPlanner.SILTMARK;
import static dev.trivet.optimizer.TestPlanner.findNodes;
import static dev.trivet.optimizer.TestPlanner.findScan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.Plans;
import dev.trivet.plan.Routing;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitioning and filters across unions, windows and aggregates. */
class SubqueryPlanTest {
  @Test
  void joinsAUnionOfColocatedTablesPerBucket() {
    OptimizedPlan plan =
        SILTMARK.plan(
            "SELECT channel FROM (SELECT basket_id FROM sales UNION ALL SELECT basket_id FROM returns) t JOIN baskets USING (basket_id)");
    assertThat(findNodes(plan, Exchange.class)).isEmpty();
    assertThat(findNodes(plan, PerBucket.class)).hasSize(1);
  }

  @Test
  void runsAWindowOnTheDistributionKeyPerBucket() {
    OptimizedPlan plan =
        SILTMARK.plan("SELECT sum(net_amount) OVER (PARTITION BY basket_id) FROM sales");
    assertThat(findNodes(plan, PerBucket.class))
        .singleElement()
        .matches(node -> node.input() instanceof Window);
  }

  @Test
  void repartitionsOnceForAnAggregateAndItsWindows() {
    OptimizedPlan plan =
        SILTMARK.plan(
            "SELECT sum(count(*)) OVER (PARTITION BY lot_id, store_id), max(count(*)) OVER (PARTITION BY lot_id) FROM sales WHERE lot_id > 0 GROUP BY lot_id, store_id, quantity");
    assertThat(findNodes(plan, Exchange.class)).hasSize(1);
  }

  @Test
  void dropsNullJoinKeysBelowAWindow() {
    OptimizedPlan plan =
        SILTMARK.plan(
            "SELECT previous FROM (SELECT customer_id, lag(basket_date) OVER (PARTITION BY customer_id) AS previous FROM baskets) t JOIN customers USING (customer_id)");
    assertThat(findScan(plan, "baskets").filter()).isNotEqualTo(Constant.TRUE);
  }

  @Test
  void restrictsALateralSubqueryToTheFilteredOuterRows() {
    OptimizedPlan plan =
        SILTMARK.plan(
            """
        SELECT earlier.lot_id FROM lots l LEFT JOIN LATERAL (
          SELECT lot_id FROM lots e WHERE e.product_id = l.product_id AND e.lot_id < l.lot_id ORDER BY 1 DESC LIMIT 1) earlier ON true
        WHERE l.batch_code = 'value 7'""");
    assertThat(plan.prediction().rowCounts().values()).allMatch(rowCount -> rowCount < 1e6);
  }

  @Test
  void aggregatesOnlyTheGroupsThatAScalarSubqueryIsAskedFor() {
    OptimizedPlan plan =
        SILTMARK.plan(
            "SELECT (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY scan_time) FROM sales s WHERE s.lot_id = l.lot_id) FROM lots l WHERE is_recalled");
    assertThat(plan.prediction().rowCounts().values()).allMatch(rowCount -> rowCount < 1e6);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT product_name, count(*), sum(net_amount) FROM products LEFT JOIN sales USING (product_id) GROUP BY 1",
        "SELECT region, sum(quantity * line_number) FROM stores LEFT JOIN baskets USING (store_id) LEFT JOIN sales USING (basket_id) GROUP BY 1",
        "SELECT sum(quantity * supplier_id) FROM products LEFT JOIN sales USING (product_id)",
        "SELECT brand FROM products LEFT JOIN sales s USING (product_id) WHERE s.basket_id IS NULL",
        "SELECT brand FROM products WHERE is_private_label OR product_id IN (SELECT product_id FROM sales)",
        "SELECT brand FROM products p WHERE EXISTS (SELECT 1 FROM sales s WHERE s.product_id = p.product_id AND s.lot_id < p.supplier_id)"
      })
  void doesNotRepartitionAFactTableForASmallPreservedSide(String sql) {
    OptimizedPlan plan = SILTMARK.plan(sql);
    assertThat(findNodes(plan, Exchange.class))
        .isNotEmpty()
        .allMatch(exchange -> plan.prediction().rowCounts().get(exchange.id()) < 1e6);
  }

  @Test
  void computesALargeCteForEachUseAndASmallOneOnce() {
    String sql =
        "WITH e AS (SELECT channel, sale_date, %s FROM sales JOIN baskets USING (basket_id) %s) SELECT (SELECT max(t) FROM e WHERE sale_date < DATE '2024-02-01'), (SELECT count(*) FROM e WHERE channel = 'Pickup')";
    assertThat(SILTMARK.plan(sql.formatted("scan_time AS t", "")).plan().fragments()).hasSize(1);
    assertThat(
            SILTMARK.plan(sql.formatted("min(scan_time) AS t", "GROUP BY 1, 2")).plan().fragments())
        .hasSize(2);
  }

  @Test
  void filtersBothSidesOfAFullJoinByItsMergedKey() {
    OptimizedPlan plan =
        SILTMARK.plan(
            "SELECT count(*) FROM inventory FULL JOIN store_prices USING (store_id, product_id, week_id) WHERE week_id > 140");
    assertThat(findNodes(plan, Scan.class))
        .hasSize(2)
        .noneMatch(scan -> scan.filter().equals(Constant.TRUE));
  }

  @Test
  void scansOnceForNotInIfTheSubqueryExcludesNulls() {
    assertThat(
            findNodes(
                SILTMARK.plan(
                    "SELECT 1 FROM lots WHERE lot_id NOT IN (SELECT lot_id FROM sales WHERE lot_id IS NOT NULL)"),
                Scan.class))
        .hasSize(2);
  }

  @Test
  void joinsTheTotalsOfFewPartitionsInsteadOfSorting() {
    assertThat(
            findNodes(
                SILTMARK.plan(
                    "SELECT quantity - max(quantity) OVER (PARTITION BY sale_date) FROM sales"),
                Window.class))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"LEFT", "FULL"})
  void keepsNullExtendedKeysLocalEvenIfEveryRowIsExpectedToMatch(String type) {
    String key = type.equals("LEFT") ? "b.basket_id" : "s.basket_id";
    OptimizedPlan plan =
        SILTMARK
            .withSetting("join_distribution", "repartition")
            .withSetting("disabled_optimizations", "eager_aggregation")
            .plan(
                "SELECT reason FROM sales s "
                    + type
                    + " JOIN baskets b USING (basket_id) LEFT JOIN returns r ON r.basket_id = "
                    + key);
    assertThat(findNodes(plan, Exchange.class))
        .anyMatch(
            exchange -> exchange.routing() instanceof Routing.Hash hash && hash.nullKeysLocal());
  }

  @Test
  void findsTheHotKeysOfAWindowsOutput() {
    OptimizedPlan plan =
        SILTMARK
            .withSetting("disabled_optimizations", "remote_lookups")
            .plan(
                "SELECT n FROM (SELECT coalesce(lot_id, 0) AS lot_id, count(*) OVER (PARTITION BY basket_id) AS n FROM sales) t LEFT JOIN lots USING (lot_id)");
    assertThat(findNodes(plan, Exchange.class))
        .anyMatch(
            exchange ->
                exchange.routing() instanceof Routing.Hash hash && !hash.hotKeyHashes().isEmpty());
  }

  @Test
  void storesADoubtfulBuildSideAndKeepsItAfterABroadcastLimit() {
    OptimizedPlan plan =
        SILTMARK.plan(
            "SELECT quantity FROM sales WHERE product_id IN (SELECT product_id FROM sales GROUP BY 1 HAVING sum(net_amount) = 5 AND max(scan_time) = min(scan_time))");
    assertThat(plan.plan().fragments()).hasSize(2);
    OptimizedPlan revised =
        plan.replanner()
            .replanLargeBroadcast(findNodes(plan, Join.class).getFirst().id(), Set.of(0));
    PlanNode remainder = revised.plan().fragments().getLast().root();
    assertThat(revised.plan().fragments()).hasSize(2);
    assertThat(Plans.findNodes(remainder, Aggregate.class)).isEmpty();
  }

  @Test
  void findsTheFirstRowsByAStringKeyWithoutTheWideColumns() {
    OptimizedPlan plan =
        TestPlanner.create(40, 0, 1e8, 1e7, 64_000_000)
            .plan(
                "SELECT receipt_code, batch_code FROM sales JOIN baskets USING (basket_id) JOIN lots USING (lot_id) ORDER BY warehouse_code, net_amount LIMIT 10");
    assertThat(Plans.findNodes(plan.plan().fragments().getFirst().root(), Scan.class))
        .flatExtracting(Scan::outputs)
        .extracting(Column::name)
        .doesNotContain("receipt_code", "batch_code");
  }
}
