package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;

/** An executable predicate. It reuses its buffers, so only one thread may use it. */
public interface CompiledFilter {
  /**
   * Writes the rows for which the predicate is true to {@code selection} in ascending order, and
   * returns their count. {@code selection} must have room for every row of {@code batch}.
   */
  int select(Batch batch, int[] selection);
}
