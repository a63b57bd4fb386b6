package dev.trivet.optimizer;

import static dev.trivet.optimizer.TestPlanner.findNodes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Series;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The results of these plans are checked in {@code derived_join_keys.sql}. */
class DerivedKeysTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN lots l ON l.lot_id = b.basket_id OR l.batch_code = b.receipt_code",
        "LEFT JOIN lots l ON l.lot_id = b.basket_id OR l.batch_code = b.receipt_code",
        "WHERE NOT EXISTS (SELECT FROM lots l WHERE l.lot_id = b.basket_id OR l.lot_id = b.customer_id)",
        "RIGHT JOIN stores s ON b.checkout_time BETWEEN s.opened_date AND s.opened_date + INTERVAL '1 month'",
        "JOIN lots l ON b.basket_id BETWEEN l.lot_id AND l.lot_id + l.supplier_id",
        "LEFT JOIN sales s ON s.scan_time BETWEEN b.checkout_time - INTERVAL '1 second' AND b.checkout_time"
      })
  void givesEveryJoinAKey(String join) {
    assertThat(
            findNodes(
                TestPlanner.SILTMARK.plan("SELECT count(*) FROM baskets b " + join), Join.class))
        .isNotEmpty()
        .noneMatch(node -> node.keys().isEmpty());
  }

  @Test
  void widensTheBinsForWideBands() {
    OptimizedPlan plan =
        TestPlanner.SILTMARK.plan(
            """
            SELECT count(*) FROM lots a
            WHERE EXISTS (SELECT FROM lots b WHERE a.lot_id BETWEEN b.supplier_id AND b.lot_id)
            """);
    Call firstBin = (Call) findNodes(plan, Series.class).getFirst().arguments().getFirst();
    Constant binWidth = (Constant) firstBin.arguments().getLast();
    // The mean band covers half of the 16 million lot identifiers.
    assertThat(binWidth.longValue()).isBetween(500_000L, 8_000_000L);
  }
}
