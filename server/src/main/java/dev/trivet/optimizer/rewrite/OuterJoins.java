package dev.trivet.optimizer.rewrite;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.sql.planner.NullRejection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives anti joins and restrictions of inputs from the predicates above an outer join. */
final class OuterJoins {
  private OuterJoins() {}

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
                        && (NullRejection.rejectsNulls(join.residual(), Set.of(column))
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
