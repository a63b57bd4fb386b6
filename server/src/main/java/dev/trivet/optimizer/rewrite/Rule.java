package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.PlanNode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A rewrite of a logical plan. {@code Rules} names each one, and gives their order.
 *
 * <p>The result has the same multiset of rows and at least the outputs that the query reads. It
 * raises no error that the original avoids, and evaluates no non-repeatable subplan twice. A rule
 * must be right whichever others are disabled, and must leave no operator that an earlier required
 * step has removed.
 */
@FunctionalInterface
public interface Rule {
  /** Returns null, or a plan equal to {@code plan}, if the rule does not apply. */
  @Nullable PlanNode rewritePlan(PlanNode plan, RuleContext context);

  /**
   * Returns a rule that offers {@code nodeRule} each node after its children, and those of a shared
   * subplan once. A replacement must have the node's outputs.
   */
  static Rule forEachNode(Rule nodeRule) {
    return (plan, context) ->
        PlanNodes.transformBottomUp(
            plan, node -> Objects.requireNonNullElse(nodeRule.rewritePlan(node, context), node));
  }
}
