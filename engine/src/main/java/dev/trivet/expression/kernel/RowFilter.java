package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;

/** One term of a {@link CompiledFilter}, or a condition within an expression. */
public interface RowFilter {
  /**
   * Tests the first {@code count} rows of {@code selection}, which must be ascending, compacts
   * those for which the predicate is true in place, and returns their count.
   */
  int refine(Batch batch, int[] selection, int count);
}
