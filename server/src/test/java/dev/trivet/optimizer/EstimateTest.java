package dev.trivet.optimizer;

import static dev.trivet.optimizer.TestPlanner.SILTMARK;
import static org.assertj.core.api.Assertions.assertThat;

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

  private static double estimateRows(String sql) {
    return SILTMARK.plan(sql).prediction().segments().getLast().rowCount();
  }
}
