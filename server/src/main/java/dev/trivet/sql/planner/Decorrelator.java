package dev.trivet.sql.planner;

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
import java.util.stream.Stream;

/** Chooses how to decorrelate a subquery from the plan of {@code outer}, and builds its domain. */
final class Decorrelator {

  private final PlanBuilder outer;
  private final PlanContext context;
  private final Expression guard;

  /** {@code guard} is true on the outer rows that need the subquery's value. */
  Decorrelator(PlanBuilder outer, Expression guard) {
    this.outer = outer;
    this.context = outer.getContext();
    this.guard = guard;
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
    boolean canRaiseSpuriousError =
        (!guard.equals(Constant.TRUE) || !correlated.isEmpty()) && PlanProperties.canFail(plan);
    boolean guardsErrors = canRaiseSpuriousError && context.requestGuard();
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

  /**
   * Omits the operators that neither remove a row nor define one of {@code needed}. Otherwise each
   * subquery's domain would copy the domains of all earlier ones, and double the plan.
   */
  private static PlanNode findDomainSource(PlanNode plan, List<Column> needed) {
    if (!keepsInputRows(plan)) {
      return plan;
    }
    PlanNode input = plan.children().getFirst();
    if (input.outputs().containsAll(needed)) {
      return findDomainSource(input, needed);
    }
    if (!(plan instanceof PlanNode.Join join)) {
      return plan;
    }
    List<Column> leftColumns =
        Stream.concat(needed.stream(), Expressions.findColumns(join.residual()).stream())
            .filter(input.outputs()::contains)
            .toList();
    return Plans.rejoin(join, findDomainSource(input, leftColumns), join.right(), join.residual());
  }

  private static boolean keepsInputRows(PlanNode plan) {
    return switch (plan) {
      case PlanNode.Project _, PlanNode.Window _ -> true;
      case PlanNode.Join join when join.type() == JoinType.INNER ->
          join.residual().equals(Constant.TRUE)
              && join.right() instanceof PlanNode.Aggregate aggregate
              && aggregate.keys().isEmpty();
      case PlanNode.Join join ->
          Set.of(JoinType.LEFT, JoinType.SINGLE, JoinType.MARK).contains(join.type());
      default -> false;
    };
  }
}
