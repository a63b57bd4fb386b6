package dev.trivet.optimizer.rewrite;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Unary;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.PlanNode.Window;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Moves each conjunct as close to the scans as it can go. Every node keeps its outputs. */
public final class PredicatePushdown {
  private final RuleContext context;
  private final SharedRewrites sharedRewrites = new SharedRewrites();

  /** An instance serves one plan. */
  public PredicatePushdown(RuleContext context) {
    this.context = context;
  }

  public static PlanNode pushPredicates(PlanNode root, RuleContext context) {
    return new PredicatePushdown(context).push(root, List.of());
  }

  RuleContext getContext() {
    return context;
  }

  /** Returns a plan for the rows of {@code node} that satisfy {@code predicates}. */
  public PlanNode push(PlanNode node, List<Expression> predicates) {
    TimeSlice.checkpoint();
    List<Expression> conjuncts = Predicates.normalize(predicates);
    if (conjuncts.stream().anyMatch(Predicates::isNeverTrue)) {
      return new Values(node.outputs(), List.of());
    }
    return switch (node) {
      case Scan scan -> pushIntoScan(scan, conjuncts);
      case Filter filter ->
          push(filter.input(), PlanNodes.concat(List.of(filter.predicate()), conjuncts));
      case Project project -> pushThroughProject(project, conjuncts);
      case Join join -> JoinPushdown.push(this, join, conjuncts);
      case Union union -> pushThroughUnion(union, conjuncts);
      case Aggregate aggregate -> pushThroughGroups(aggregate, aggregate.keys(), conjuncts);
      case Window window -> pushThroughGroups(window, window.partitionKeys(), conjuncts);
      case Sort sort when !PlanNodes.dropsRows(sort) ->
          PlanNodes.replaceInput(sort, push(sort.input(), conjuncts));
      default ->
          PlanNodes.createFilter(
              sharedRewrites.mapChildren(node, child -> push(child, List.of())), conjuncts);
    };
  }

  /** Removes and returns the conjuncts that read only {@code columns} and are not volatile. */
  static List<Expression> extractMovable(List<Expression> conjuncts, Set<Column> columns) {
    List<Expression> movable =
        conjuncts.stream().filter(conjunct -> Predicates.canMoveTo(conjunct, columns)).toList();
    conjuncts.removeAll(Set.copyOf(movable));
    return movable;
  }

  private static PlanNode pushIntoScan(Scan scan, List<Expression> conjuncts) {
    List<Expression> movable = extractMovable(conjuncts, Set.copyOf(scan.outputs()));
    List<Expression> filter =
        Predicates.normalize(PlanNodes.concat(List.of(scan.filter()), movable));
    return PlanNodes.createFilter(
        PlanNodes.replaceFilter(scan, Expressions.combineConjuncts(filter)), conjuncts);
  }

  private PlanNode pushThroughProject(Project project, List<Expression> conjuncts) {
    Map<Column, Expression> definitions =
        PlanNodes.mapByIndex(project.outputs(), project.expressions());
    definitions.values().removeIf(ExpressionProperties::isVolatile);
    List<Expression> movable =
        PlanNodes.substituteAll(extractMovable(conjuncts, definitions.keySet()), definitions);
    return PlanNodes.createFilter(
        PlanNodes.replaceInput(project, push(project.input(), movable)), conjuncts);
  }

  private PlanNode pushThroughUnion(Union union, List<Expression> conjuncts) {
    return PlanNodes.mapChildren(
        union,
        child ->
            push(
                child,
                PlanNodes.substituteAll(
                    conjuncts, PlanNodes.mapByIndex(union.outputs(), child.outputs()))));
  }

  /**
   * A predicate on the keys keeps or drops whole groups, unless it tells equal values apart.
   * Without keys, an empty input is a group.
   */
  private PlanNode pushThroughGroups(Unary node, List<Column> keys, List<Expression> conjuncts) {
    List<Expression> movable =
        conjuncts.stream()
            .filter(conjunct -> !keys.isEmpty() && Predicates.canMoveTo(conjunct, Set.copyOf(keys)))
            .filter(conjunct -> !Predicates.distinguishesEqualValues(conjunct))
            .toList();
    conjuncts.removeAll(Set.copyOf(movable));
    return PlanNodes.createFilter(
        PlanNodes.replaceInput(node, push(node.input(), movable)), conjuncts);
  }
}
