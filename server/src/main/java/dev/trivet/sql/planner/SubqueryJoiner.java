package dev.trivet.sql.planner;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Joins the subqueries whose columns the outer plan reads: scalar and LATERAL ones. */
final class SubqueryJoiner {
  private final PlanBuilder outer;
  private final Decorrelator decorrelator;

  SubqueryJoiner(PlanBuilder outer, Expression guard) {
    this.outer = outer;
    this.decorrelator = new Decorrelator(outer, guard);
  }

  /** Returns {@code value} on the only row of {@code plan}, or NULL if there is no row. */
  Expression joinScalar(PlanNode plan, Expression value) {
    // The select list moves above the join, where only rows that need it evaluate it.
    if (plan instanceof PlanNode.Project project && !PlanProperties.isVolatile(project, Set.of())) {
      Decorrelated input =
          PredicatePullUp.addDefinitions(Decorrelated.of(project.input()), project);
      return joinScalar(input.plan(), input.rewrite(value));
    }
    if (plan.equals(Plans.SINGLE_ROW)) {
      // Here the value is an operand that the binder repeats, and must be computed only once.
      return outer.evaluateOnce(value, decorrelator.getGuard());
    }
    if (plan instanceof PlanNode.Aggregate aggregate && aggregate.keys().isEmpty()) {
      return Expressions.substitute(value, joinKeylessAggregate(aggregate));
    }
    Decorrelated inner = decorrelator.decorrelate(plan);
    List<Expression> values = List.of(inner.rewrite(value));
    return joinOuter(JoinType.SINGLE, inner, decorrelator.getGuard(), values).getFirst();
  }

  /** Adds an INNER or LEFT join whose right input {@code plan} reads the outer plan's columns. */
  void joinLateral(JoinType type, PlanNode plan, Expression condition) {
    if (type == JoinType.INNER && isKeylessAggregate(plan)) {
      // Every outer row has a match, and the domains of later subqueries can omit a LEFT join.
      joinLateral(JoinType.LEFT, plan, Constant.TRUE);
      outer.addFilter(condition);
      return;
    }
    if (condition.equals(Constant.TRUE) && tryAggregateByOuterRow(plan)) {
      return;
    }
    Decorrelated inner = decorrelator.decorrelate(plan);
    List<Column> deferred =
        plan.outputs().stream().filter(inner.definitions()::containsKey).toList();
    List<Expression> values = deferred.stream().map(inner::rewrite).toList();
    if (type == JoinType.INNER) {
      join(type, inner, inner.rewrite(condition));
    } else {
      values = joinOuter(type, inner, inner.rewrite(condition), values);
    }
    outer.setPlan(Plans.extend(outer.getPlan(), deferred, values));
  }

  private boolean tryAggregateByOuterRow(PlanNode plan) {
    if (!(plan instanceof PlanNode.Project project)) {
      return isKeylessAggregate(plan)
          && decorrelator.tryAggregateByOuterRow((PlanNode.Aggregate) plan);
    }
    if (!tryAggregateByOuterRow(project.input())) {
      return false;
    }
    Decorrelated rows = PredicatePullUp.addDefinitions(Decorrelated.of(outer.getPlan()), project);
    outer.setPlan(ErrorDeferral.computeColumns(rows, project.outputs()).plan());
    return true;
  }

  private static boolean isKeylessAggregate(PlanNode plan) {
    return plan instanceof PlanNode.Project project
        ? isKeylessAggregate(project.input())
        : plan instanceof PlanNode.Aggregate aggregate && aggregate.keys().isEmpty();
  }

  private Map<Column, Expression> joinKeylessAggregate(PlanNode.Aggregate aggregate) {
    if (decorrelator.tryAggregateByOuterRow(aggregate)) {
      return Map.of();
    }
    Decorrelated inner = decorrelator.decorrelateKeylessAggregate(aggregate);
    if (inner.predicates().isEmpty()
        && inner.plan() instanceof PlanNode.Aggregate result
        && result.keys().isEmpty()) {
      join(JoinType.INNER, inner, Constant.TRUE);
      return Map.of();
    }
    // A SINGLE join tells ErrorDeferral that an error affects the value but not the row count.
    boolean carriesErrors = outer.getContext().isGuarded() && PlanProperties.canFail(aggregate);
    join(carriesErrors ? JoinType.SINGLE : JoinType.LEFT, inner, Constant.TRUE);
    Map<Column, Expression> values = new HashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      values.put(call.output(), Conditions.fillEmptyGroup(call, call.output()));
    }
    return values;
  }

  /** Adds an outer join, and returns {@code values} such that each is NULL without a match. */
  private List<Expression> joinOuter(
      JoinType type, Decorrelated inner, Expression condition, List<Expression> values) {
    if (inner.plan().outputs().containsAll(values)) {
      join(type, inner, condition);
      return values;
    }
    Column matched = outer.getContext().allocate("matched", DataType.BOOLEAN);
    PlanNode marked = Plans.extend(inner.plan(), List.of(matched), List.of(Constant.TRUE));
    join(type, inner.withPlan(marked), condition);
    return values.stream().map(value -> outer.getContext().extendWithNull(matched, value)).toList();
  }

  private void join(JoinType type, Decorrelated inner, Expression condition) {
    outer.setPlan(
        Plans.join(type, outer.getPlan(), inner.plan(), inner.getConditionWith(condition)));
  }
}
