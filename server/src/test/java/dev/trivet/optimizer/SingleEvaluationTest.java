package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.DataType;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.search.FragmentGraph;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.planner.PlanCopies;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** No plan, first or revised, may evaluate a non-repeatable input twice. */
class SingleEvaluationTest {
  /** Fragment 0 computes the sample, and fragment 1 its total. */
  private final OptimizedPlan plan =
      TestPlanner.SILTMARK
          .withSetting("forced_optimizations", "replanning")
          .plan(
              """
              WITH sample AS (SELECT store_id FROM stores WHERE random() < 0.5),
              total AS (SELECT count(*) AS n FROM sample)
              SELECT count(*) - (SELECT n FROM total), (SELECT n FROM total) FROM sample
              """);

  @Test
  void revisionReadsASummaryWhoseSampleIsCommitted() {
    assertThat(findSampleFragments(Set.of(0, 1))).containsExactly(0);
  }

  @Test
  void revisionIgnoresASummaryWhoseSampleWasReleased() {
    assertThat(findSampleFragments(Set.of(1))).containsExactly(2);
  }

  @Test
  void checkRejectsTwoCopiesOfALimit() {
    ColumnAllocator allocator = new ColumnAllocator();
    List<Column> columns = List.of(allocator.allocate("id", DataType.BIGINT));
    PlanNode row =
        new PlanNode.Values(columns, List.of(List.of(Constant.ofLong(DataType.BIGINT, 1))));
    PlanNode limit = new PlanNode.Sort(row, List.of(), 0, 1);
    PlanNode shared = PlanNodes.createShared(limit, allocator);
    PlanNode copy = PlanNodes.copyPlan(shared, allocator);

    PlanCopies.checkSingleEvaluation(new PlanNode.Union(List.of(shared, copy), columns), allocator);
    for (PlanNode inlined : List.of(limit, PlanNodes.copyPlan(limit, allocator))) {
      PlanNode unshared = new PlanNode.Union(List.of(inlined, copy), columns);
      assertThatThrownBy(() -> PlanCopies.checkSingleEvaluation(unshared, allocator))
          .hasMessageContaining("evaluates a non-repeatable subplan twice");
    }
  }

  /** Returns the fragments that draw a sample on which the revised plan's result depends. */
  private int[] findSampleFragments(Set<Integer> committedIds) {
    List<Fragment> fragments =
        plan.replanner().revise(new RunState(1, List.of(), 0, 0, committedIds)).plan().fragments();
    FragmentGraph graph = new FragmentGraph(fragments);
    return graph
        .streamLineage(fragments.getLast().id())
        .filter(id -> !graph.isRepeatable(id))
        .toArray();
  }
}
