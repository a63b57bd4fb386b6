package dev.trivet.sql.planner;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Strengthens the outer joins whose NULL-extended rows a later predicate rejects. */
public final class NullRejection {
  private NullRejection() {}

  /** Strengthens the joins in {@code node}, whose rows matter only if they meet the conjuncts. */
  public static PlanNode strengthenAll(PlanNode node, List<Expression> conjuncts) {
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
        yield rebuildJoin(join, join.type(), left, right);
      }
      case Filter filter ->
          PlanTraversal.replaceInput(filter, strengthenAll(filter.input(), conjuncts));
      case Project project -> {
        Map<Column, Expression> renames =
            PredicatePullUp.addDefinitions(Decorrelated.of(project.input()), project).definitions();
        renames.values().removeIf(expression -> !(expression instanceof Column));
        List<Expression> renamed =
            conjuncts.stream().map(conjunct -> Expressions.substitute(conjunct, renames)).toList();
        yield PlanTraversal.replaceInput(project, strengthenAll(project.input(), renamed));
      }
      default -> node;
    };
  }

  /** Stops emitting the NULL-extended rows that {@code conjuncts} would drop. */
  public static Join strengthenJoin(Join join, List<Expression> conjuncts) {
    if (join.type() != JoinType.LEFT && join.type() != JoinType.FULL) {
      return join;
    }
    Expression predicate = Expressions.combineConjuncts(conjuncts);
    boolean keepsLeft = !rejectsNulls(predicate, Set.copyOf(join.right().outputs()));
    boolean keepsRight =
        join.type() == JoinType.FULL && !rejectsNulls(predicate, Set.copyOf(join.left().outputs()));
    if (keepsRight) {
      return keepsLeft ? join : swapToLeftJoin(join);
    }
    JoinType type = keepsLeft ? JoinType.LEFT : JoinType.INNER;
    return rebuildJoin(join, type, join.left(), join.right());
  }

  /** Returns whether {@code predicate} cannot be true when all of {@code columns} are NULL. */
  public static boolean rejectsNulls(Expression predicate, Set<Column> columns) {
    return switch (predicate) {
      case And and -> and.arguments().stream().anyMatch(term -> rejectsNulls(term, columns));
      case Or or -> or.arguments().stream().allMatch(term -> rejectsNulls(term, columns));
      case Call not
          when not.function().equals("not")
              && not.arguments().getFirst() instanceof Call test
              && test.function().equals("is_null") ->
          propagatesNull(test.arguments().getFirst(), columns);
      default -> propagatesNull(predicate, columns);
    };
  }

  private static boolean propagatesNull(Expression expression, Set<Column> columns) {
    return switch (expression) {
      case Column column -> columns.contains(column);
      case Constant constant -> constant.isNull();
      case Cast cast -> propagatesNull(cast.argument(), columns);
      case InList in -> !in.values().isEmpty() && propagatesNull(in.argument(), columns);
      case Call call ->
          ExpressionProperties.isStrict(call)
              && call.arguments().stream().anyMatch(argument -> propagatesNull(argument, columns));
      default -> false;
    };
  }

  /** Returns a LEFT join that keeps the unmatched right rows of {@code join}. */
  static Join swapToLeftJoin(Join join) {
    return rebuildJoin(join, JoinType.LEFT, join.right(), join.left());
  }

  static Join rebuildJoin(Join join, JoinType type, PlanNode left, PlanNode right) {
    return new Join(
        0,
        type,
        left,
        right,
        List.of(),
        join.residual(),
        join.outputs(),
        join.mark(),
        List.of(),
        Join.NO_MEMORY_LIMIT);
  }
}
