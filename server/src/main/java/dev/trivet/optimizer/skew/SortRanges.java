package dev.trivet.optimizer.skew;

import static dev.trivet.optimizer.skew.Terms.applyFunction;
import static dev.trivet.optimizer.skew.Terms.createBigint;
import static dev.trivet.optimizer.skew.Terms.createChoice;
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
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Cuts the values of a sort key into ranges, without a look at the data. */
final class SortRanges {
  private static final int MANTISSA_BITS = 52;

  /** Most amounts lie within a factor of 2 to the power of 2 to this power. */
  private static final int EXPONENT_BITS = 3;

  private static final Constant MAX_MAGNITUDE = Constants.ofDecimal(BigDecimal.TEN.pow(37));

  private SortRanges() {}

  /**
   * Returns a non-decreasing function of {@code key} with about {@code rangeCount} values, which is
   * NULL exactly where the key is. Returns null if the key is neither a number nor a point in time.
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
          "/", getPhysicalValue(key), createBigint((long) Math.max(1, length / rangeCount + 1)));
    }
    return switch (type.kind()) {
      case DOUBLE, NUMERIC -> createLogarithmicRange(key, rangeCount);
      case REAL, DECIMAL -> createLogarithmicRange(new Cast(key, DataType.DOUBLE), rangeCount);
      default -> null;
    };
  }

  /** The leading bits of a double's magnitude divide values of any scale. */
  private static Expression createLogarithmicRange(Expression value, int rangeCount) {
    Expression magnitude = applyFunction("abs", value);
    if (!value.type().equals(DataType.DOUBLE)) {
      // The cast of a larger NUMERIC could overflow.
      magnitude =
          createChoice(
              applyFunction(">", magnitude, MAX_MAGNITUDE),
              Constants.ofDouble(Double.MAX_VALUE),
              new Cast(magnitude, DataType.DOUBLE));
    }
    int keptBits =
        Math.max(
            0, Integer.numberOfTrailingZeros(Integer.highestOneBit(rangeCount)) - EXPONENT_BITS);
    return applyFunction(
        "*",
        createChoice(applyFunction("<", value, createBigint(0)), createBigint(-1), createBigint(1)),
        applyFunction(
            "/", getPhysicalValue(magnitude), createBigint(1L << (MANTISSA_BITS - keptBits))));
  }
}
