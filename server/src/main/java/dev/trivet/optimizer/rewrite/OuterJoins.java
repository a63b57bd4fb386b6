package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns outer joins into inner joins where possible, because those can be reordered freely. */
final class OuterJoins {
  private OuterJoins() {}

  /** Strengthens the joins in {@code node}, whose rows matter only if they meet the conjuncts. */
  static PlanNode strengthenAll(PlanNode node, List<Expression> conjuncts) {
    if (conjuncts.isEmpty()) {
      return node;
    }
    return switch (node) {
      case Join original -> {
        Join join = strengthenJoin(original, conjuncts);
        PlanNode left =
            join.type().keepsUnmatchedRight() ? join.left() : strengthenAll(join.left(), conjuncts);
        PlanNode right =
            join.type() == JoinType.INNER ? strengthenAll(join.right(), conjuncts) : join.right();
        yield PlanNodes.createJoin(
            join.type(), left, right, join.residual(), join.outputs(), join.mark());
      }
      case Filter filter ->
          PlanNodes.replaceInput(filter, strengthenAll(filter.input(), conjuncts));
      case Project project -> {
        Map<Column, Expression> renames =
            PlanNodes.mapByIndex(project.outputs(), project.expressions());
        renames.values().removeIf(expression -> !(expression instanceof Column));
        List<Expression> renamed =
            conjuncts.stream().map(conjunct -> Expressions.substitute(conjunct, renames)).toList();
        yield PlanNodes.replaceInput(project, strengthenAll(project.input(), renamed));
      }
      default -> node;
    };
  }

  /** Stops emitting the NULL-extended rows that {@code conjuncts} would drop. */
  static Join strengthenJoin(Join join, List<Expression> conjuncts) {
    if (join.type() != JoinType.LEFT && join.type() != JoinType.FULL) {
      return join;
    }
    Expression predicate = Expressions.combineConjuncts(conjuncts);
    boolean keepsLeft = !Predicates.rejectsNulls(predicate, Set.copyOf(join.right().outputs()));
    boolean keepsRight =
        join.type() == JoinType.FULL
            && !Predicates.rejectsNulls(predicate, Set.copyOf(join.left().outputs()));
    if (keepsRight) {
      return keepsLeft
          ? join
          : PlanNodes.createJoin(
              JoinType.LEFT, join.right(), join.left(), join.residual(), join.outputs(), null);
    }
    JoinType type = keepsLeft ? JoinType.LEFT : JoinType.INNER;
    return PlanNodes.createJoin(
        type, join.left(), join.right(), join.residual(), join.outputs(), null);
  }
}
