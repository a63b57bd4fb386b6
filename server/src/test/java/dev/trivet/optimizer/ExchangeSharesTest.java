package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.exchange.ExchangeSpec;
import dev.trivet.execution.pipeline.FragmentAnalysis;
import dev.trivet.plan.Routing;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bug 1420: the repartitions of one pipeline divide the exchange budget from their start. */
class ExchangeSharesTest {
  private static final TestPlanner PLANNER =
      TestPlanner.SILTMARK
          .withRandomLayout()
          .withSetting("strategy", "right_deep")
          .withSetting("disabled_optimizations", "remote_lookups,replication,bushy_joins");

  @Test
  void consecutiveRepartitionsShareTheBudgetAndBuildSidesDoNot() {
    assertThat(
            listSharerCounts(
                """
                SELECT max(quantity * unit_cost + customer_id)
                FROM sales JOIN lots USING (lot_id) JOIN baskets USING (basket_id)
                """))
        .containsExactlyInAnyOrder(2, 2, 1, 1);
  }

  @Test
  void anAggregateEndsThePipeline() {
    assertThat(
            listSharerCounts(
                """
                SELECT amount, count(*)
                FROM (SELECT sum(net_amount) AS amount FROM sales GROUP BY basket_id) amounts
                GROUP BY amount
                """))
        .containsExactly(1, 1);
  }

  private static List<Integer> listSharerCounts(String sql) {
    return PLANNER.plan(sql).plan().fragments().stream()
        .flatMap(fragment -> new FragmentAnalysis(fragment, null).getExchanges().stream())
        .filter(exchange -> exchange.routing() instanceof Routing.Hash)
        .map(ExchangeSpec::sharerCount)
        .toList();
  }
}
