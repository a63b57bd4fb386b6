package dev.trivet.expression.evaluator;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.expression.call.Overload;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.function.FunctionRegistry;
import dev.trivet.expression.value.Comparison;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.LongOperator;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.Intrinsic;
import dev.trivet.plan.ScalarFunction;
import java.math.BigDecimal;
import java.util.Set;

/** Facts that decide where an expression may be moved. */
public final class ExpressionProperties {
  private static final Set<ScalarFunction> STABLE_FUNCTIONS =
      Set.of(
          Intrinsic.TO_CHAR,
          Intrinsic.TO_DATE,
          Intrinsic.TO_NUMBER,
          Intrinsic.TO_TIMESTAMP,
          Intrinsic.CONCAT,
          Intrinsic.CONCAT_WS,
          Intrinsic.FORMAT,
          Intrinsic.QUOTE_LITERAL);

  private ExpressionProperties() {}

  /** Returns whether PostgreSQL leaves a call of {@code function} on constants for run time. */
  public static boolean isStable(ScalarFunction function) {
    return STABLE_FUNCTIONS.contains(function);
  }

  /** Returns false only if no input can make {@code expression} raise an error. */
  public static boolean canFail(Expression expression) {
    boolean rootCanFail =
        switch (expression) {
          case Call call -> canCallFail(call);
          case Cast cast -> canCastFail(cast.argument().type(), cast.type());
          default -> false;
        };
    return rootCanFail
        || Expressions.getChildren(expression).stream().anyMatch(ExpressionProperties::canFail);
  }

  /** Returns whether two evaluations on the same row may differ, as for {@code random()}. */
  public static boolean isVolatile(Expression expression) {
    return (expression instanceof Call call
            && (call.function() == Intrinsic.RANDOM
                || call.function() == Intrinsic.CLOCK_TIMESTAMP))
        || Expressions.getChildren(expression).stream().anyMatch(ExpressionProperties::isVolatile);
  }

  /** Returns whether {@code call} is NULL whenever one of its arguments is. */
  public static boolean isStrict(Call call) {
    return Comparison.find(call.function()) != null
        || LongOperator.find(call.function()) != null
        || FunctionRegistry.findOverload(call)
            .map(overload -> overload.implementation().strict())
            .orElse(false);
  }

  /** A quotient by such a divisor is no larger than its dividend. */
  private static boolean isExactAndAtLeastOne(Expression divisor) {
    Kind kind = divisor.type().kind();
    return divisor instanceof Constant constant
        && !constant.isNull()
        && (divisor.type().isInteger() || kind == Kind.DECIMAL || kind == Kind.NUMERIC)
        && Constants.toDecimal(constant).compareTo(BigDecimal.ONE) >= 0;
  }

  private static boolean canCallFail(Call call) {
    ScalarFunction function = call.function();
    if (Comparison.find(function) != null || function == Intrinsic.IS_NOT_DISTINCT_FROM) {
      return false;
    }
    if (function == Intrinsic.LIKE || function == Intrinsic.ILIKE) {
      // Only a misplaced escape character is an error.
      return call.arguments().size() > 2
          || !(call.arguments().get(1) instanceof Constant pattern)
          || String.valueOf(pattern.bytesValue()).endsWith("\\");
    }
    if (function == Intrinsic.DIVIDE && isExactAndAtLeastOne(call.arguments().getLast())) {
      return false;
    }
    if (ArithmeticKernels.findKernelOperator(call) != null) {
      return call.type().kind() != Kind.DECIMAL;
    }
    return FunctionRegistry.findOverload(call)
        .map(overload -> !overload.traits().contains(Overload.Trait.INFALLIBLE))
        .orElse(true);
  }

  private static boolean canCastFail(DataType source, DataType target) {
    return !(CastCompiler.isIdentity(source, target)
        || CastCompiler.isWidening(source, target)
        || target.isString()
        || (DateTimes.isTimestamp(source) && target.kind() == Kind.DATE)
        || (NumericMath.isFixedPoint(source)
            && (target.isFloatingPoint() || target.kind() == Kind.NUMERIC)));
  }
}
