package dev.trivet.optimizer.skew;

import static dev.trivet.optimizer.rewrite.Terms.applyFunction;
import static dev.trivet.optimizer.rewrite.Terms.createBigint;
import static dev.trivet.optimizer.rewrite.Terms.createChoice;
import static dev.trivet.plan.Expressions.getPhysicalValue;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.expression.value.Constants;
import dev.trivet.optimizer.estimate.ColumnEstimate;
import dev.trivet.plan.Column;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Intrinsic;
import dev.trivet.sql.planner.Conditions;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Cuts the values of a sort key into ranges. */
final class SortRanges {
  private static final int MANTISSA_BITS = 52;

  /** Each bound is a constant of the plan. */
  private static final int MAX_SAMPLED_RANGE_COUNT = 256;

  /** Most amounts lie within a factor of 2 to the power of 2 to this power. */
  private static final int EXPONENT_BITS = 3;

  private static final Constant MAX_MAGNITUDE = Constants.ofDecimal(BigDecimal.TEN.pow(37));

  private SortRanges() {}

  /**
   * Returns a non-decreasing function of {@code key} with about {@code rangeCount} values, which is
   * NULL exactly where the key is. Returns null unless the key is a number, a point in time or a
   * stored column.
   */
  static @Nullable Expression createRangeExpression(
      Column key, Domain domain, ColumnEstimate estimate, int rangeCount) {
    DataType type = key.type();
    if (type.isOrderedLong()) {
      ColumnEstimate.Range range = estimate.range();
      if (range == null && domain.minimum() == Domains.getTypeDomain(type).minimum()) {
        return createLogarithmicRange(new Cast(getPhysicalValue(key), DataType.DOUBLE), rangeCount);
      }
      double length =
          range == null
              ? (double) domain.maximum() - (double) domain.minimum()
              : range.maximum() - range.minimum();
      return applyFunction(
          Intrinsic.DIVIDE,
          getPhysicalValue(key),
          createBigint((long) Math.max(1, length / rangeCount + 1)));
    }
    return switch (type.kind()) {
      case DOUBLE, NUMERIC -> createLogarithmicRange(key, rangeCount);
      case REAL, DECIMAL -> createLogarithmicRange(new Cast(key, DataType.DOUBLE), rangeCount);
      default ->
          createSampledRange(key, estimate.origin(), Math.min(rangeCount, MAX_SAMPLED_RANGE_COUNT));
    };
  }

  private static @Nullable Expression createSampledRange(
      Column key, ColumnEstimate.@Nullable Origin origin, int rangeCount) {
    if (origin == null || !origin.column().type().equals(key.type())) {
      return null;
    }
    List<Constant> values = origin.scan().sortSampledValues(origin.column());
    List<Constant> bounds =
        IntStream.range(1, values.isEmpty() ? 1 : rangeCount)
            .mapToObj(index -> values.get(index * values.size() / rangeCount))
            .distinct()
            .toList();
    return createChoice(
        Conditions.isNotNull(key),
        createBinarySearch(key, bounds, 0, bounds.size()),
        Constant.ofNull(DataType.BIGINT));
  }

  /**
   * Returns the count of {@code bounds} up to {@code key}, which is from {@code low} to {@code
   * high}.
   */
  private static Expression createBinarySearch(
      Column key, List<Constant> bounds, int low, int high) {
    int middle = (low + high) >>> 1;
    return low == high
        ? createBigint(low)
        : createChoice(
            applyFunction(Intrinsic.LESS, key, bounds.get(middle)),
            createBinarySearch(key, bounds, low, middle),
            createBinarySearch(key, bounds, middle + 1, high));
  }

  /** The leading bits of a double's magnitude divide values of any scale. */
  private static Expression createLogarithmicRange(Expression value, int rangeCount) {
    Expression magnitude = applyFunction(Intrinsic.ABS, value);
    if (!value.type().equals(DataType.DOUBLE)) {
      // The cast of a larger NUMERIC could overflow.
      magnitude =
          createChoice(
              applyFunction(Intrinsic.GREATER, magnitude, MAX_MAGNITUDE),
              Constants.ofDouble(Double.MAX_VALUE),
              new Cast(magnitude, DataType.DOUBLE));
    }
    int keptBits =
        Math.max(
            0, Integer.numberOfTrailingZeros(Integer.highestOneBit(rangeCount)) - EXPONENT_BITS);
    return applyFunction(
        Intrinsic.MULTIPLY,
        createChoice(
            applyFunction(Intrinsic.LESS, value, createBigint(0)),
            createBigint(-1),
            createBigint(1)),
        applyFunction(
            Intrinsic.DIVIDE,
            getPhysicalValue(magnitude),
            createBigint(1L << (MANTISSA_BITS - keptBits))));
  }
}
