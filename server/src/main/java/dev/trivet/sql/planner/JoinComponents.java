package dev.trivet.sql.planner;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Splits a tree of joins into the parts that equalities connect. It omits each operator that needs
 * the cross product of two parts, so the product of all parts has at least the tree's rows.
 */
final class JoinComponents {
  private final List<PlanNode> components = new ArrayList<>();

  /** Each tries to add one operator to the components, and returns whether it has. */
  private final List<BooleanSupplier> pendingSteps = new ArrayList<>();

  private JoinComponents() {}

  /** {@code plan} must be repeatable. */
  static List<PlanNode> splitPlan(PlanNode plan) {
    JoinComponents split = new JoinComponents();
    split.collectSteps(plan);
    Iterator<BooleanSupplier> steps = split.pendingSteps.iterator();
    while (steps.hasNext()) {
      if (steps.next().getAsBoolean()) {
        steps.remove();
        steps = split.pendingSteps.iterator();
      }
    }
    return split.components;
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
      case PlanNode.Join join
          when !join.type().keepsUnmatchedRight()
              && join.type() != JoinType.SINGLE
              && !ExpressionProperties.canFail(join.residual()) -> {
        collectSteps(join.left());
        Set<Column> columns = Expressions.findColumns(join.residual());
        join.right().outputs().forEach(columns::remove);
        pendingSteps.add(
            () ->
                tryApply(columns, left -> Plans.rejoin(join, left, join.right(), join.residual())));
      }
      default -> components.add(node);
    }
  }

  private void addConjuncts(Expression predicate) {
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      pendingSteps.add(
          () ->
              tryApply(
                      Expressions.findColumns(conjunct),
                      input -> new PlanNode.Filter(input, conjunct))
                  || tryJoin(conjunct));
    }
  }

  private boolean tryApply(Collection<Column> columns, UnaryOperator<PlanNode> operator) {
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
