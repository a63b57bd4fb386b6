package dev.trivet.sql.planner;

import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.expression.Functions;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Chooses how to decorrelate a subquery from the plan of {@code outer}, and builds its domain. */
final class Decorrelator {

  /** A domain with more operators may include values of outer rows that are dropped. */
  private static final int MAX_EXACT_DOMAIN_NODE_COUNT = 100;

  /** Each further subquery of a chain triples the plan, which from here soon exceeds its limit. */
  private static final int MAX_CHAIN_NODE_COUNT = 300;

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

  /**
   * Adds the outputs of the keyless {@code aggregate} to a large outer plan without copying that:
   * each outer row is joined to its input rows, and is one group. Returns false if a domain is
   * cheap or necessary.
   */
  boolean tryAggregateByOuterRow(PlanNode.Aggregate aggregate) {
    if (!isLongChain(outer.getPlan())) {
      return false;
    }
    Set<Column> correlated = PlanProperties.findReadColumns(aggregate, outer.getPlan().outputs());
    PredicatePullUp pullUp = new PredicatePullUp(context, correlated);
    if (correlated.isEmpty()
        || !isLongChain(findDomainSource(outer.getPlan(), addGuardColumns(correlated)))
        || PlanProperties.isVolatile(aggregate, correlated)
        || aggregate.calls().stream()
            .anyMatch(call -> AggregateFunctions.isOrderedSet(call.function()))
        || (PlanProperties.canFail(aggregate) && context.requestGuard())
        || pullUp.pullThroughAggregate(aggregate).isPresent()) {
      return false;
    }
    Optional<Decorrelated> input = pullUp.pull(aggregate.input());
    input.ifPresent(
        rows ->
            OuterRowAggregation.addAggregates(
                outer, List.copyOf(correlated), rows, aggregate.calls()));
    return input.isPresent();
  }

  private boolean isLongChain(PlanNode plan) {
    return Plans.listNodes(plan).size() > MAX_CHAIN_NODE_COUNT && context.countDomains(plan) > 2;
  }

  private Decorrelated decorrelate(
      PlanNode plan, Function<PredicatePullUp, Optional<Decorrelated>> pull) {
    Set<Column> correlated = PlanProperties.findReadColumns(plan, outer.getPlan().outputs());
    boolean canRaiseSpuriousError =
        (!guard.equals(Constant.TRUE) || !correlated.isEmpty()) && PlanProperties.canFail(plan);
    boolean guardsErrors = canRaiseSpuriousError && context.requestGuard();
    if (!correlated.isEmpty() && PlanProperties.isVolatile(plan, correlated)) {
      return pushDomain(plan, addRowIdentity(correlated), guardsErrors);
    }
    Optional<Decorrelated> pulled =
        guardsErrors ? Optional.empty() : pull.apply(new PredicatePullUp(context, correlated));
    Decorrelated result =
        pulled.orElseGet(() -> pushDomain(plan, List.copyOf(correlated), guardsErrors));
    // An uncorrelated subquery runs once, even if an enclosing one runs for each outer row.
    return correlated.isEmpty() ? result.withPlan(context.shareIfVolatile(result.plan())) : result;
  }

  /**
   * Returns columns that are unique among the outer rows. Numbering only the duplicates gives every
   * evaluation of the outer plan the same domain.
   */
  private List<Column> addRowIdentity(Set<Column> correlated) {
    List<Column> columns = addGuardColumns(correlated);
    List<Column> keys = createExactKey(columns).stream().map(outer::addColumn).toList();
    outer.setPlan(Plans.rank(context, outer.getPlan(), "row_number", keys, List.of()));
    return Plans.concatenate(columns, List.of(outer.getPlan().outputs().getLast()));
  }

  private List<Column> addGuardColumns(Collection<Column> columns) {
    return Stream.concat(
            columns.stream(),
            Expressions.findColumns(guard).stream().filter(outer.getPlan().outputs()::contains))
        .distinct()
        .toList();
  }

  /**
   * Returns {@code columns}, followed by the text of those whose equal values a subquery can
   * distinguish: 1.0 and 1.00, 0 and -0, or 1 month and 30 days.
   */
  private static List<Expression> createExactKey(List<Column> columns) {
    return Plans.concatenate(
        columns,
        columns.stream()
            .filter(column -> !column.type().isCanonical())
            .map(column -> Functions.resolve("concat", List.of(column)))
            .toList());
  }

  private Decorrelated pushDomain(PlanNode plan, List<Column> correlated, boolean guardsErrors) {
    List<Column> needed = addGuardColumns(correlated);
    PlanNode source = findDomainSource(outer.getPlan(), needed);
    if (!PlanProperties.isRepeatable(source)) {
      source = context.share(outer.getPlan());
      outer.setPlan(source);
    }
    PlanBuilder builder = new PlanBuilder(context, source);
    builder.addFilter(guard);
    List<Expression> outerKey = createExactKey(correlated);
    // Without outer columns, a constant key makes the domain one row if any row passes the guard.
    List<Column> keys =
        correlated.isEmpty()
            ? List.of(builder.addColumn(Constant.TRUE))
            : outerKey.stream().map(builder::addColumn).toList();
    // The outer plan keeps the source, and the domain's uses share a copy of it.
    PlanContext.Copy rows = context.copy(builder.getPlan());
    PlanNode domain =
        context.shareUnlessRepeatable(
            Plans.distinct(rows.plan(), keys.stream().map(rows::getColumn).toList()));
    context.recordDomain(domain);
    Iterator<PlanNode> uses = Stream.iterate(domain, _ -> context.copy(domain).plan()).iterator();
    return new DomainPushDown(context, correlated, uses::next, guardsErrors)
        .decorrelate(plan, outerKey);
  }

  /**
   * Omits the operators that neither remove a row nor define one of {@code needed}. Otherwise each
   * subquery's domain would copy the domains of all earlier ones, and double the plan.
   */
  private PlanNode findDomainSource(PlanNode plan, List<Column> needed) {
    if (!keepsInputRows(plan) && !isCostlyRestriction(plan)) {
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

  /** Further domain rows cost work and can raise errors, but they match no outer row. */
  private boolean isCostlyRestriction(PlanNode plan) {
    return !context.guardsOperands()
        && (plan instanceof PlanNode.Filter
            || (plan instanceof PlanNode.Join join && !join.type().keepsUnmatchedRight()))
        && Plans.listNodes(plan).size() > MAX_EXACT_DOMAIN_NODE_COUNT;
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
