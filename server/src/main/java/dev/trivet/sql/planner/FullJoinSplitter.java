package dev.trivet.sql.planner;

import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.List;

/**
 * The part of {@link ErrorDeferral} for a FULL join, which carries no error. A LEFT join and an
 * anti join of its unmatched right rows both do.
 */
record FullJoinSplitter(PlanContext context) {
  /** Both joins evaluate the inputs, and even a shared input may be inlined into each. */
  boolean canSplitJoin(PlanNode.Join join) {
    return join.type() == JoinType.FULL
        && PlanProperties.canFail(join)
        && Plans.listNodes(join).stream().allMatch(PlanProperties::isOperatorRepeatable)
        && context.canCopyJoinInput(join);
  }

  /** Returns a union with the rows and outputs of {@code join}. */
  PlanNode splitJoin(PlanNode.Join join) {
    return new PlanNode.Union(
        List.of(
            copyBranch(join, Plans.join(JoinType.LEFT, join.left(), join.right(), join.residual())),
            copyBranch(
                join, Plans.join(JoinType.ANTI, join.right(), join.left(), join.residual()))),
        join.outputs());
  }

  /** Returns a copy of {@code rows} in which the outputs of {@code join} that it lacks are NULL. */
  private PlanNode copyBranch(PlanNode.Join join, PlanNode rows) {
    PlanContext.Copy copy = context.copy(rows);
    return new PlanNode.Project(
        copy.plan(),
        context.allocateLike(join.outputs()),
        join.outputs().stream()
            .<Expression>map(
                column ->
                    rows.outputs().contains(column)
                        ? copy.getColumn(column)
                        : Constant.ofNull(column.type()))
            .toList());
  }
}
