package dev.trivet.optimizer;

import static dev.trivet.optimizer.TestPlanner.SILTMARK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode.Join;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Compares estimates with the row counts that follow from {@link SyntheticCatalog}'s statistics.
 */
class EstimateTest {
  @Test
  void keepsOneRowOfEachPartitionForTheFirstRowNumber() {
    assertThat(
            estimateRows(
                "SELECT lot_id FROM (SELECT lot_id, row_number() OVER (PARTITION BY lot_id) AS n FROM sales) t WHERE n = 1"))
        .isBetween(15e6, 17e6);
  }

  @Test
  void doesNotTakeAnAggregateResultToBeUnique() {
    assertThat(estimateRows("SELECT basket_id FROM sales GROUP BY 1 HAVING sum(quantity) = 5"))
        .isGreaterThan(1e6);
  }

  @Test
  void treatsNullSafeKeysAsOneCompositeKey() {
    assertThat(
            estimateRows(
                "SELECT 1 FROM baskets a JOIN baskets b ON a.basket_id IS NOT DISTINCT FROM b.basket_id AND a.receipt_code IS NOT DISTINCT FROM b.receipt_code"))
        .isBetween(30e6, 35e6);
  }

  @Test
  void countsADateRangeOnBothSidesOfAJoinOnce() {
    assertThat(
            estimateRows(
                "SELECT 1 FROM sales JOIN baskets USING (basket_id) WHERE sale_date < DATE '2024-04-19' AND basket_date < DATE '2024-04-19'"))
        .isBetween(25e6, 35e6);
  }

  @Test
  void joinsOnTheMergedKeyOfAFullJoinAsOnEitherKey() {
    assertThat(
            estimateRows(
                "SELECT 1 FROM baskets FULL JOIN returns USING (basket_id) JOIN sales USING (basket_id)"))
        .isBetween(200e6, 500e6);
  }

  @Test
  void seesInTheSampleThatOneGroupingColumnDeterminesAnother() {
    assertThat(estimateRows("SELECT DISTINCT week_id, fiscal_year FROM calendar"))
        .isBetween(150.0, 170.0);
  }

  @Test
  void countsTheGroupsOfEachGroupingSet() {
    assertThat(
            estimateRows(
                "SELECT count(*) FROM sales GROUP BY GROUPING SETS (store_id, product_id, sale_date)"))
        .isBetween(3500.0, 4000.0);
  }

  @Test
  void boundsAJoinByAUniqueKey() {
    OptimizedPlan plan =
        SILTMARK
            .withSetting("row_count_factors", "sales products = 100")
            .plan(
                "SELECT 1 FROM sales JOIN products USING (product_id) LEFT JOIN categories USING (category_id)");
    assertThat(plan.prediction().rowCounts().values()).allMatch(rowCount -> rowCount <= 305e6);
  }

  @Test
  void predictsThatAFewClusteredKeysSkipMostPages() {
    String sql = "SELECT sum(net_amount) FROM sales";
    assertThat(
            SILTMARK
                .plan(sql + " WHERE basket_id IN (SELECT 300000 * store_id::bigint FROM stores)")
                .prediction()
                .getTotalWork()
                .diskSeconds())
        .isLessThan(0.2 * SILTMARK.plan(sql).prediction().getTotalWork().diskSeconds());
  }

  @Test
  void pricesAResidualByThePairsThatTheKeysLeave() {
    String rows =
        "(SELECT basket_id * 4 + k AS b, line_number FROM sales, (VALUES (0), (1), (2)) v(k))";
    for (TestPlanner planner :
        List.of(SILTMARK, TestPlanner.create(2, 0, 1e9, 1e7, 6_000_000_000L))) {
      OptimizedPlan plan =
          planner
              .withRandomLayout()
              .plan(
                  "SELECT count(*) FROM " + rows + " x JOIN " + rows + " y USING (b, line_number)");
      assertThat(TestPlanner.findNodes(plan, Join.class))
          .allMatch(join -> join.residual().equals(Constant.TRUE));
    }
  }

  @Test
  void treatsAnEqualityBetweenTwoLookupsAsAFilter() {
    assertThat(
            estimateRows(
                "SELECT 1 FROM sales JOIN products p USING (product_id) JOIN lots l USING (lot_id) WHERE p.supplier_id = l.supplier_id"))
        .isGreaterThan(20e6);
  }

  @Test
  void addsNoGroupsForColumnsThatAUniqueKeyDetermines() {
    assertThat(
            estimateRows(
                "SELECT DISTINCT s.basket_id, channel, region FROM sales s JOIN baskets b USING (basket_id) JOIN stores ON stores.store_id = b.store_id"))
        .isBetween(30e6, 35e6);
  }

  private static double estimateRows(String sql) {
    return SILTMARK.plan(sql).prediction().segments().getLast().rowCount();
  }
}
