package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.sql.planner.PlanProperties;
import java.util.HashMap;
import java.util.Map;

/** Decides which common table expressions are computed once, and which once for each use. */
public final class SharedInputs {
  private SharedInputs() {}

  /**
   * Inlines each input that has one use, or that only scans and filters: predicates then reach its
   * scans, and a second scan costs less than storing the rows.
   */
  public static PlanNode inlineCheapInputs(PlanNode root) {
    Map<Integer, Integer> useCounts = new HashMap<>();
    countUses(root, useCounts);
    // An input that only a later use of another one contains has no count, and must stay shared.
    return PlanNodes.transformBottomUp(
        root,
        node ->
            node instanceof Shared shared
                    && (useCounts.getOrDefault(shared.id(), 0) == 1
                        || isCheapAndDeterministic(shared.input()))
                ? shared.input()
                : node);
  }

  private static void countUses(PlanNode node, Map<Integer, Integer> useCounts) {
    // The uses inside an input that is computed once count once.
    if (node instanceof Shared shared
        && useCounts.merge(shared.id(), 1, Integer::sum) > 1
        && !isCheapAndDeterministic(shared.input())) {
      return;
    }
    node.children().forEach(child -> countUses(child, useCounts));
  }

  /**
   * Returns whether computing {@code node} again is exact, and costs less than storing its rows.
   */
  public static boolean isCheapAndDeterministic(PlanNode node) {
    return switch (node) {
      case Shared _ -> true;
      case Scan _, Values _, Filter _, Project _, Union _ ->
          PlanProperties.isOperatorRepeatable(node)
              && node.children().stream().allMatch(SharedInputs::isCheapAndDeterministic);
      default -> false;
    };
  }
}
