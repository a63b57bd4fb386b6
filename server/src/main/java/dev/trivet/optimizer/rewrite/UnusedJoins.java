package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.sql.planner.PlanProperties;
import java.util.Collections;
import java.util.Set;

/**
 * Removes a LEFT join whose right columns nothing reads. It only repeats left rows, so it can go if
 * each has at most one match, or if no later operator counts the repetitions.
 */
public final class UnusedJoins {
  private final SharedRewrites sharedRewrites = new SharedRewrites();

  private final UniqueKeys keys;

  UnusedJoins(UniqueKeys keys) {
    this.keys = keys;
  }

  /** The columns of {@code root} must be pruned. */
  public static PlanNode removeJoins(PlanNode root) {
    return new UnusedJoins(new UniqueKeys(null)).rewriteNode(root, false);
  }

  /** With {@code ignoresDuplicates}, the result needs only the same set of rows. */
  PlanNode rewriteNode(PlanNode node, boolean ignoresDuplicates) {
    if (node instanceof Join join
        && join.type() == JoinType.LEFT
        && Collections.disjoint(Set.copyOf(join.outputs()), join.right().outputs())
        && (ignoresDuplicates
            || keys.hasAtMostOneMatch(join.right(), join.left(), join.residual()))) {
      return PlanNodes.selectColumns(rewriteNode(join.left(), ignoresDuplicates), join.outputs());
    }
    boolean inputsIgnoreDuplicates =
        switch (node) {
          case Aggregate aggregate ->
              aggregate.calls().stream().allMatch(UnusedJoins::ignoresDuplicates);
          // A scalar subquery fails on a second row.
          case Join join when join.type() == JoinType.SINGLE -> false;
          case Join _, Filter _, Project _, Expand _, Union _ ->
              ignoresDuplicates && PlanProperties.isOperatorRepeatable(node);
          default -> false;
        };
    return sharedRewrites.mapChildren(node, child -> rewriteNode(child, inputsIgnoreDuplicates));
  }

  private static boolean ignoresDuplicates(AggregateCall call) {
    return call.distinct() || DistinctAggregates.DUPLICATE_INSENSITIVE.contains(call.function());
  }
}
