package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.FlagSelector;
import dev.trivet.columnar.LongVector;
import dev.trivet.execution.remote.ScoreFilter;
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
final class ThresholdFilter implements ScanFilter, ScoreFilter {
  /** After this many accepted pages in a row, only one page in as many is tested by arithmetic. */
  private static final int PAGE_TEST_INTERVAL = 16;

  /** If more rows pass, copying them costs more than the others would. */
  private static final double MAX_PASS_FRACTION = 0.8;

  private final TopThreshold threshold;
  private final Expression bound;
  private final List<Column> columns;
  private final int[] columnIndexes;
  private final CompiledExpression evaluator;
  private final boolean skipsPages;
  private final FlagSelector selector = new FlagSelector();
  private long acceptedPageCount;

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
    if (++acceptedPageCount > PAGE_TEST_INTERVAL
        && acceptedPageCount % PAGE_TEST_INTERVAL != 0
        && columns.size() > 1) {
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
    boolean mayMatch = Math.max(range.minimum() ^ mask, range.maximum() ^ mask) >= minimumScore;
    acceptedPageCount = mayMatch ? acceptedPageCount : 0;
    return mayMatch;
  }

  @Override
  public int select(Batch input, int[] selection) {
    LongVector bounds = (LongVector) evaluator.evaluate(input);
    int rowCount = input.rowCount();
    byte[] flags = selector.getFlags(rowCount);
    flagScores(
        bounds.values(), threshold.getScoreMask(), threshold.getThreshold(), flags, rowCount);
    boolean[] nulls = bounds.nulls();
    if (nulls != null) {
      for (int row = 0; row < rowCount; row++) {
        flags[row] |= (byte) (nulls[row] ? 1 : 0);
      }
    }
    int count = selector.selectRows(rowCount, selection);
    if (count <= MAX_PASS_FRACTION * rowCount || count == rowCount) {
      return count;
    }
    for (int row = 0; row < rowCount; row++) {
      selection[row] = row;
    }
    return rowCount;
  }

  @Override
  public boolean hasThreshold() {
    return threshold.getThreshold() > Long.MIN_VALUE;
  }

  @Override
  public ScoredRow findBestRow(Batch input) {
    LongVector bounds = (LongVector) evaluator.evaluate(input);
    long[] values = bounds.values();
    long mask = threshold.getScoreMask();
    long bestScore = Long.MIN_VALUE;
    int bestRow = 0;
    for (int row = 0, rowCount = input.rowCount(); row < rowCount; row++) {
      if ((values[row] ^ mask) > bestScore && !bounds.isNull(row)) {
        bestScore = values[row] ^ mask;
        bestRow = row;
      }
    }
    return new ScoredRow(bestRow, bestScore);
  }

  @Override
  public boolean isOptional() {
    return true;
  }

  @Override
  public boolean isPure() {
    return !ExpressionProperties.canFail(bound) && !ExpressionProperties.isVolatile(bound);
  }

  private static void flagScores(
      long[] values, long mask, long minimumScore, byte[] flags, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long score = values[row] ^ mask;
      long difference = score - minimumScore;
      // An overflow inverts the sign of the difference.
      long sign = difference ^ ((score ^ minimumScore) & (score ^ difference));
      flags[row] = (byte) (~sign >>> (Long.SIZE - 1));
    }
  }
}
