package dev.trivet.optimizer.estimate;

import static java.util.Objects.requireNonNull;

import dev.trivet.plan.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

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
    int stringCount = 0;
    for (Column column : selected) {
      Integer columnBits = packedBits.get(column);
      if (columnBits != null || column.type().isLong()) {
        bits += columnBits == null ? Long.SIZE : columnBits;
      } else {
        stringBytes += getColumn(column).averageLength() + STRING_LENGTH_BYTES;
        stringCount++;
      }
    }
    return new RowSize(rowCount, selected.size(), bits, stringBytes, stringCount);
  }

  /** Returns how many combinations of values {@code keys} could take if there were enough rows. */
  public double countKeyCombinations(List<Column> keys) {
    double combinationCount = 1;
    Map<ScanEstimator, List<ColumnEstimate>> columnsByScan = new LinkedHashMap<>();
    for (Column key : keys) {
      ColumnEstimate column = getColumn(key);
      if (column.origin() == null) {
        combinationCount *= column.countGroups();
      } else {
        columnsByScan.computeIfAbsent(column.origin().scan(), _ -> new ArrayList<>()).add(column);
      }
    }
    Map<ScanEstimator, Double> counts = new LinkedHashMap<>();
    columnsByScan.forEach(
        (scan, scanColumns) -> counts.put(scan, countScanCombinations(scanColumns)));
    columnsByScan.values().stream()
        .map(scanColumns -> requireNonNull(scanColumns.getFirst().origin()))
        .sorted(Comparator.comparingDouble(ColumnEstimate.Origin::rowCount))
        .forEach(origin -> mergeDeterminedCounts(origin, counts));
    for (double count : counts.values()) {
      combinationCount *= count;
    }
    return Math.min(combinationCount, Estimator.MAX_ROW_COUNT);
  }

  private static void mergeDeterminedCounts(
      ColumnEstimate.Origin origin, Map<ScanEstimator, Double> counts) {
    for (ScanEstimator determined : origin.determinedScans()) {
      Double count = counts.containsKey(origin.scan()) ? counts.remove(determined) : null;
      if (count != null) {
        counts.merge(
            origin.scan(), count, (own, other) -> Math.min(origin.rowCount(), own * other));
      }
    }
  }

  private static double countScanCombinations(List<ColumnEstimate> scanColumns) {
    List<ColumnEstimate.Origin> origins =
        scanColumns.stream().map(column -> requireNonNull(column.origin())).toList();
    double count =
        Math.min(
            origins.getFirst().rowCount(),
            scanColumns.stream()
                .mapToDouble(ColumnEstimate::countGroups)
                .reduce(1, (first, second) -> first * second));
    return origins.size() == 1
        ? count
        : Math.min(
            count,
            origins
                .getFirst()
                .scan()
                .countSampledCombinations(
                    origins.stream()
                        .map(ColumnEstimate.Origin::column)
                        .collect(Collectors.toSet())));
  }

  /**
   * Returns the part of the rows that the most frequent value of {@code keys} has, NULL included.
   */
  public double findLargestFraction(List<Column> keys) {
    double fraction = 1;
    Map<ScanEstimator, Double> scanFractions = new LinkedHashMap<>();
    for (Column key : keys) {
      ColumnEstimate column = getColumn(key);
      ColumnEstimate.Origin origin = column.origin();
      double keyFraction = Math.max(column.nullFraction(), column.getLargestFraction());
      if (origin == null) {
        fraction *= keyFraction;
      } else {
        double product = keyFraction * scanFractions.getOrDefault(origin.scan(), 1.0);
        scanFractions.put(origin.scan(), Math.max(origin.hotRowFraction(), product));
      }
    }
    for (double scanFraction : scanFractions.values()) {
      fraction *= scanFraction;
    }
    return Math.max(fraction, 1 / Math.min(rowCount, countKeyCombinations(keys)));
  }

  /**
   * Returns the expected number of distinct values in {@code drawCount} draws from {@code
   * valueCount}.
   */
  public static double countDistinctDraws(double valueCount, double drawCount) {
    return Math.max(1, -valueCount * Math.expm1(-drawCount / valueCount));
  }
}
