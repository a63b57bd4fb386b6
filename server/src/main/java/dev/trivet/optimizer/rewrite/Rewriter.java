package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import java.util.List;
import java.util.function.ToLongFunction;

/** Applies every logical rewrite. */
public final class Rewriter {
  private Rewriter() {}

  /**
   * Returns an equivalent plan that emits at least {@code resultColumns}. It has no RIGHT,
   * RIGHT_SEMI or RIGHT_ANTI join and no DISTINCT call, and each remaining {@link Shared} is
   * computed once.
   */
  public static PlanNode rewrite(
      PlanNode root,
      List<Column> resultColumns,
      ColumnAllocator allocator,
      ToLongFunction<Scan> tableRowCounts) {
    PlanNode plan = normalize(root, resultColumns);
    plan = PlanNodes.transformBottomUp(plan, RankLimits::rewrite);
    plan = PlanNodes.transformBottomUp(plan, new DistinctAggregates(allocator)::rewrite);
    plan = PlanNodes.transformBottomUp(plan, new AggregateSimplifier(allocator)::rewrite);
    plan = new NumericSplitting(allocator).splitPlan(plan);
    plan = new DecimalNarrowing(allocator, tableRowCounts).narrowPlan(plan);
    return ColumnPruner.prune(plan, resultColumns);
  }

  /** Applies the rewrites that keep every type and call. The result may be rewritten again. */
  public static PlanNode normalize(PlanNode root, List<Column> resultColumns) {
    PlanNode plan = SharedInputs.inlineCheapInputs(root);
    plan = PlanNodes.transformBottomUp(plan, Simplifier::simplify);
    plan = SharedFilters.pushIntoSharedInputs(PredicatePushdown.push(plan, List.of()));
    return ColumnPruner.prune(plan, resultColumns);
  }
}
