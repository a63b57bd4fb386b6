package dev.trivet.sql.planner;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Splits a tree of inner joins into the components that its equalities connect. It omits each
 * operator that needs the cross product of two large components, and so can only add rows.
 */
final class JoinComponents {
  private final List<PlanNode> components = new ArrayList<>();

  /** Each tries to add one operator to the components, and returns whether it has. */
  private final List<BooleanSupplier> pendingSteps = new ArrayList<>();

  private final List<Expression> pendingConjuncts = new ArrayList<>();
  private boolean allowsProducts;

  private JoinComponents() {}

  /**
   * Returns the component of the repeatable {@code plan} that has {@code columns}, with at least
   * those of its rows that are part of a row of {@code plan}.
   */
  static PlanNode reduceToComponent(PlanContext context, PlanNode plan, Set<Column> columns) {
    JoinComponents split = new JoinComponents();
    split.collectSteps(plan);
    boolean hasProgress = true;
    while (hasProgress) {
      hasProgress = split.tryNextStep(false) || split.tryNextStep(true);
    }
    int index = split.findComponentIndex(columns);
    return index < 0 ? plan : split.requireMatches(context, split.components.remove(index));
  }

  /** Keeps those of {@code rows} that have a match in each of the other components. */
  private PlanNode requireMatches(PlanContext context, PlanNode rows) {
    PlanNode matched = rows;
    for (PlanNode component : components) {
      PlanNode pairs = Plans.join(JoinType.INNER, rows, component, Constant.TRUE);
      List<Expression> tests =
          pendingConjuncts.stream().filter(term -> PlanProperties.readsOnly(term, pairs)).toList();
      PlanNode candidates =
          tests.isEmpty() ? Plans.reduceToExistence(context, component) : component;
      matched = Plans.join(JoinType.SEMI, matched, candidates, Expressions.combineConjuncts(tests));
    }
    return matched;
  }

  private boolean tryNextStep(boolean mayJoinAllPairs) {
    allowsProducts = mayJoinAllPairs;
    for (Iterator<BooleanSupplier> steps = pendingSteps.iterator(); steps.hasNext(); ) {
      if (steps.next().getAsBoolean()) {
        steps.remove();
        return true;
      }
    }
    return false;
  }

  /** Joins the components of {@code columns}, if at most one has several rows. */
  private void multiplyComponents(Collection<Column> columns) {
    List<PlanNode> factors =
        components.stream()
            .filter(component -> !Collections.disjoint(component.outputs(), columns))
            .toList();
    if (factors.stream().filter(factor -> !PlanProperties.hasAtMostOneRow(factor)).count() > 1) {
      return;
    }
    factors.stream()
        .reduce((left, right) -> Plans.join(JoinType.INNER, left, right, Constant.TRUE))
        .filter(product -> product.outputs().containsAll(columns))
        .ifPresent(
            product -> {
              components.removeAll(factors);
              components.add(product);
            });
  }

  /** An operator that can fail keeps its input, so that it sees no further row. */
  private void collectSteps(PlanNode node) {
    switch (node) {
      case PlanNode.Filter filter -> {
        collectSteps(filter.input());
        addConjuncts(filter.predicate());
      }
      case PlanNode.Project project
          when project.expressions().stream().noneMatch(ExpressionProperties::canFail) -> {
        collectSteps(project.input());
        for (int index = 0; index < project.outputs().size(); index++) {
          Column column = project.outputs().get(index);
          Expression value = project.expressions().get(index);
          if (!column.equals(value)) {
            pendingSteps.add(
                () ->
                    tryApply(
                        Expressions.findColumns(value),
                        input -> Plans.extend(input, List.of(column), List.of(value))));
          }
        }
      }
      case PlanNode.Join join when join.type() == JoinType.INNER -> {
        join.children().forEach(this::collectSteps);
        addConjuncts(join.residual());
      }
      default -> components.add(node);
    }
  }

  private void addConjuncts(Expression predicate) {
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      pendingConjuncts.add(conjunct);
      pendingSteps.add(() -> tryAddConjunct(conjunct) && pendingConjuncts.remove(conjunct));
    }
  }

  private boolean tryAddConjunct(Expression conjunct) {
    return tryApply(
            Expressions.findColumns(conjunct), input -> new PlanNode.Filter(input, conjunct))
        || tryJoin(conjunct);
  }

  private boolean tryApply(Collection<Column> columns, UnaryOperator<PlanNode> operator) {
    if (allowsProducts) {
      multiplyComponents(columns);
    }
    int index = findComponentIndex(columns);
    if (index >= 0) {
      components.set(index, operator.apply(components.get(index)));
    }
    return index >= 0;
  }

  private boolean tryJoin(Expression conjunct) {
    if (!(conjunct instanceof Expression.Call call)
        || !List.of("=", "is_not_distinct_from").contains(call.function())) {
      return false;
    }
    int leftIndex = findComponentIndex(Expressions.findColumns(call.arguments().getFirst()));
    int rightIndex = findComponentIndex(Expressions.findColumns(call.arguments().getLast()));
    if (leftIndex < 0 || rightIndex < 0) {
      return false;
    }
    components.set(
        leftIndex,
        Plans.join(JoinType.INNER, components.get(leftIndex), components.get(rightIndex), call));
    components.remove(rightIndex);
    return true;
  }

  private int findComponentIndex(Collection<Column> columns) {
    return IntStream.range(0, components.size())
        .filter(index -> components.get(index).outputs().containsAll(columns))
        .findFirst()
        .orElse(-1);
  }
}
