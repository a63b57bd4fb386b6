package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Shared;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Lets one traversal of a plan rewrite each shared subplan once, and point all its references at
 * the result.
 */
public final class SharedRewrites {
  private final Map<Integer, PlanNode> inputsById = new HashMap<>();

  /**
   * Like {@link PlanNodes#mapChildren}. What {@code mapper} makes of a shared subplan must be right
   * for every reference, and must have the subplan's outputs.
   */
  public PlanNode mapChildren(PlanNode node, UnaryOperator<PlanNode> mapper) {
    if (!(node instanceof Shared shared)) {
      return PlanNodes.mapChildren(node, mapper);
    }
    PlanNode input = inputsById.get(shared.id());
    if (input == null) {
      input = PlanNodes.selectColumns(mapper.apply(shared.input()), shared.input().outputs());
      inputsById.put(shared.id(), input);
    }
    return new Shared(shared.id(), input, shared.outputs());
  }
}
