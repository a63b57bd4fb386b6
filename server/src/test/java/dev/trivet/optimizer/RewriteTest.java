package dev.trivet.optimizer;

import static dev.trivet.optimizer.TestPlanner.findNodes;
import static dev.trivet.optimizer.TestPlanner.findScan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.expression.ExpressionPrinter;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.Plans;
import org.junit.jupiter.api.Test;

class RewriteTest {
  private static final TestPlanner PLANNER = TestPlanner.SILTMARK;

  @Test
  void carriesComparisonsAcrossEqualities() {
    OptimizedPlan plan =
        PLANNER.plan(
            "SELECT count(*) FROM sales s JOIN baskets b USING (basket_id) WHERE b.basket_id < 100");
    assertThat(printFilter(plan, "sales")).isEqualTo("basket_id < 100");
  }

  @Test
  void keepsOuterJoinConditionOffThePreservedSide() {
    OptimizedPlan plan =
        PLANNER.plan(
            "SELECT count(*) FROM sales s LEFT JOIN returns r ON r.basket_id = s.basket_id AND s.basket_id < 100");
    assertThat(findScan(plan, "sales").filter()).isEqualTo(Constant.TRUE);
    assertThat(printFilter(plan, "returns")).isEqualTo("basket_id < 100");
  }

  @Test
  void turnsOuterJoinIntoInnerOnlyIfFilterRejectsNulls() {
    String join = "SELECT count(*) FROM sales s LEFT JOIN promotions p USING (promotion_id) WHERE ";
    assertThat(findNodes(PLANNER.plan(join + "p.discount_percent >= 0"), Join.class))
        .extracting(Join::type)
        .containsExactly(JoinType.INNER);
    assertThat(findNodes(PLANNER.plan(join + "coalesce(p.discount_percent, 0) = 0"), Join.class))
        .extracting(Join::type)
        .containsExactly(JoinType.LEFT);
  }

  @Test
  void turnsOuterJoinIntoInnerIfALaterInnerJoinRejectsNulls() {
    String query =
        "SELECT count(*) FROM sales s LEFT JOIN lots l USING (lot_id) %s JOIN suppliers USING (supplier_id)";
    assertThat(findNodes(PLANNER.plan(query.formatted("INNER")), Join.class))
        .extracting(Join::type)
        .containsOnly(JoinType.INNER);
    assertThat(findNodes(PLANNER.plan(query.formatted("LEFT")), Join.class))
        .extracting(Join::type)
        .doesNotContain(JoinType.INNER);
  }

  @Test
  void findsKeysAndFiltersInsideDisjunctions() {
    OptimizedPlan plan =
        PLANNER.plan(
            """
            SELECT count(*) FROM sales s, products p
            WHERE (s.product_id = p.product_id AND p.category_id = 1 AND s.quantity = 1)
               OR (s.product_id = p.product_id AND p.category_id = 2 AND s.quantity = 2)""");
    assertThat(findNodes(plan, Join.class).getFirst().keys()).hasSize(1);
    assertThat(printFilter(plan, "products")).isEqualTo("(category_id = 1) OR (category_id = 2)");
  }

  @Test
  void leavesVolatilePredicateAboveTheJoin() {
    OptimizedPlan plan =
        PLANNER.plan(
            "SELECT count(*) FROM sales JOIN stores USING (store_id) WHERE random() < 0.5");
    assertThat(findNodes(plan, Scan.class)).extracting(Scan::filter).containsOnly(Constant.TRUE);
    assertThat(findNodes(plan, Filter.class)).hasSize(1);
  }

  @Test
  void removesScanUnderFalseFilter() {
    assertThat(findNodes(PLANNER.plan("SELECT quantity FROM sales WHERE 1 = 2"), Scan.class))
        .isEmpty();
  }

  @Test
  void readsOnlyTheColumnsThatTheResultNeeds() {
    Scan scan =
        findScan(
            PLANNER.plan("SELECT quantity FROM (SELECT * FROM sales) s WHERE store_id = 3"),
            "sales");
    assertThat(scan.columns())
        .extracting(column -> column.column().name())
        .containsExactlyInAnyOrder("quantity", "store_id");
    assertThat(scan.outputs()).extracting(Column::name).containsExactly("quantity");
  }

  @Test
  void groupsInsteadOfDistinctCalls() {
    OptimizedPlan plan =
        PLANNER.plan(
            "SELECT store_id, count(DISTINCT product_id), count(DISTINCT lot_id), sum(quantity) FROM sales GROUP BY 1");
    assertThat(findNodes(plan, Aggregate.class))
        .flatExtracting(Aggregate::calls)
        .isNotEmpty()
        .noneMatch(AggregateCall::distinct);
    assertThat(findNodes(plan, Expand.class).getFirst().projections()).hasSize(2);
  }

  @Test
  void aggregatesBeforeRepeatingRowsForGroupingSets() {
    OptimizedPlan plan =
        PLANNER.plan(
            "SELECT store_id, product_id, avg(quantity) FROM sales GROUP BY ROLLUP (1, 2)");
    assertThat(Plans.findNodes(findNodes(plan, Expand.class).getFirst(), Aggregate.class))
        .isNotEmpty();
  }

  @Test
  void computesMixedScalesInLongs() {
    OptimizedPlan plan =
        PLANNER.plan(
            """
            SELECT coalesce(refund_amount, 0), sum(CASE WHEN quantity > 1 THEN unit_price ELSE 0 END),
              sum(unit_price - coalesce(tax_amount, 0)), max(greatest(unit_price, 0))
            FROM sales LEFT JOIN returns USING (basket_id, line_number)
            WHERE coalesce(tax_amount, 0) > 1 GROUP BY 1""");
    assertThat(printFilter(plan, "sales"))
        .isEqualToIgnoringCase("coalesce(tax_amount, 0.00) > 1.00");
    Aggregate first = findNodes(plan, Aggregate.class).getLast();
    assertThat(first.input().outputs()).isNotEmpty().allMatch(column -> column.type().isLong());
  }

  @Test
  void omitsDisplayScaleThatNoResultShows() {
    OptimizedPlan plan =
        PLANNER.plan(
            "SELECT store_id FROM sales GROUP BY 1 HAVING sum(coalesce(unit_price, 0)) > 5");
    assertThat(findNodes(plan, Aggregate.class))
        .flatExtracting(Aggregate::calls)
        .extracting(AggregateCall::function)
        .containsOnly("sum");
  }

  @Test
  void computesInLongsOnlyWhereDomainsProveTheFit() {
    assertThat(
            findNodes(
                PLANNER.plan("SELECT sum(quantity * unit_price * quantity) FROM sales"),
                Aggregate.class))
        .flatExtracting(Aggregate::outputs)
        .allMatch(column -> column.type().isLong());
    assertThat(
            findNodes(
                PLANNER.plan("SELECT sum(basket_id * unit_price * basket_id) FROM sales"),
                Aggregate.class))
        .flatExtracting(Aggregate::outputs)
        .noneMatch(column -> column.type().isLong());
  }

  @Test
  void computesAnAggregatedCommonTableOnceAndInlinesAPlainOne() {
    String uses = " SELECT count(*) FROM t a, t b WHERE a.store_id = b.store_id + 1";
    OptimizedPlan shared =
        PLANNER.plan("WITH t AS (SELECT store_id, count(*) FROM sales GROUP BY 1)" + uses);
    assertThat(findNodes(shared, Scan.class)).hasSize(1);
    assertThat(findNodes(shared, ReadOutput.class)).hasSize(2);
    assertThat(PLANNER.plan("WITH t AS (SELECT store_id FROM stores)" + uses).plan().fragments())
        .hasSize(1);
  }

  @Test
  void computesOnlyTheRowsOfACommonTableThatSomeUseReads() {
    OptimizedPlan plan =
        PLANNER.plan(
            """
            WITH t AS (SELECT store_id, product_id, count(*) FROM sales GROUP BY 1, 2)
            SELECT count(*) FROM t a JOIN t b USING (product_id) WHERE a.store_id = 1 AND b.store_id = 2""");
    assertThat(printFilter(plan, "sales")).contains("store_id = 1", " OR ", "store_id = 2");
  }

  @Test
  void limitsEachTaskBeforeTheResultMerge() {
    OptimizedPlan plan =
        PLANNER.plan("SELECT quantity FROM sales ORDER BY net_amount LIMIT 10 OFFSET 5");
    assertThat(findNodes(plan, Sort.class))
        .singleElement()
        .matches(sort -> sort.offset() == 0 && sort.limit() == 15);
    assertThat(plan.plan())
        .matches(
            result ->
                result.offset() == 5 && result.limit() == 10 && result.resultOrder().size() == 1);
  }

  private static String printFilter(OptimizedPlan plan, String tableName) {
    return ExpressionPrinter.print(findScan(plan, tableName).filter());
  }
}
