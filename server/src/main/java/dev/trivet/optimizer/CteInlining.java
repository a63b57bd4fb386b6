package dev.trivet.optimizer;

import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.optimizer.rewrite.SharedInputs;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.Plans;
import dev.trivet.sql.planner.PlanProperties;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes all common table expressions for each use, with that use's filters and columns. */
final class CteInlining {
  /**
   * A common table expression with this part of its largest scan's rows may cost more to store than
   * to repeat.
   */
  private static final double MIN_INLINED_ROW_FRACTION = 0.25;

  private CteInlining() {}

  /** Rewrites the bound plan anew, so that each use's predicates reach its scans. */
  static @Nullable PlanNode propose(PlanNode root, RuleContext context) {
    if (Plans.findNodes(root, Shared.class).stream()
        .noneMatch(shared -> isLarge(shared, context))) {
      return null;
    }
    PlanNode plan = SharedInputs.inlineCheapInputs(context.restartFromBoundPlan(), context);
    List<Shared> uses = Plans.findNodes(plan, Shared.class);
    return !uses.isEmpty()
            && uses.stream().allMatch(use -> PlanProperties.isRepeatable(use.input()))
        ? Rewriter.rewritePlan(
            SharedInputs.inlineReferences(plan, _ -> true, context.getAllocator()), context)
        : null;
  }

  private static boolean isLarge(Shared shared, RuleContext context) {
    Estimator estimator = context.getEstimator();
    return context.isForced(Optimization.CTE_INLINING)
        || Plans.findNodes(shared, Scan.class).stream()
            .allMatch(
                scan ->
                    estimator.estimate(shared).rowCount()
                        >= MIN_INLINED_ROW_FRACTION * estimator.estimate(scan).rowCount());
  }
}
