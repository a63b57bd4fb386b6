package dev.trivet.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.trivet.plan.Column;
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
final class SharedFilters {
  /** For each shared input, its uses with the filter above each. */
  private final Map<Integer, List<Use>> uses = new HashMap<>();

  private record Use(List<Column> outputs, Expression predicate) {}

  private SharedFilters() {}

  /**
   * Pushes into each shared input, for each of its outputs, the OR of all uses' conjuncts on it.
   */
  static PlanNode pushIntoSharedInputs(PlanNode root) {
    SharedFilters filters = new SharedFilters();
    filters.collectUses(root, Constant.TRUE);
    return PlanNodes.transformBottomUp(
        root, node -> node instanceof Shared shared ? filters.restrict(shared) : node);
  }

  private void collectUses(PlanNode node, Expression predicate) {
    if (node instanceof Shared shared) {
      uses.computeIfAbsent(shared.id(), _ -> new ArrayList<>())
          .add(new Use(shared.outputs(), predicate));
    }
    node.children()
        .forEach(
            child ->
                collectUses(
                    child, node instanceof Filter filter ? filter.predicate() : Constant.TRUE));
  }

  private PlanNode restrict(Shared shared) {
    List<Expression> arms =
        requireNonNull(uses.get(shared.id())).stream()
            .map(
                use ->
                    Expressions.substitute(
                        use.predicate(), PlanNodes.mapByIndex(use.outputs(), shared.outputs())))
            .toList();
    List<Expression> conjuncts =
        shared.outputs().stream()
            .map(column -> Predicates.projectDisjunction(new Or(arms), Set.of(column)))
            .filter(conjunct -> !conjunct.equals(Constant.TRUE))
            .toList();
    return conjuncts.isEmpty()
        ? shared
        : new Shared(shared.id(), PredicatePushdown.push(shared.input(), conjuncts));
  }
}
