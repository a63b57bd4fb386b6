package dev.trivet.expression;

import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.function.SaturatingDateCasts;
import dev.trivet.expression.value.Comparison;
import dev.trivet.expression.value.TypeRanges;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Simplifications that replace a call's operands. They run after binding, because the binder must
 * still find each GROUP BY key as a subexpression.
 */
final class OperandRewrites {
  private OperandRewrites() {}

  static Expression rewriteNode(Expression expression) {
    if (!(expression instanceof Call(String function, List<Expression> operands, DataType type))) {
      return expression;
    }
    if (function.equals("not")
        && operands.getFirst() instanceof Call inner
        && inner.function().equals("not")) {
      return inner.arguments().getFirst();
    }
    if (Comparison.find(function) != null || function.equals("is_not_distinct_from")) {
      // Dates stay usable for page skipping and as join keys.
      Expression left = findDate(operands.getFirst());
      Expression right = findDate(operands.getLast());
      if (left != null && right != null) {
        return new Call(function, List.of(left, right), type);
      }
    }
    return expression;
  }

  /** Returns a DATE with the same value as a TIMESTAMP that is a date plus whole days. */
  private static @Nullable Expression findDate(Expression timestamp) {
    if (!timestamp.type().equals(DataType.TIMESTAMP)) {
      return null;
    }
    if (timestamp instanceof Cast cast && cast.argument().type().equals(DataType.DATE)) {
      return cast.argument();
    }
    if (SaturatingDateCasts.isTimestampCall(timestamp)) {
      return ((Call) timestamp).arguments().getFirst();
    }
    if (timestamp instanceof Constant constant) {
      Long microseconds = constant.longValue();
      // A saturated constant stands for many dates.
      return microseconds != null
              && TypeRanges.contains(DataType.TIMESTAMP, microseconds)
              && microseconds % MICROSECONDS_PER_DAY == 0
          ? Constant.ofLong(DataType.DATE, microseconds / MICROSECONDS_PER_DAY)
          : null;
    }
    if (timestamp instanceof Call call) {
      OptionalLong shift = ArithmeticResolver.findTimestampShift(call);
      if (shift.isPresent() && shift.getAsLong() % MICROSECONDS_PER_DAY == 0) {
        Expression date = findDate(call.arguments().getFirst());
        Constant days = Constant.ofLong(DataType.INTEGER, shift.getAsLong() / MICROSECONDS_PER_DAY);
        return date == null ? null : new Call("+", List.of(date, days), DataType.DATE);
      }
    }
    return null;
  }
}
