package dev.trivet.optimizer.estimate;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.io.Futures;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions on the sample rows of one scan. */
final class ScanSample {
  /**
   * A sample has seen nearly all values of an expression once each has this many rows on average.
   */
  static final int MIN_ROWS_PER_SAMPLED_VALUE = 4;

  private final Batch sample;
  private final List<Column> columns;
  private final boolean isComplete;
  private final Map<Expression, Double> sampledCounts = new HashMap<>();

  /** {@code sample} has {@code columns}, and all rows of the table if {@code isComplete}. */
  ScanSample(Batch sample, List<Column> columns, boolean isComplete) {
    this.sample = sample;
    this.columns = columns;
    this.isComplete = isComplete;
  }

  /**
   * Returns the distinct values of an expression over this scan's columns, if the sample repeats
   * them often enough to count them, and otherwise infinity.
   */
  double countValues(Expression expression) {
    Set<Column> read = Expressions.findColumns(expression);
    if (read.isEmpty()
        || !columns.containsAll(read)
        || sample.rowCount() == 0
        || ExpressionProperties.isVolatile(expression)) {
      return Double.POSITIVE_INFINITY;
    }
    return sampledCounts.computeIfAbsent(expression, this::evaluateAndCount);
  }

  private double evaluateAndCount(Expression expression) {
    try {
      Vector values = ExpressionCompiler.evaluateSample(expression, columns, sample);
      double count =
          countDistinctValues(new Batch(sample.rowCount(), values), 0, expression.type());
      return isComplete || count * MIN_ROWS_PER_SAMPLED_VALUE <= sample.rowCount()
          ? count
          : Double.POSITIVE_INFINITY;
    } catch (TrivetException _) {
      Futures.checkInterrupted();
      // The scan's filter or a CASE may keep the failing rows from the expression.
      return Double.POSITIVE_INFINITY;
    }
  }

  /**
   * Returns the range of the sampled {@code rows}, widened by the mean gap between their values.
   */
  ColumnEstimate.@Nullable Range findRange(Column column, ColumnEstimate.Range stored, Batch rows) {
    LongVector vector = (LongVector) rows.getColumn(column.findIndex(columns));
    LongSummaryStatistics values =
        IntStream.range(0, rows.rowCount())
            .filter(row -> !vector.isNull(row))
            .mapToLong(row -> vector.values()[row])
            .summaryStatistics();
    if (values.getCount() == 0) {
      return null;
    }
    double minimum = (double) values.getMin();
    double maximum = (double) values.getMax();
    double gap = isComplete ? 0 : (maximum - minimum) / Math.max(1, rows.rowCount() - 1);
    return new ColumnEstimate.Range(
        Math.max(stored.minimum(), minimum - gap), Math.min(stored.maximum(), maximum + gap));
  }

  static double countDistinctValues(Batch rows, int index, DataType type) {
    long[] hashes = new KeyHasher(List.of(type), new int[] {index}).hash(rows);
    return (double) Arrays.stream(hashes, 0, rows.rowCount()).distinct().count();
  }

  /** Returns null if {@code predicate} fails on the sample, as a term that another guards can. */
  int @Nullable [] selectRows(Expression predicate) {
    int[] selection = IntStream.range(0, sample.rowCount()).toArray();
    if (predicate.equals(Constant.TRUE) || selection.length == 0) {
      return selection;
    }
    try {
      return Arrays.copyOf(
          selection,
          ExpressionCompiler.compileFilter(predicate, columns).select(sample, selection));
    } catch (TrivetException _) {
      Futures.checkInterrupted();
      return null;
    }
  }
}
