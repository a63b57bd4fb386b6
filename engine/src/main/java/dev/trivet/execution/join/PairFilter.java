package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.kernel.CompiledFilter;
import dev.trivet.io.WorkMeter;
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

  private PairFilter(JoinSpec spec, JoinTable table) {
    projector = new PairProjector(spec, table, spec.conditionSources);
    filter = ExpressionCompiler.compileFilter(spec.condition, spec.conditionSources.columns);
  }

  /** Returns the join's filter, or null if it has nothing to check. */
  static @Nullable PairFilter create(JoinSpec spec, JoinTable table) {
    return spec.hasCondition ? new PairFilter(spec, table) : null;
  }

  /** Moves pair {@code source + selection[i]} to {@code target + i}, which must not follow it. */
  static void movePairs(
      int[] selection, int count, int source, int target, int[] probeRows, int[] buildRows) {
    for (int i = 0; i < count; i++) {
      int index = source + selection[i];
      probeRows[target + i] = probeRows[index];
      buildRows[target + i] = buildRows[index];
    }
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
          movePairs(selection, selectedCount, start, matchCount, probeRows, buildRows);
          matchCount += selectedCount;
        });
    WorkMeter.getCurrent().addComparedPairs(count);
    return matchCount;
  }
}
