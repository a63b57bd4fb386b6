package dev.trivet.optimizer.estimate;

import dev.trivet.plan.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What is expected of one relation.
 *
 * @param unfilteredRowCount the row count before filters, which bounds the distinct values of a
 *     composite key
 * @param packedBits for each column that packs into words, its bits
 */
public record Estimate(
    double rowCount,
    double unfilteredRowCount,
    Map<Column, ColumnEstimate> columns,
    Map<Column, Integer> packedBits) {
  private static final double STRING_LENGTH_BYTES = 1;

  Estimate(double rowCount, double unfilteredRowCount, Map<Column, ColumnEstimate> columns) {
    this(Math.max(1, rowCount), Math.max(1, unfilteredRowCount), columns, Map.of());
  }

  /** Returns the estimate of {@code column}; one that is not known is assumed to be unique. */
  public ColumnEstimate getColumn(Column column) {
    ColumnEstimate estimate = columns.get(column);
    return estimate == null
        ? ColumnEstimate.ofDistinctCount(rowCount)
        : estimate.limitDistinctCount(rowCount);
  }

  /** Returns this relation after its filters turned out to pass {@code newRowCount} rows. */
  Estimate withRowCount(double newRowCount) {
    double factor = Math.max(1, newRowCount / rowCount);
    Map<Column, ColumnEstimate> scaled = new HashMap<>();
    columns.forEach(
        (column, estimate) ->
            scaled.put(column, estimate.multiplyRows(factor).limitDistinctCount(newRowCount)));
    return new Estimate(
        Math.max(1, newRowCount), Math.max(newRowCount, unfilteredRowCount), scaled, packedBits);
  }

  public RowSize getSize(List<Column> selected) {
    double bits = 0;
    double stringBytes = 0;
    for (Column column : selected) {
      Integer columnBits = packedBits.get(column);
      if (columnBits != null || column.type().isLong()) {
        bits += columnBits == null ? Long.SIZE : columnBits;
      } else {
        stringBytes += getColumn(column).averageLength() + STRING_LENGTH_BYTES;
      }
    }
    return new RowSize(rowCount, selected.size(), bits, stringBytes);
  }

  /** Returns how many combinations of values {@code keys} could take if there were enough rows. */
  public double countKeyCombinations(List<Column> keys) {
    double combinationCount = 1;
    Map<ColumnEstimate.Origin, Double> countsByOrigin = new HashMap<>();
    for (Column key : keys) {
      ColumnEstimate column = getColumn(key);
      double count = column.distinctCount() + (column.nullFraction() > 0 ? 1 : 0);
      if (column.origin() == null) {
        combinationCount *= count;
      } else {
        countsByOrigin.merge(column.origin(), count, (first, second) -> first * second);
      }
    }
    for (Map.Entry<ColumnEstimate.Origin, Double> entry : countsByOrigin.entrySet()) {
      combinationCount *= Math.min(entry.getValue(), entry.getKey().rowCount());
    }
    return Math.min(combinationCount, Estimator.MAX_ROW_COUNT);
  }

  /**
   * Returns the expected number of distinct values in {@code drawCount} draws from {@code
   * valueCount}.
   */
  public static double countDistinctDraws(double valueCount, double drawCount) {
    return Math.max(1, -valueCount * Math.expm1(-drawCount / valueCount));
  }
}
