package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.expression.ExpressionPrinter;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.explain.Explain;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.Plans;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RulesTest {
  private static final TestPlanner PLANNER = TestPlanner.SILTMARK;
  private static final String TOTALS =
      "WITH totals AS (SELECT store_id, product_id, count(*) AS n FROM sales GROUP BY 1, 2)";

  @Test
  void explainListsTheRulesThatChangedThePlan() {
    OptimizedPlan plan =
        PLANNER.plan("SELECT 1 FROM sales JOIN stores USING (store_id) WHERE stores.store_id < 5");

    assertThat(Explain.toText(plan, null))
        .contains("Rules: predicate_pushdown, predicate_inference");
    assertThat(Explain.toJson(plan, null))
        .containsIgnoringWhitespaces(
            "\"rules\": [\"predicate_pushdown\", \"predicate_inference\"]");
    assertThat(PLANNER.plan("SELECT store_id FROM stores").firedRules()).isEmpty();
  }

  @Test
  void disabledRuleLeavesThePlanToTheOthers() {
    OptimizedPlan plan =
        PLANNER
            .withSetting("disabled_optimizations", "predicate_inference")
            .plan("SELECT 1 FROM sales JOIN stores USING (store_id) WHERE stores.store_id < 5");

    assertThat(plan.firedRules()).containsExactly(Optimization.PREDICATE_PUSHDOWN);
    assertThat(TestPlanner.findScan(plan, "sales").filter()).isEqualTo(Constant.TRUE);
    assertThat(TestPlanner.findScan(plan, "stores").filter()).isNotEqualTo(Constant.TRUE);
  }

  @Test
  void alternativeIsListedOnlyIfItsFormIsChosen() {
    String sql =
        TOTALS + "SELECT count(*) FROM totals a JOIN totals b USING (store_id, product_id)";

    assertThat(PLANNER.plan(sql).firedRules()).doesNotContain(Optimization.CTE_INLINING);
    assertThat(PLANNER.withSetting("forced_optimizations", "cte_inlining").plan(sql).firedRules())
        .contains(Optimization.CTE_INLINING);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "date_trunc('month', sale_date) = DATE '2025-03-01'",
        "extract(year FROM sale_date) = 2025 AND extract(month FROM sale_date) = 3",
        "to_char(sale_date, 'YYYY-MM') = '2025-03'",
        "sale_date >= (SELECT first_day FROM parameters) AND sale_date < (SELECT first_day + 31 FROM parameters)"
      })
  void filterOnAMonthBecomesARangeOfTheScan(String condition) {
    String sql =
        "WITH parameters AS (SELECT DATE '2025-03-01' AS first_day) SELECT count(*) FROM sales WHERE ";
    OptimizedPlan plan = PLANNER.plan(sql + condition);

    assertThat(Expressions.splitConjuncts(TestPlanner.findScan(plan, "sales").filter()))
        .map(ExpressionPrinter::print)
        .containsExactlyInAnyOrder("sale_date >= '2025-03-01'", "sale_date < '2025-04-01'");
  }

  @Test
  void removalOfOneJoinEnablesThatOfAnother() {
    OptimizedPlan plan =
        PLANNER.plan(
            """
            SELECT count(*) FROM stores
            LEFT JOIN (SELECT store_id, max(product_id) AS product_id FROM sales GROUP BY 1) a USING (store_id)
            LEFT JOIN (SELECT DISTINCT product_id FROM sales) b USING (product_id)
            """);

    assertThat(TestPlanner.findNodes(plan, PlanNode.Scan.class))
        .map(PlanNode.Scan::tableName)
        .containsExactly("stores");
  }

  @Test
  void referencesHaveOneInputAndTheirOwnColumns() {
    PlanNode plan =
        PLANNER.rewritePlan(
            TOTALS
                + """
                , pairs AS (SELECT a.store_id, a.n + b.n AS n FROM totals a JOIN totals b USING (product_id))
                SELECT a.n, b.n FROM pairs a JOIN pairs b USING (store_id) WHERE a.store_id < 5
                """);

    assertThat(
            Plans.findNodes(plan, Shared.class).stream()
                .collect(Collectors.groupingBy(Shared::id))
                .values())
        .hasSize(2)
        .allSatisfy(
            references -> {
              assertThat(references)
                  .allSatisfy(
                      shared -> assertThat(shared.input()).isSameAs(references.getFirst().input()));
              assertThat(references.getFirst().outputs())
                  .doesNotContainAnyElementsOf(references.getLast().outputs());
            });
  }

  @Test
  void columnsOfTwoReferencesAreEstimatedAsIndependent() {
    String sql =
        TOTALS + "SELECT DISTINCT a.store_id%s FROM totals a JOIN totals b USING (product_id)";
    List<Double> rowCounts =
        List.of(
            PLANNER.estimateRowCount(sql.formatted("")),
            PLANNER.estimateRowCount(sql.formatted(", b.store_id")));

    assertThat(rowCounts.getLast())
        .isGreaterThan(0.5 * rowCounts.getFirst() * rowCounts.getFirst());
  }
}
