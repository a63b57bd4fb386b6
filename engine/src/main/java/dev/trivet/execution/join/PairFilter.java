package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.expression.CompiledFilter;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode.JoinKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks what equal key codes do not prove: hashed keys other than plain strings, and the residual
 * condition.
 */
final class PairFilter {
  private final PairProjector projector;
  private final CompiledFilter filter;
  private int[] selection = new int[0];
  private int matchCount;

  private PairFilter(JoinSpec spec, JoinTable table, Expression condition) {
    List<Column> columns = List.copyOf(Expressions.findColumns(condition));
    projector = new PairProjector(spec, table, columns);
    filter = ExpressionCompiler.compileFilter(condition, columns);
  }

  /** Returns the join's filter, or null if it has nothing to check. */
  static @Nullable PairFilter create(JoinSpec spec, JoinTable table) {
    List<Expression> conjuncts = new ArrayList<>();
    for (JoinKey key : spec.expressionKeys) {
      String function = key.nullSafe() ? "is_not_distinct_from" : "=";
      conjuncts.add(new Call(function, List.of(key.left(), key.right()), DataType.BOOLEAN));
    }
    conjuncts.addAll(Expressions.splitConjuncts(spec.join.residual()));
    return conjuncts.isEmpty()
        ? null
        : new PairFilter(spec, table, Expressions.combineConjuncts(conjuncts));
  }

  /** Moves the matching pairs to the front of both arrays, and returns their number. */
  int retainMatches(Batch probe, int[] probeRows, int[] buildRows, int count, boolean isIdentity) {
    if (selection.length < count) {
      selection = new int[probeRows.length];
    }
    matchCount = 0;
    projector.project(
        probe,
        isIdentity ? null : probeRows,
        buildRows,
        count,
        /* mayBeMissing= */ false,
        (pairs, start) -> {
          int selectedCount = filter.select(pairs, selection);
          for (int i = 0; i < selectedCount; i++) {
            probeRows[matchCount + i] = probeRows[start + selection[i]];
            buildRows[matchCount + i] = buildRows[start + selection[i]];
          }
          matchCount += selectedCount;
        });
    return matchCount;
  }
}
