package dev.trivet.sql.planner;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import java.util.List;
import java.util.Map;

/**
 * A subquery whose plan reads no outer column. For one outer row, the subquery's rows are those of
 * {@code plan} that satisfy {@code predicates}.
 *
 * @param definitions the subquery's columns that {@code plan} lacks, in terms of its outputs and
 *     the outer columns
 */
record Decorrelated(
    PlanNode plan, List<Expression> predicates, Map<Column, Expression> definitions) {

  static Decorrelated of(PlanNode plan) {
    return new Decorrelated(plan, List.of(), Map.of());
  }

  /** Returns an expression over the subquery's columns in terms of the outputs of {@code plan}. */
  Expression rewrite(Expression expression) {
    return Expressions.substitute(expression, definitions);
  }

  /**
   * Returns the join condition that also requires {@code condition}, which is rewritten already.
   */
  Expression getConditionWith(Expression condition) {
    return Expressions.combineConjuncts(
        Plans.concatenate(predicates, Expressions.splitConjuncts(condition)));
  }

  Decorrelated withPlan(PlanNode newPlan) {
    return new Decorrelated(newPlan, predicates, definitions);
  }
}
