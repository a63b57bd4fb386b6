package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.optimizer.estimate.Observation;
import dev.trivet.optimizer.estimate.Observation.Part;
import dev.trivet.optimizer.estimate.ProgressExtrapolator;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.Plans;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Gives a running plan counters, and checks whether it is replaced. */
class RevisionTest {
  private static final String SQL =
      "SELECT sum(quantity * unit_cost) FROM sales LEFT JOIN lots USING (lot_id)";
  private static final long LOT_COUNT = 16_000_000;

  private final OptimizedPlan misled =
      TestPlanner.SILTMARK.withSetting("row_count_factors", "lots = 0.001").plan(SQL);
  private final Fragment fragment = misled.plan().fragments().getLast();

  @Test
  void stopsReplicatingABuildSideAfterATenthOfItsScan() {
    assertThat(findJoin(misled).isReplicated()).isTrue();
    List<Observation> observations = observeLots(LOT_COUNT / 10, LOT_COUNT / 10);
    assertThat(findBuild(observations).rowCount()).isEqualTo((double) LOT_COUNT);
    OptimizedPlan revised =
        misled.replanner().revise(new RunState(0, observations, 0.1, 0.01, Set.of()));
    assertThat(findJoin(revised).isReplicated()).isFalse();
  }

  @Test
  void keepsAPlanThatIsAlmostFinished() {
    RunState state = new RunState(0, observeLots(LOT_COUNT, LOT_COUNT), 1000, 1, Set.of());
    assertThat(misled.replanner().revise(state)).isNull();
  }

  /** Bug 1160. */
  @Test
  void reconsidersARejectedRevisionWhenTheFragmentCommits() {
    OptimizedPlan plan =
        TestPlanner.SILTMARK
            .withSetting("strategy", "materialize_all")
            .withSetting("row_count_factors", "sales baskets = 0.000001")
            .plan(
                "SELECT channel, unit_cost FROM sales JOIN lots USING (lot_id) JOIN baskets USING (basket_id)");
    List<Observation> observations = List.of(Observation.ofCommittedOutput(100_000_000));
    RunState almostFinished = new RunState(0, observations, 1000, 1, Set.of());
    RunState committed = new RunState(0, observations, 0, 0, Set.of(0));
    assertThat(plan.replanner().revise(almostFinished)).isNull();

    OptimizedPlan revised = plan.replanner().revise(committed);

    assertThat(revised).isNotNull();
    assertThat(TestPlanner.findNodes(plan, Join.class).getLast().isReplicated()).isTrue();
    assertThat(TestPlanner.findNodes(revised, Join.class).getLast().isReplicated()).isFalse();
  }

  @Test
  void keepsAPlanWhoseEstimatesHold() {
    RunState state = new RunState(0, observeLots(LOT_COUNT, LOT_COUNT / 1000), 0, 0, Set.of());
    assertThat(misled.replanner().revise(state)).isNull();
  }

  @Test
  void takesTheFirstPagesOfAScanAsALowerBoundOnly() {
    assertThat(findBuild(observeLots(LOT_COUNT / 100, 0)).isLowerBound()).isTrue();
    assertThat(findBuild(observeLots(LOT_COUNT / 2, 0)).isLowerBound()).isFalse();
  }

  @Test
  void doesNotExtrapolateTheRowsOfATableCopy() {
    OptimizedPlan plan =
        TestPlanner.SILTMARK
            .withSetting("forced_optimizations", "table_copies")
            .plan("SELECT quantity, region FROM sales JOIN stores USING (store_id)");
    Fragment last = plan.plan().fragments().getLast();
    long[] rowCounts =
        Plans.findNodes(last.root(), PlanNode.class).stream().mapToLong(_ -> 40).toArray();
    FragmentProgress progress =
        new FragmentProgress(
            rowCounts, new long[rowCounts.length], new long[2], new long[2], new long[2]);
    assertThat(
            findBuild(
                    ProgressExtrapolator.extrapolate(last, plan.plan().layout(), progress, _ -> 40))
                .rowCount())
        .isEqualTo(40);
  }

  @Test
  void doesNotMultiplyTheErrorsOfOverlappingJoins() {
    OptimizedPlan plan =
        TestPlanner.SILTMARK
            .withSetting("forced_optimizations", "replanning")
            .plan(
                "SELECT 1 FROM sales s JOIN stores USING (store_id) JOIN products p USING (product_id) JOIN lots USING (lot_id) JOIN baskets USING (basket_id) WHERE region = 'West' AND category_id = 7 AND is_recalled AND channel = 'Pickup'");
    // The filters are fully correlated, so every join has the same rows in every order.
    for (int revision = 0; revision < 4; revision++) {
      List<Observation> observations =
          TestPlanner.findNodes(plan, Join.class).stream()
              .map(join -> new Observation(join.id(), Part.JOIN_OUTPUT, 5e7, false))
              .toList();
      plan = plan.replanner().revise(new RunState(0, observations, 0, 0, Set.of()));
      assertThat(plan.prediction().rowCounts().values()).allMatch(rowCount -> rowCount < 4e8);
    }
  }

  /** Only the scan of lots, the last of the plan's two, has started. */
  private List<Observation> observeLots(long readRowCount, long passedRowCount) {
    List<PlanNode> nodes = Plans.findNodes(fragment.root(), PlanNode.class);
    PlanNode build = findJoin(misled).right();
    List<PlanNode> buildNodes = Plans.findNodes(build, PlanNode.class);
    long[] rowCounts =
        nodes.stream().mapToLong(node -> buildNodes.contains(node) ? passedRowCount : 0).toArray();
    long[] plannedCounts = {0, LOT_COUNT};
    FragmentProgress progress =
        new FragmentProgress(
            rowCounts,
            new long[nodes.size()],
            plannedCounts,
            plannedCounts,
            new long[] {0, readRowCount});
    return ProgressExtrapolator.extrapolate(
        fragment, misled.plan().layout(), progress, _ -> LOT_COUNT);
  }

  private static Observation findBuild(List<Observation> observations) {
    return observations.stream().filter(next -> next.part() == Part.BUILD).findAny().orElseThrow();
  }

  private static Join findJoin(OptimizedPlan plan) {
    return TestPlanner.findNodes(plan, Join.class).getFirst();
  }
}
