package dev.trivet.optimizer.skew;

import static dev.trivet.optimizer.skew.Terms.applyFunction;

import dev.trivet.columnar.DataType;
import dev.trivet.optimizer.estimate.ColumnEstimate;
import dev.trivet.optimizer.estimate.Estimate;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions that are too large for one lane.
 *
 * @param laneCount the lanes of all workers
 * @param isForced whether partitions of any size count as large
 */
record SkewDetector(Estimator estimator, int laneCount, boolean isForced) {
  /** Below this, one lane sorts the rows faster than a second fragment can start. */
  static final double MIN_ROW_COUNT = 200_000;

  /** A rewrite about doubles the work, so a partition must have this many lanes' shares. */
  private static final double MIN_LANE_SHARES = 2;

  /** Up to this many partitions are all treated as large if one is. */
  private static final int MAX_PARTITION_COUNT = 1024;

  /**
   * With this many rows of each partition on each lane, joining the partitions' totals costs less
   * than a sort.
   */
  private static final double MIN_LANE_ROWS_PER_PARTITION = 10;

  boolean hasFewPartitions(PlanNode input, List<Column> keys) {
    return estimator.estimate(input).rowCount()
        >= laneCount
            * Math.max(
                MIN_ROW_COUNT,
                MIN_LANE_ROWS_PER_PARTITION * estimator.countKeyCombinations(input, keys));
  }

  boolean hasLargePartition(PlanNode input, List<Column> keys) {
    Estimate rows = estimator.estimate(input);
    return isForced || rows.findLargestFraction(keys) >= getMinFraction(rows);
  }

  /**
   * Returns expressions that number the hot values of some keys and are NULL for their other
   * values, by key. The result is empty if the partitions are so few that all count as large, and
   * null if they are many and the hot values are unknown.
   */
  @Nullable Map<Column, Expression> numberHotValues(PlanNode input, List<Column> keys) {
    Estimate rows = estimator.estimate(input);
    if (!isForced && estimator.countKeyCombinations(input, keys) <= MAX_PARTITION_COUNT) {
      return Map.of();
    }
    double minFraction = isForced ? 0.1 : getMinFraction(rows);
    Map<Column, Expression> numbers = new LinkedHashMap<>();
    for (Column key : keys) {
      ColumnEstimate column = rows.getColumn(key);
      List<Expression> conditions = new ArrayList<>();
      if (column.nullFraction() >= minFraction) {
        conditions.add(new Call("is_null", List.of(key), DataType.BOOLEAN));
      }
      column.frequentValues().stream()
          .filter(
              value ->
                  value.fraction() >= minFraction
                      && (key.type().isOrderedLong() || key.type().isString()))
          .forEach(
              value ->
                  conditions.add(
                      applyFunction(
                          "=",
                          key,
                          new Constant(
                              key.type(), value.value().longValue(), value.value().bytesValue()))));
      if (!conditions.isEmpty()) {
        List<Expression> results =
            LongStream.range(0, conditions.size())
                .<Expression>mapToObj(Terms::createBigint)
                .toList();
        numbers.put(key, new Case(conditions, results, Constant.ofNull(DataType.BIGINT)));
      }
    }
    return numbers.isEmpty() && !isForced ? null : numbers;
  }

  private double getMinFraction(Estimate rows) {
    return Math.max(MIN_ROW_COUNT / rows.rowCount(), MIN_LANE_SHARES / laneCount);
  }
}
