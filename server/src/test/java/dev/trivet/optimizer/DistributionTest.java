package dev.trivet.optimizer;

import static dev.trivet.optimizer.TestPlanner.findNodes;
import static dev.trivet.optimizer.TestPlanner.findScan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.plan.Column;
import dev.trivet.plan.Domains;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.Plans;
import dev.trivet.plan.Routing;
import dev.trivet.plan.Routing.Owners;
import dev.trivet.plan.RuntimeFilter;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DistributionTest {
  private static final TestPlanner KEYED = TestPlanner.SILTMARK;
  private static final TestPlanner RANDOM = KEYED.withRandomLayout();
  private static final TestPlanner REPARTITIONING =
      RANDOM.withSetting("disabled_optimizations", "remote_lookups");
  private static final String BASKET_JOIN =
      "SELECT sum(quantity * line_count) FROM sales JOIN baskets USING (basket_id)";

  @Test
  void joinsColocatedTablesPerBucketAndRepartitionsRandomOnes() {
    OptimizedPlan keyed = KEYED.plan(BASKET_JOIN);
    assertThat(findNodes(keyed, PerBucket.class)).hasSize(1);
    assertThat(findHashRoutings(keyed)).isEmpty();
    assertThat(findHashRoutings(REPARTITIONING.plan(BASKET_JOIN)))
        .extracting(Routing.Hash::owners)
        .containsExactly(Owners.HASH_TASKS, Owners.HASH_TASKS);
  }

  @Test
  void groupsBucketsWhileTheirTablesAndScansAreSmall() {
    int unfilteredSize = getGroupSize(KEYED, BASKET_JOIN);
    String filtered = BASKET_JOIN + " WHERE baskets.store_id = 3";
    assertThat(unfilteredSize).isBetween(2, 6);
    assertThat(getGroupSize(KEYED, filtered)).isBetween(unfilteredSize + 1, 10);
    assertThat(getGroupSize(KEYED.withSetting("disabled_optimizations", "bucket_groups"), filtered))
        .isEqualTo(1);
  }

  private static int getGroupSize(TestPlanner planner, String sql) {
    return findNodes(planner.plan(sql), PerBucket.class).getFirst().groupSize();
  }

  @Test
  void joinsLastOnAComputedKeyThatTheSampleShowsToBeConstant() {
    OptimizedPlan plan =
        KEYED.plan(
            """
            SELECT count(*) FROM products a JOIN customers b ON a.product_id / 1000000 = b.customer_id / 1000000
            JOIN returns r ON r.basket_id = b.customer_id AND r.line_number = a.product_id
            """);
    assertThat(plan.prediction().rowCounts().values()).allMatch(rowCount -> rowCount < 1e7);
    assertThat(findNodes(plan, Join.class))
        .allMatch(join -> join.keys().stream().anyMatch(key -> key.left().name().matches("\\w+")));
  }

  @Test
  void predictsSkippedPagesByAKeyThatRisesWithTheSortColumn() {
    String sql =
        "SELECT sum(quantity) FROM sales JOIN baskets USING (basket_id) WHERE basket_date ";
    assertThat(KEYED.plan(sql + "< DATE '2024-04-01'").prediction().getTotalWork().diskSeconds())
        .isLessThan(
            0.25
                * KEYED
                    .plan(sql + "> DATE '2024-01-01'")
                    .prediction()
                    .getTotalWork()
                    .diskSeconds());
  }

  @Test
  void looksWideColumnsUpLateEvenOnSlowDisks() {
    OptimizedPlan plan = TestPlanner.create(0, 40, 1e7, 6e7, 64_000_000).planQuery(11);
    assertThat(findNodes(plan, TopFilter.class)).isNotEmpty();
  }

  @Test
  void repartitionsEveryJoinWhenAsked() {
    assertThat(
            findHashRoutings(
                KEYED.withSetting("join_distribution", "repartition").plan(BASKET_JOIN)))
        .hasSize(2);
  }

  @Test
  void doesNotColocateKeysInAnotherOrder() {
    OptimizedPlan plan =
        KEYED.plan(
            "SELECT count(*) FROM inventory i JOIN store_prices p ON (i.store_id, i.product_id, i.week_id) = (p.week_id, p.product_id, p.store_id)");
    assertThat(findNodes(plan, PerBucket.class)).isEmpty();
    assertThat(findHashRoutings(plan)).isNotEmpty();
  }

  @Test
  void neverReplicatesASideWhoseUnmatchedRowsAreEmitted() {
    for (String type : List.of("RIGHT", "FULL")) {
      OptimizedPlan plan =
          RANDOM.plan("SELECT count(*) FROM sales " + type + " JOIN stores USING (store_id)");
      assertThat(findNodes(plan, Join.class))
          .singleElement()
          .matches(join -> !(join.isReplicated() && join.type().tracksRightMatches()));
    }
  }

  @Test
  void regroupsNullKeysThatAnOuterJoinLeftOnTheirTasks() {
    OptimizedPlan plan =
        REPARTITIONING.plan(
            "SELECT s.lot_id, max(unit_cost) FROM sales s LEFT JOIN lots USING (lot_id) GROUP BY s.lot_id");
    List<Routing.Hash> routings = findHashRoutings(plan);
    assertThat(routings).anyMatch(Routing.Hash::nullKeysLocal);
    assertThat(routings).hasSize(3);
    assertThat(routings.getFirst().nullKeysLocal()).isFalse();
  }

  @Test
  void keepsAJoinWithAPredictedFanOutColocated() {
    OptimizedPlan plan =
        KEYED
            .withSetting("row_count_factors", "sales returns = 100")
            .plan(
                "SELECT reason, sum(net_amount * refund_amount) FROM sales JOIN returns USING (basket_id) GROUP BY 1");
    assertThat(findHashRoutings(plan))
        .noneMatch(routing -> routing.keys().getFirst().name().equals("basket_id"));
  }

  @Test
  void keepsHotProbeKeysLocal() {
    OptimizedPlan plan =
        RANDOM.plan(
            "SELECT max(postcode) FROM baskets JOIN lots ON lot_id = customer_id JOIN customers USING (customer_id)");
    assertThat(findHashRoutings(plan))
        .filteredOn(routing -> !routing.hotKeyHashes().isEmpty())
        .extracting(Routing.Hash::replicateHotKeys)
        .containsExactlyInAnyOrder(false, true);
  }

  @Test
  void doesNotSendTheRowsOfAFrequentNullKeyToOneTask() {
    OptimizedPlan plan =
        KEYED.plan(
            """
            SELECT pr.media, p.is_private_label, c.segment, count(DISTINCT c.customer_id)
            FROM sales s JOIN baskets b USING (basket_id) JOIN customers c USING (customer_id)
            JOIN promotions pr USING (promotion_id) JOIN products p USING (product_id)
            WHERE s.sale_date >= DATE '2026-01-01' GROUP BY 1, 2, 3
            """);
    assertThat(findHashRoutings(plan)).isNotEmpty();
    assertThat(findNodes(plan, Exchange.class)).noneMatch(DistributionTest::gathersUngroupedNulls);
  }

  private static boolean gathersUngroupedNulls(Exchange exchange) {
    return exchange.routing() instanceof Routing.Hash hash
        && hash.keys().size() == 1
        && !hash.nullKeysLocal()
        && Domains.getFields(exchange)
            .get(hash.keys().getFirst().findIndex(exchange.outputs()))
            .domain()
            .nullable()
        && Plans.findNodes(exchange, Aggregate.class).stream().allMatch(Aggregate::partial);
  }

  @Test
  void keepsASmallExchangeOnFewTasks() {
    assertThat(findHashRoutings(KEYED.plan("SELECT store_id, count(*) FROM sales GROUP BY 1")))
        .singleElement()
        .matches(routing -> routing.owners() == Owners.FIRST_TASKS && routing.taskCount() <= 32);
  }

  @Test
  void partitionsAnAggregateLikeTheTablesThatItJoins() {
    assertThat(findHashRoutings(KEYED.planQuery(12)))
        .filteredOn(routing -> routing.owners() != Owners.FIRST_TASKS)
        .singleElement()
        .matches(routing -> routing.owners() == Owners.SCAN_TASKS);
  }

  @Test
  void filtersScansByASelectiveBuildSideUnlessDisabled() {
    assertThat(findScan(KEYED.planQuery(10), "sales").runtimeFilters())
        .hasSizeGreaterThanOrEqualTo(3);
    assertThat(findNodes(KEYED.withSetting("runtime_filters", "off").planQuery(10), Scan.class))
        .allMatch(scan -> scan.runtimeFilters().isEmpty());
  }

  @Test
  void filtersASubqueryByAnotherJoinOnItsKey() {
    OptimizedPlan plan =
        KEYED.plan(
            """
            SELECT count(*) FROM sales s JOIN products p USING (product_id)
            WHERE p.category_id = 7 AND s.quantity > (SELECT avg(on_hand_units) FROM inventory i WHERE i.product_id = p.product_id)""");
    assertThat(findScan(plan, "inventory").runtimeFilters()).isNotEmpty();
  }

  @Test
  void doesNotFilterByANullSafeKeyOrForAnOuterJoin() {
    for (String join :
        List.of(
            "JOIN promotions p ON s.promotion_id IS NOT DISTINCT FROM nullif(p.promotion_id, 0)",
            "LEFT JOIN promotions p ON s.promotion_id = p.promotion_id")) {
      OptimizedPlan plan =
          KEYED.plan("SELECT count(p.media) FROM sales s " + join + " AND p.supplier_funded");
      assertThat(findNodes(plan, Join.class).getFirst().keys()).hasSize(1);
      assertThat(findScan(plan, "sales").runtimeFilters()).isEmpty();
    }
  }

  @Test
  void aggregatesBeforeLookingUpAWideGroupingColumn() {
    OptimizedPlan plan =
        KEYED.plan(
            "SELECT product_name, sum(net_amount) FROM sales JOIN products USING (product_id) GROUP BY 1");
    Join join = findNodes(plan, Join.class).getFirst();
    assertThat(Plans.findNodes(join, Aggregate.class))
        .isNotEmpty()
        .flatExtracting(Aggregate::keys)
        .extracting(Column::name)
        .containsOnly("product_id");
  }

  @Test
  void doesNotAggregateEarlyWhatCouldFailOnRowsThatTheJoinDrops() {
    OptimizedPlan plan =
        KEYED.plan(
            "SELECT product_name, sum(1 / quantity) FROM sales JOIN products USING (product_id) GROUP BY 1");
    assertThat(Plans.findNodes(findNodes(plan, Join.class).getFirst(), Aggregate.class)).isEmpty();
  }

  @Test
  void fetchesTheWideColumnsOfATopNJoinLast() {
    OptimizedPlan plan = KEYED.planQuery(11);
    assertThat(Plans.findNodes(plan.plan().fragments().getFirst().root(), Scan.class))
        .flatExtracting(Scan::outputs)
        .extracting(Column::name)
        .doesNotContain("receipt_code", "batch_code", "product_name");
    OptimizedPlan plain = plan.replanner().replanWithoutSpeculation();
    assertThat(findNodes(plain, Join.class)).noneMatch(join -> join.type() == JoinType.SINGLE);
    assertThat(plain.replanner().replanWithoutSpeculation()).isNull();
  }

  @Test
  void stopsReplicatingABuildSideThatExceededItsEstimate() {
    OptimizedPlan plan =
        RANDOM.plan(
            "SELECT sum(quantity * unit_cost) FROM sales JOIN lots USING (lot_id) WHERE is_recalled");
    Join join = findNodes(plan, Join.class).getFirst();
    assertThat(join.isReplicated()).isTrue();
    OptimizedPlan revised = plan.replanner().replanLargeBroadcast(join.id(), Set.of());
    assertThat(findNodes(revised, Join.class))
        .singleElement()
        .matches(other -> !other.isReplicated());
  }

  @Test
  void filtersAScanByAJoinOnItsOwnTaskAcrossExchanges() {
    OptimizedPlan plan = KEYED.planQuery(9);
    assertThat(findScan(plan, "sales").runtimeFilters()).isNotEmpty();
    assertThat(findNodes(plan, Join.class))
        .flatExtracting(Join::runtimeFilters)
        .noneMatch(RuntimeFilter::global);
  }

  @Test
  void skipsAPartialAggregateWhoseTableWouldNotFit() {
    String sql = "SELECT lot_id, sum(quantity) FROM sales GROUP BY 1";
    assertThat(findNodes(TestPlanner.create(4, 0, 1e8, 1e7, 1L << 40).plan(sql), Aggregate.class))
        .anyMatch(Aggregate::partial);
    assertThat(findNodes(TestPlanner.create(4, 0, 1e8, 1e7, 12_000_000).plan(sql), Aggregate.class))
        .noneMatch(Aggregate::partial);
  }

  @Test
  void needsNoExchangeOnOneTask() {
    OptimizedPlan plan = TestPlanner.create(1, 0, 1e8, 1e9, 1L << 40).planQuery(8);
    assertThat(plan.plan().fragments()).hasSize(1);
    assertThat(findNodes(plan, Exchange.class)).isEmpty();
  }

  private static List<Routing.Hash> findHashRoutings(OptimizedPlan plan) {
    return findNodes(plan, Exchange.class).stream()
        .map(Exchange::routing)
        .filter(Routing.Hash.class::isInstance)
        .map(Routing.Hash.class::cast)
        .toList();
  }
}
