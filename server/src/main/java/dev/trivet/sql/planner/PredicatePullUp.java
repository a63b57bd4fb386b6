package dev.trivet.sql.planner;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Decorrelates a subquery by moving what reads outer columns to its top, where that is valid. */
final class PredicatePullUp {
  private final PlanContext context;
  private final Set<Column> outerColumns;

  PredicatePullUp(PlanContext context, Set<Column> outerColumns) {
    this.context = context;
    this.outerColumns = outerColumns;
  }

  Optional<Decorrelated> pull(PlanNode plan) {
    if (!PlanProperties.readsAny(plan, outerColumns)) {
      return Optional.of(Decorrelated.of(plan));
    }
    return switch (plan) {
      case PlanNode.Filter filter ->
          pull(filter.input()).map(input -> addPredicate(input, filter.predicate()));
      case PlanNode.Project project when isDeferrable(project) ->
          pull(project.input()).map(input -> addDefinitions(input, project));
      case PlanNode.Shared shared when PlanProperties.isRepeatable(shared.input()) ->
          pull(shared.input());
      case PlanNode.Join join -> pull(join.left()).flatMap(left -> pullThroughJoin(join, left));
      case PlanNode.Aggregate aggregate when !aggregate.keys().isEmpty() ->
          pullThroughAggregate(aggregate);
      default -> Optional.empty();
    };
  }

  /**
   * Groups by the inner operand of each correlated equality. An outer row whose group does not
   * exist finds no row, so for an aggregate without keys the caller must supply the empty group.
   */
  Optional<Decorrelated> pullThroughAggregate(PlanNode.Aggregate aggregate) {
    return pull(aggregate.input())
        .flatMap(input -> restoreColumns(input, findInputColumns(aggregate)))
        .flatMap(input -> groupByEqualities(input, aggregate));
  }

  /** Returns whether the expressions of {@code project} may be evaluated later, or repeatedly. */
  private static boolean isDeferrable(PlanNode.Project project) {
    return project.expressions().stream().noneMatch(ExpressionProperties::isVolatile);
  }

  static Decorrelated addDefinitions(Decorrelated input, PlanNode.Project project) {
    Map<Column, Expression> definitions = new HashMap<>(input.definitions());
    for (int index = 0; index < project.outputs().size(); index++) {
      Column output = project.outputs().get(index);
      Expression expression = project.expressions().get(index);
      if (!expression.equals(output)) {
        definitions.put(output, input.rewrite(expression));
      }
    }
    return new Decorrelated(input.plan(), input.predicates(), definitions);
  }

  private Decorrelated addPredicate(Decorrelated input, Expression predicate) {
    List<Expression> correlated = new ArrayList<>(input.predicates());
    List<Expression> local = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(input.rewrite(predicate))) {
      (PlanProperties.readsAny(conjunct, outerColumns) ? correlated : local).add(conjunct);
    }
    return new Decorrelated(Plans.filter(input.plan(), local), correlated, input.definitions());
  }

  private Optional<Decorrelated> pullThroughJoin(PlanNode.Join join, Decorrelated left) {
    if (join.type() == JoinType.INNER) {
      return pull(join.right()).map(right -> addPredicate(multiply(left, right), join.residual()));
    }
    // A SINGLE join must not see the rows that the left predicates remove: they could raise an
    // error.
    Expression condition = left.rewrite(join.residual());
    if (join.type().keepsUnmatchedRight()
        || (join.type() == JoinType.SINGLE && !left.predicates().isEmpty())
        || PlanProperties.readsAny(join.right(), outerColumns)
        || PlanProperties.readsAny(condition, outerColumns)) {
      return Optional.empty();
    }
    return Optional.of(left.withPlan(Plans.rejoin(join, left.plan(), join.right(), condition)));
  }

  static Decorrelated multiply(Decorrelated left, Decorrelated right) {
    Map<Column, Expression> definitions = new HashMap<>(left.definitions());
    definitions.putAll(right.definitions());
    return new Decorrelated(
        Plans.join(JoinType.INNER, left.plan(), right.plan(), Constant.TRUE),
        Plans.concatenate(left.predicates(), right.predicates()),
        definitions);
  }

  /** Computes those of {@code columns} whose definitions were deferred, if none is correlated. */
  private Optional<Decorrelated> restoreColumns(Decorrelated input, Set<Column> columns) {
    List<Column> deferred = columns.stream().filter(input.definitions()::containsKey).toList();
    List<Expression> expressions = deferred.stream().map(input::rewrite).toList();
    return expressions.stream().anyMatch(value -> PlanProperties.readsAny(value, outerColumns))
        ? Optional.empty()
        : Optional.of(input.withPlan(Plans.extend(input.plan(), deferred, expressions)));
  }

  private Optional<Decorrelated> groupByEqualities(
      Decorrelated input, PlanNode.Aggregate aggregate) {
    List<Column> innerColumns = input.plan().outputs();
    PlanBuilder builder = new PlanBuilder(context, input.plan());
    Set<Column> keys = new LinkedHashSet<>(aggregate.keys());
    List<Expression> predicates = new ArrayList<>();
    for (Expression predicate : input.predicates()) {
      if (!PlanProperties.readsAny(predicate, innerColumns)) {
        predicates.add(predicate);
        continue;
      }
      Optional<Comparison> equality =
          Comparison.match(predicate, outerColumns, innerColumns).filter(Comparison::isEquality);
      if (equality.isEmpty()) {
        return Optional.empty();
      }
      Column key = builder.addColumn(equality.get().inner());
      keys.add(key);
      predicates.add(equality.get().compareWith(key));
    }
    PlanNode grouped =
        new PlanNode.Aggregate(builder.getPlan(), List.copyOf(keys), aggregate.calls(), false);
    return Optional.of(new Decorrelated(grouped, predicates, Map.of()));
  }

  static Set<Column> findInputColumns(PlanNode.Aggregate aggregate) {
    Set<Column> columns = new LinkedHashSet<>(aggregate.keys());
    for (AggregateCall call : aggregate.calls()) {
      columns.addAll(call.arguments());
      Optional.ofNullable(call.filter()).ifPresent(columns::add);
      call.order().forEach(key -> columns.add(key.column()));
    }
    return columns;
  }
}
