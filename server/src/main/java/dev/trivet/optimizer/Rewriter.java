package dev.trivet.optimizer;

import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.plan.PlanNode;
import java.util.List;
import java.util.Objects;

/** Runs those steps of {@link Rules} that need no comparison of costs. */
public final class Rewriter {
  /** Bounds the planning time. The plan is right after any number of passes. */
  private static final int MAX_PASS_COUNT = 8;

  private Rewriter() {}

  /**
   * Returns an equivalent plan that the search accepts, and that emits at least the result columns.
   * It has no RIGHT, RIGHT_SEMI or RIGHT_ANTI join and no DISTINCT call.
   */
  public static PlanNode rewritePlan(PlanNode root, RuleContext context) {
    return applySteps(Rules.SPECIALIZATION, normalizePlan(root, context), context);
  }

  /** Applies the steps that keep every type and call. The result may be rewritten again. */
  public static PlanNode normalizePlan(PlanNode root, RuleContext context) {
    return applySteps(Rules.NORMALIZATION, root, context);
  }

  private static PlanNode applySteps(List<Rules.Step> steps, PlanNode root, RuleContext context) {
    PlanNode plan = root;
    for (Rules.Step step : steps) {
      plan =
          switch (step) {
            case Rules.Required required ->
                Objects.requireNonNullElse(required.rewrite().rewritePlan(plan, context), plan);
            case Rules.NamedRule named -> named.applyTo(plan, context);
            case Rules.Loop loop -> applyLoop(loop, plan, context);
          };
    }
    return plan;
  }

  private static PlanNode applyLoop(Rules.Loop loop, PlanNode root, RuleContext context) {
    PlanNode plan = root;
    boolean hasFired = true;
    for (int pass = 0; hasFired && pass < MAX_PASS_COUNT; pass++) {
      hasFired = false;
      for (Rules.NamedRule rule : loop.rules()) {
        PlanNode rewritten = rule.applyTo(plan, context);
        if (!rewritten.equals(plan)) {
          plan = applySteps(loop.cleanup(), rewritten, context);
          hasFired = true;
        }
      }
    }
    return plan;
  }
}
