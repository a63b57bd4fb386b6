package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Window;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Carries comparisons with constants across equalities: {@code a = b AND a < 5} gives {@code b <
 * 5}.
 */
final class PredicateInference {
  private PredicateInference() {}

  /**
   * Returns predicates that hold for every row of {@code node}. They may read columns that the node
   * does not emit.
   */
  static List<Expression> collectFacts(PlanNode node) {
    List<Expression> facts = new ArrayList<>();
    addFacts(node, facts);
    return facts;
  }

  /**
   * Returns the comparisons of {@code columns} that follow from {@code facts} and are not among
   * them.
   */
  static List<Expression> inferComparisons(List<Expression> facts, Set<Column> columns) {
    ColumnClasses classes = new ColumnClasses();
    for (Expression fact : facts) {
      List<Column> equal = Predicates.findEqualColumns(fact);
      if (!equal.isEmpty()) {
        classes.addEquality(equal.getFirst(), equal.getLast());
      }
    }
    Set<Expression> inferred = new LinkedHashSet<>();
    for (Expression fact : facts) {
      Column column = Predicates.findComparedColumn(fact);
      if (column != null) {
        classes.getEqualColumns(column).stream()
            .filter(columns::contains)
            .forEach(equal -> inferred.add(Expressions.substitute(fact, Map.of(column, equal))));
      }
    }
    facts.forEach(inferred::remove);
    return List.copyOf(inferred);
  }

  private static void addFacts(PlanNode node, List<Expression> facts) {
    switch (node) {
      case Scan scan -> facts.addAll(Expressions.splitConjuncts(scan.filter()));
      case Filter filter -> {
        facts.addAll(Expressions.splitConjuncts(filter.predicate()));
        addFacts(filter.input(), facts);
      }
      case Project project -> {
        addRenames(project, facts);
        addFacts(project.input(), facts);
      }
      case Join join when join.type() == JoinType.INNER -> {
        facts.addAll(Expressions.splitConjuncts(join.residual()));
        join.children().forEach(child -> addFacts(child, facts));
      }
      case Join join when join.type() != JoinType.FULL -> addFacts(join.left(), facts);
      case Aggregate _, Window _, Sort _ -> addFacts(node.children().getFirst(), facts);
      default -> {}
    }
  }

  /**
   * A renamed column may be NULL, but a comparison that holds for one name proves that it is not.
   */
  private static void addRenames(Project project, List<Expression> facts) {
    for (int index = 0; index < project.outputs().size(); index++) {
      if (project.expressions().get(index) instanceof Column source) {
        facts.add(Predicates.createEquality(project.outputs().get(index), source));
      }
    }
  }
}
