package dev.trivet.expression.evaluator;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Interval;
import dev.trivet.expression.datetime.Intervals;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.LongOperator;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Intrinsic;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Recognizes the resolved calls that arithmetic on longs can evaluate. */
public final class ArithmeticKernels {
  private ArithmeticKernels() {}

  /** Returns the operator of a resolved call on unscaled values or days, or null. */
  static @Nullable LongOperator findKernelOperator(Call call) {
    LongOperator operator = LongOperator.find(call.function());
    boolean hasKernel =
        operator != null
            && call.arguments().size() == 2
            && call.arguments().stream().allMatch(operand -> isKernelType(operand.type()))
            && (call.type().kind() == Kind.DECIMAL
                ? operator.isRingOperator()
                : isKernelType(call.type()));
    return hasKernel ? operator : null;
  }

  /** Returns the microseconds that a call adds to a TIMESTAMP, if they are constant. */
  public static OptionalLong findTimestampShift(Call call) {
    boolean isSum = call.function() == Intrinsic.ADD;
    if ((isSum || call.function() == Intrinsic.SUBTRACT)
        && call.type().kind() == Kind.TIMESTAMP
        && call.arguments().get(1) instanceof Constant constant
        && !constant.isNull()) {
      Interval interval = Interval.read((ByteStringVector) Constants.toVector(constant), 0);
      OptionalLong length = Intervals.findFixedLength(interval, 1L << 62);
      return isSum || length.isEmpty() ? length : OptionalLong.of(-length.getAsLong());
    }
    return OptionalLong.empty();
  }

  private static boolean isKernelType(DataType type) {
    return NumericMath.isFixedPoint(type) || type.kind() == Kind.DATE;
  }
}
