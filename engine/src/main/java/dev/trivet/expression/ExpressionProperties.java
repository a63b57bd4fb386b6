package dev.trivet.expression;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.function.FunctionRegistry;
import dev.trivet.expression.function.Overload;
import dev.trivet.expression.value.Comparison;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.LongOperator;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import java.math.BigDecimal;
import java.util.Set;

/** Facts that decide where an expression may be moved. */
public final class ExpressionProperties {
  private static final Set<String> VOLATILE_FUNCTIONS =
      Set.of("random", "clock_timestamp", "gen_random_uuid");

  private ExpressionProperties() {}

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
    return (expression instanceof Call call && VOLATILE_FUNCTIONS.contains(call.function()))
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
    String name = call.function();
    if (Comparison.find(name) != null
        || name.equals("is_not_distinct_from")
        || name.equals(RowLists.FUNCTION)) {
      return false;
    }
    if (name.equals("like") || name.equals("ilike")) {
      // Only a misplaced escape character is an error.
      return call.arguments().size() > 2
          || !(call.arguments().get(1) instanceof Constant pattern)
          || String.valueOf(pattern.bytesValue()).endsWith("\\");
    }
    if (name.equals("/") && isExactAndAtLeastOne(call.arguments().getLast())) {
      return false;
    }
    if (ArithmeticResolver.findKernelOperator(call) != null) {
      return call.type().kind() != Kind.DECIMAL;
    }
    return FunctionRegistry.findOverload(call)
        .map(overload -> !overload.traits().contains(Overload.Trait.INFALLIBLE))
        .orElse(true);
  }

  private static boolean canCastFail(DataType source, DataType target) {
    if (source.isArray() && target.isArray()) {
      return canCastFail(source.getElementType(), target.getElementType());
    }
    return !(CastCompiler.isIdentity(source, target)
        || CastCompiler.isWidening(source, target)
        || target.isString()
        || (DateTimes.isTimestamp(source) && target.kind() == Kind.DATE)
        || (NumericMath.isFixedPoint(source)
            && (target.isFloatingPoint() || target.kind() == Kind.NUMERIC)));
  }
}
