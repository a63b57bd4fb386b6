package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Scan;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A scan may ignore its filter, so a filter of an outer join's nullable side can unmatch rows. */
class RuntimeFilterPlanTest {
  @Test
  void filtersBothSidesOfAnOuterJoinIfNoUnmatchedRowCanFail() {
    assertThat(findFilteredTables("greatest(quantity, q.category_id)"))
        .containsExactlyInAnyOrder("sales", "products");
  }

  @Test
  void filtersOnlyThePreservedSideIfAnUnmatchedRowCanFail() {
    assertThat(findFilteredTables("quantity / coalesce(q.category_id, 0)"))
        .containsExactly("sales");
  }

  private static List<String> findFilteredTables(String argument) {
    OptimizedPlan plan =
        TestPlanner.SILTMARK
            .withSetting("disabled_optimizations", "semi_join_reduction")
            .plan(
                """
                SELECT sum(total) FROM products p JOIN (
                  SELECT product_id, sum(%s) AS total
                  FROM sales LEFT JOIN products q USING (product_id) GROUP BY 1) g USING (product_id)
                WHERE p.category_id = 7
                """
                    .formatted(argument));
    return TestPlanner.findNodes(plan, Scan.class).stream()
        .filter(scan -> !scan.runtimeFilters().isEmpty())
        .map(Scan::tableName)
        .toList();
  }

  @Test
  void doesNotRepartitionForTheRangeFilterOfASmallTable() {
    OptimizedPlan plan = TestPlanner.create(0, 8, 2e9, 2e9, 6_000_000_000L).planQuery(6);

    assertThat(TestPlanner.findNodes(plan, Join.class))
        .filteredOn(join -> join.keys().getFirst().left().name().equals("sale_date"))
        .singleElement()
        .matches(Join::isReplicated);
  }
}
