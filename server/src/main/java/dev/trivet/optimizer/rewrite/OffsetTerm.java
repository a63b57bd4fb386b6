package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Interval;
import dev.trivet.expression.datetime.Intervals;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Intrinsic;
import dev.trivet.plan.ScalarFunction;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The physical value of an expression, plus a constant. */
public record OffsetTerm(Expression value, long offset) {
  public static OffsetTerm splitOffset(Expression bound) {
    if (bound instanceof Call(ScalarFunction function, List<Expression> arguments, DataType type)
        && (function == Intrinsic.ADD || function == Intrinsic.SUBTRACT)
        && arguments.getLast() instanceof Constant constant
        && arguments.getFirst().type().isKeyCompatible(type)) {
      Long offset = findPhysicalOffset(constant, type);
      if (offset != null && Math.abs(offset.doubleValue()) < getMaxMagnitude(type)) {
        return new OffsetTerm(arguments.getFirst(), function == Intrinsic.ADD ? offset : -offset);
      }
    }
    return new OffsetTerm(bound, 0);
  }

  /** Months differ in length, and so do days in a time zone. */
  private static @Nullable Long findPhysicalOffset(Constant constant, DataType type) {
    if (type.equals(DataType.TIMESTAMP)
        && constant.type().equals(DataType.INTERVAL)
        && !constant.isNull()) {
      Interval interval = Interval.read((ByteStringVector) Constants.toVector(constant), 0);
      OptionalLong length = Intervals.findFixedLength(interval, getMaxMagnitude(type));
      return length.isPresent() ? length.getAsLong() : null;
    }
    return constant.type().isKeyCompatible(type.equals(DataType.DATE) ? DataType.INTEGER : type)
        ? constant.longValue()
        : null;
  }

  /** The sum of a value and an offset of this magnitude neither overflows nor reaches infinity. */
  public static long getMaxMagnitude(DataType type) {
    return type.equals(DataType.DATE) ? 1L << 29 : 1L << 60;
  }
}
