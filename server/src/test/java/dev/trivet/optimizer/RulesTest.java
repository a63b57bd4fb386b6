package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.explain.Explain;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.Plans;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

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
