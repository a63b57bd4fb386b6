package dev.trivet.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Shared;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps a common table expression that is computed once from computing rows which no use reads. */
public final class SharedFilters {
  /** For each shared input, the filter above each reference, over the input's columns. */
  private final Map<Integer, List<Expression>> predicates = new HashMap<>();

  private final SharedRewrites rewrites = new SharedRewrites();
  private final RuleContext context;

  private SharedFilters(RuleContext context) {
    this.context = context;
  }

  /**
   * Pushes into each shared input, for each of its outputs, the OR of all uses' conjuncts on it.
   */
  public static PlanNode pushIntoSharedInputs(PlanNode root, RuleContext context) {
    SharedFilters filters = new SharedFilters(context);
    filters.collectPredicates(root, Constant.TRUE);
    return filters.restrictInputs(root);
  }

  private void collectPredicates(PlanNode node, Expression predicate) {
    if (node instanceof Shared shared) {
      List<Expression> arms = predicates.computeIfAbsent(shared.id(), _ -> new ArrayList<>());
      arms.add(
          Expressions.substitute(
              predicate, PlanNodes.mapByIndex(shared.outputs(), shared.input().outputs())));
      if (arms.size() > 1) {
        return;
      }
    }
    for (PlanNode child : node.children()) {
      collectPredicates(child, node instanceof Filter filter ? filter.predicate() : Constant.TRUE);
    }
  }

  private PlanNode restrictInputs(PlanNode node) {
    return rewrites.mapChildren(
        node,
        child ->
            node instanceof Shared shared
                ? restrictInput(shared.id(), restrictInputs(child))
                : restrictInputs(child));
  }

  private PlanNode restrictInput(int sharedId, PlanNode input) {
    Or anyUse = new Or(requireNonNull(predicates.get(sharedId)));
    List<Expression> conjuncts =
        input.outputs().stream()
            .map(column -> Predicates.projectDisjunction(anyUse, Set.of(column)))
            .filter(conjunct -> !conjunct.equals(Constant.TRUE))
            .toList();
    return conjuncts.isEmpty() ? input : new PredicatePushdown(context).push(input, conjuncts);
  }
}
