package dev.trivet.expression;

import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import java.util.List;

/** Decides whether a predicate may be true for a row within given column ranges. */
public final class RangeAnalyzer {
  public RangeAnalyzer(Expression predicate, List<Column> columns) {}

  /** Takes the bounds of each column's non-NULL values; ignores those of non-ordered-long types. */
  public boolean mayMatch(long[] minimums, long[] maximums) {
    return true;
  }
}
