package dev.trivet.expression;

import dev.trivet.columnar.Batch;

/** An executable predicate. It reuses its buffers, so only one thread may use it. */
public interface CompiledFilter {
  /**
   * Writes the rows for which the predicate is true to {@code selection} in ascending order, and
   * returns their count. {@code selection} must have room for every row of {@code batch}.
   */
  default int select(Batch batch, int[] selection) {
    int rowCount = batch.rowCount();
    return rowCount == 0 ? 0 : refine(batch, Selections.selectAll(selection, rowCount), rowCount);
  }

  /**
   * Like {@link #select}, but tests only the first {@code count} rows of {@code selection}, which
   * must be ascending, and compacts them in place.
   */
  int refine(Batch batch, int[] selection, int count);
}
