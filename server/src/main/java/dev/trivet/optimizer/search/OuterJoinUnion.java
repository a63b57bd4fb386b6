package dev.trivet.optimizer.search;

import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.Plans;
import dev.trivet.sql.planner.PlanProperties;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Proposes {@code small LEFT JOIN large} as the inner join, which can replicate the small side, and
 * the small side's rows without a match. The large side's keys are read twice, and none of its rows
 * crosses an exchange.
 */
public final class OuterJoinUnion {
  private static final double MIN_ROW_COUNT_RATIO = 100;

  private OuterJoinUnion() {}

  /**
   * Rewrites only the first such join, since each one doubles its inputs. Returns null if there is
   * none.
   */
  public static @Nullable PlanNode propose(PlanNode root, RuleContext context) {
    Estimator estimator = context.getEstimator();
    boolean isForced = context.isForced(Optimization.REPLICATION);
    for (Join join : Plans.findNodes(root, Join.class)) {
      if (join.type() == JoinType.LEFT
          && ((isForced && !hasCrossJoin(join.left())) || hasSmallLeftSide(join, estimator))
          && PlanProperties.isRepeatable(join)) {
        PlanNode union = createUnion(join, estimator, context.getAllocator());
        return PlanNodes.transformBottomUp(root, node -> node.equals(join) ? union : node);
      }
    }
    return null;
  }

  /**
   * The conditions of a cross join may lie above the outer join, and the union would cut them off.
   */
  private static boolean hasCrossJoin(PlanNode node) {
    return Plans.findNodes(node, Join.class).stream()
        .anyMatch(join -> join.residual().equals(Constant.TRUE));
  }

  private static boolean hasSmallLeftSide(Join join, Estimator estimator) {
    return MIN_ROW_COUNT_RATIO * estimator.estimate(join.left()).rowCount()
        <= estimator.estimate(join.right()).rowCount();
  }

  private static PlanNode createUnion(Join join, Estimator estimator, ColumnAllocator allocator) {
    PlanNode matched =
        PlanNodes.createJoin(
            JoinType.INNER, join.left(), join.right(), join.residual(), join.outputs(), null);
    PlanNode unmatched = PlanNodes.copyPlan(PlanNodes.selectUnmatchedRows(join), allocator);
    return new Union(
        List.of(
            PlanNodes.copyPlan(matched, allocator),
            Objects.requireNonNullElse(
                DependentAggregation.propose(
                    unmatched, estimator, allocator, /* isForced= */ false),
                unmatched)),
        join.outputs());
  }
}
