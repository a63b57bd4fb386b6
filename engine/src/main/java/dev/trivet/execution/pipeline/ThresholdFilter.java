package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.LongVector;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.plan.Column;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.storage.scan.ScanFilter;
import java.util.List;

/** Drops the rows whose bound is below a {@link TopThreshold}. A NULL bound always passes. */
final class ThresholdFilter implements ScanFilter {
  private final TopThreshold threshold;
  private final Expression bound;
  private final List<Column> columns;
  private final int[] columnIndexes;
  private final CompiledExpression evaluator;
  private final boolean skipsPages;

  /**
   * Creates a filter of rows with {@code inputColumns}.
   *
   * @param isNullable whether any column of the bound is
   */
  ThresholdFilter(
      TopThreshold threshold, Expression bound, List<Column> inputColumns, boolean isNullable) {
    this.threshold = threshold;
    this.bound = bound;
    columns = List.copyOf(Expressions.findColumns(bound));
    columnIndexes = Column.findIndexes(columns, inputColumns);
    evaluator = ExpressionCompiler.compile(bound, columns);
    skipsPages = !(isNullable && threshold.bounds.key().nullsFirst());
  }

  @Override
  public int[] getColumnIndexes() {
    return columnIndexes;
  }

  @Override
  public boolean mayMatch(long[] minimums, long[] maximums) {
    long minimumScore = threshold.getThreshold();
    if (!skipsPages || minimumScore == Long.MIN_VALUE) {
      return true;
    }
    Domain range =
        Domains.infer(
            bound,
            column -> {
              int index = columns.indexOf(column);
              return Domain.ofRange(true, minimums[index], maximums[index]);
            });
    long mask = threshold.getScoreMask();
    return Math.max(range.minimum() ^ mask, range.maximum() ^ mask) >= minimumScore;
  }

  @Override
  public int select(Batch input, int[] selection) {
    LongVector bounds = (LongVector) evaluator.evaluate(input);
    long[] values = bounds.values();
    boolean[] nulls = bounds.nulls();
    long mask = threshold.getScoreMask();
    long minimumScore = threshold.getThreshold();
    int count = 0;
    for (int row = 0; row < input.rowCount(); row++) {
      selection[count] = row;
      count += (values[row] ^ mask) >= minimumScore || (nulls != null && nulls[row]) ? 1 : 0;
    }
    return count;
  }

  @Override
  public boolean isOptional() {
    return true;
  }

  @Override
  public boolean isPure() {
    return !ExpressionProperties.canFail(bound) && !ExpressionProperties.isVolatile(bound);
  }
}
