package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

  /**
   * Returns an anti join with the outputs of a LEFT {@code join} whose matches {@code conjuncts}
   * all drop, or null.
   */
  static @Nullable PlanNode findAntiJoin(Join join, List<Expression> conjuncts) {
    List<Column> rightColumns = join.right().outputs();
    if (join.type() != JoinType.LEFT
        || rightColumns.stream()
            .noneMatch(
                column ->
                    conjuncts.contains(Predicates.createNullTest(column))
                        && (Predicates.rejectsNulls(join.residual(), Set.of(column))
                            || !PlanNodes.isNullable(join.right(), column)))) {
      return null;
    }
    return PlanNodes.selectUnmatchedRows(join);
  }

  /**
   * Returns the {@code conjuncts} on the merged keys of a FULL join, as {@code USING} makes them,
   * over the keys of the input with {@code columns}. A row and its matches have the same merged
   * key, so they pass or fail together.
   */
  static List<Expression> restrictMergedKeys(
      List<Expression> conjuncts, List<Expression> condition, Set<Column> columns) {
    Map<Expression, Expression> keys = new HashMap<>();
    for (Expression equality : condition) {
      List<Column> pair = Predicates.findEqualColumns(equality);
      if (!pair.isEmpty()
          && pair.getFirst().type().isCanonical()
          && columns.contains(pair.getFirst()) != columns.contains(pair.getLast())) {
        Column own = columns.contains(pair.getFirst()) ? pair.getFirst() : pair.getLast();
        keys.put(new Coalesce(List.copyOf(pair)), own);
        keys.put(new Coalesce(List.copyOf(pair.reversed())), own);
      }
    }
    return conjuncts.stream()
        .filter(
            conjunct ->
                Predicates.canEvaluateEarly(conjunct) && readsOnlyKeys(conjunct, keys.keySet()))
        .map(conjunct -> replaceKeys(conjunct, keys))
        .toList();
  }

  private static boolean readsOnlyKeys(Expression expression, Set<Expression> keys) {
    return keys.contains(expression)
        || (!(expression instanceof Column)
            && Expressions.getChildren(expression).stream()
                .allMatch(child -> readsOnlyKeys(child, keys)));
  }

  private static Expression replaceKeys(Expression expression, Map<Expression, Expression> keys) {
    Expression key = keys.get(expression);
    return key != null
        ? key
        : Expressions.mapChildren(expression, child -> replaceKeys(child, keys));
  }
}
