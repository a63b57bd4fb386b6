package dev.trivet.sql.planner;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Chooses how to decorrelate a subquery from the plan of {@code outer}, and builds its domain. */
final class Decorrelator {
  /**
   * Each guarded subquery can double the outer plan, so above this size it is evaluated for all
   * rows and its errors are raised even if no row takes its CASE branch.
   */
  private static final int MAX_GUARDED_NODE_COUNT = 100;

  private final PlanBuilder outer;
  private final PlanContext context;
  private final Expression guard;

  /** {@code guard} is true on the outer rows that need the subquery's value. */
  Decorrelator(PlanBuilder outer, Expression guard) {
    this.outer = outer;
    this.context = outer.getContext();
    // A second evaluation of a volatile guard would select other rows.
    this.guard = ExpressionProperties.isVolatile(guard) ? Constant.TRUE : guard;
  }

  Expression getGuard() {
    return guard;
  }

  Decorrelated decorrelate(PlanNode plan) {
    return decorrelate(plan, pullUp -> pullUp.pull(plan));
  }

  /** The result has at most one row for each outer row, and none may stand for an empty input. */
  Decorrelated decorrelateKeylessAggregate(PlanNode.Aggregate aggregate) {
    return decorrelate(aggregate, pullUp -> pullUp.pullThroughAggregate(aggregate));
  }

  private Decorrelated decorrelate(
      PlanNode plan, Function<PredicatePullUp, Optional<Decorrelated>> pull) {
    Set<Column> correlated = PlanProperties.findReadColumns(plan, outer.getPlan().outputs());
    boolean guardsErrors =
        !guard.equals(Constant.TRUE)
            && PlanProperties.canFail(plan)
            && Plans.listNodes(outer.getPlan()).size() <= MAX_GUARDED_NODE_COUNT;
    Optional<Decorrelated> pulled =
        guardsErrors ? Optional.empty() : pull.apply(new PredicatePullUp(context, correlated));
    return pulled.orElseGet(() -> pushDomain(plan, List.copyOf(correlated), guardsErrors));
  }

  private Decorrelated pushDomain(PlanNode plan, List<Column> correlated, boolean guardsErrors) {
    List<Column> needed = new ArrayList<>(correlated);
    Expressions.findColumns(guard).stream()
        .filter(outer.getPlan().outputs()::contains)
        .forEach(needed::add);
    PlanNode source = findDomainSource(outer.getPlan(), needed);
    if (!PlanProperties.isRepeatable(source)) {
      source = context.share(outer.getPlan());
      outer.setPlan(source);
    }
    PlanBuilder builder = new PlanBuilder(context, source);
    builder.addFilter(guard);
    // Without outer columns, a constant key makes the domain one row if any row passes the guard.
    List<Column> keys =
        correlated.isEmpty() ? List.of(builder.addColumn(Constant.TRUE)) : correlated;
    PlanNode domain = Plans.distinct(builder.getPlan(), keys);
    return new DomainPushDown(context, correlated, () -> context.copy(domain).plan(), guardsErrors)
        .decorrelate(plan);
  }

  /** Skips the top operators that neither remove a row nor define one of {@code needed}. */
  private static PlanNode findDomainSource(PlanNode plan, List<Column> needed) {
    boolean keepsRows =
        plan instanceof PlanNode.Project
            || plan instanceof PlanNode.Window
            || (plan instanceof PlanNode.Join join
                && Set.of(JoinType.LEFT, JoinType.SINGLE, JoinType.MARK).contains(join.type()));
    return keepsRows && plan.children().getFirst().outputs().containsAll(needed)
        ? findDomainSource(plan.children().getFirst(), needed)
        : plan;
  }
}
