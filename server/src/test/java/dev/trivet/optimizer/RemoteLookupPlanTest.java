package dev.trivet.optimizer;

import static dev.trivet.optimizer.TestPlanner.SILTMARK;
import static dev.trivet.optimizer.TestPlanner.findNodes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.Routing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RemoteLookupPlanTest {
  private static final String BASKET_MARGINS =
      """
      SELECT max(margin) FROM (SELECT sum(net_amount - quantity * unit_cost) AS margin
      FROM sales JOIN lots USING (lot_id) GROUP BY basket_id) margins
      """;

  @Test
  void groupsByTheProbesDistributionKeyWithoutARepartition() {
    OptimizedPlan plan = SILTMARK.plan(BASKET_MARGINS);
    assertThat(findNodes(plan, Join.class)).singleElement().matches(Join::isRemote);
    assertThat(findNodes(plan, Exchange.class))
        .noneMatch(exchange -> exchange.routing() instanceof Routing.Hash);
  }

  @Test
  void settingDisablesRemoteLookups() {
    TestPlanner planner = SILTMARK.withSetting("disabled_optimizations", "remote_lookups");
    assertThat(findNodes(planner.plan(BASKET_MARGINS), Join.class)).noneMatch(Join::isRemote);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // The build side is small.
        "SELECT max(net_amount - list_price) FROM sales JOIN products USING (product_id)",
        // The payload is wider than the probe row.
        "SELECT max(quantity * unit_cost + supplier_id + (expiry_date - received_date)) FROM sales JOIN lots USING (lot_id)",
        // The payload is a string.
        "SELECT max(batch_code || scan_time || net_amount) FROM sales JOIN lots USING (lot_id)",
        // The build keys have duplicates.
        "SELECT max(a.scan_time - b.scan_time) FROM sales a JOIN sales b ON a.lot_id = b.basket_id"
      })
  void choosesAnotherDistributionWhereALookupLoses(String sql) {
    assertThat(findNodes(SILTMARK.plan(sql), Join.class)).isNotEmpty().noneMatch(Join::isRemote);
  }

  /** A filter leaves fewer rows than the key has values, but some of them still share a value. */
  @ParameterizedTest
  @CsvSource({
    "s.line_number > 1 AND category_id < 9, false",
    "s.line_number = 1 AND category_id < 40, true"
  })
  void looksUpAFilteredTableOnlyIfItsKeyStaysUnique(String filter, boolean isRemote) {
    String sql =
        """
        SELECT max(t.net_amount * t.unit_price + t.lot_id + t.product_id + s.quantity)
        FROM sales t JOIN sales s USING (basket_id) JOIN products p ON p.product_id = s.product_id
        WHERE %s
        """
            .formatted(filter);
    OptimizedPlan plan = SILTMARK.withRandomLayout().plan(sql);
    assertThat(findNodes(plan, Join.class).stream().anyMatch(Join::isRemote)).isEqualTo(isRemote);
  }

  @Test
  void repliesWithAPredicatesResultInPlaceOfItsString() {
    OptimizedPlan plan =
        SILTMARK.plan(
            "SELECT sum(CASE WHEN batch_code >= 'A' THEN net_amount END) FROM sales JOIN lots USING (lot_id)");

    Join join = findNodes(plan, Join.class).getFirst();
    assertThat(join.isRemote()).isTrue();
    assertThat(Column.getTypes(join.right().outputs()))
        .containsExactlyInAnyOrder(DataType.BIGINT, DataType.BOOLEAN);
  }
}
