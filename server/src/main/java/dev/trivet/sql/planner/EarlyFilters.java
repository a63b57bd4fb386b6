package dev.trivet.sql.planner;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.List;

/**
 * Prepares a plan for {@link ErrorDeferral}. A predicate cannot reject a column that a failed key
 * has made unknown, so each one that cannot fail is also applied to the inputs of the joins below
 * it. The result has no RIGHT join, and no outer join that a predicate makes an inner one.
 */
final class EarlyFilters {
  private EarlyFilters() {}

  static PlanNode addFilters(PlanNode root) {
    return restrictInputs(root, List.of());
  }

  /** The rows of {@code node} matter only if they satisfy {@code conjuncts}. */
  private static PlanNode restrictInputs(PlanNode node, List<Expression> conjuncts) {
    return switch (node) {
      case PlanNode.Filter filter ->
          new PlanNode.Filter(
              restrictInputs(filter.input(), addConjuncts(conjuncts, filter.predicate())),
              filter.predicate());
      case PlanNode.Project project ->
          PlanTraversal.replaceInput(project, restrictInputs(project.input(), conjuncts));
      case PlanNode.Join join when join.type() == JoinType.RIGHT ->
          restrictInputs(NullRejection.swapToLeftJoin(join), conjuncts);
      case PlanNode.Join join ->
          restrictJoin(NullRejection.strengthenJoin(join, conjuncts), conjuncts);
      default -> PlanTraversal.mapChildren(node, EarlyFilters::addFilters);
    };
  }

  private static PlanNode restrictJoin(PlanNode.Join join, List<Expression> conjuncts) {
    JoinType type = join.type();
    if (type == JoinType.FULL) {
      return PlanTraversal.mapChildren(join, EarlyFilters::addFilters);
    }
    List<Expression> all = addConjuncts(conjuncts, join.residual());
    List<Expression> own = Expressions.splitConjuncts(join.residual());
    return NullRejection.rebuildJoin(
        join,
        type,
        filterInput(join.left(), type.keepsUnmatchedLeft() ? conjuncts : all),
        filterInput(join.right(), type == JoinType.INNER ? all : own));
  }

  private static PlanNode filterInput(PlanNode input, List<Expression> conjuncts) {
    return Plans.filter(
        restrictInputs(input, conjuncts),
        conjuncts.stream()
            .filter(term -> PlanProperties.readsOnly(term, input))
            .filter(term -> !ExpressionProperties.canFail(term))
            .filter(term -> !ExpressionProperties.isVolatile(term))
            .toList());
  }

  private static List<Expression> addConjuncts(List<Expression> conjuncts, Expression predicate) {
    return Plans.concatenate(conjuncts, Expressions.splitConjuncts(predicate));
  }
}
