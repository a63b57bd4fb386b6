package dev.trivet.expression.resolver;

import static dev.trivet.columnar.DataType.DATE;
import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.TIMESTAMP;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.CommonTypes;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Intrinsic;
import dev.trivet.plan.ScalarFunction;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Types the operators {@code + - * / %} on exact numbers and dates, which have kernels. */
final class ArithmeticResolver {
  private ArithmeticResolver() {}

  /** Returns the call, or null if the operand types are left to {@link OverloadResolver}. */
  static @Nullable Expression resolve(
      ScalarFunction function, Expression left, Expression right, ZoneId zone) {
    DataType leftType = left.type();
    DataType rightType = right.type();
    if (function == Intrinsic.REMAINDER
        && (leftType.isFloatingPoint() || rightType.isFloatingPoint())) {
      throw OverloadResolver.createUndefined(function.toString(), List.of(left, right));
    }
    if (leftType.kind() == Kind.UNKNOWN && CommonTypes.isNumber(rightType)) {
      return resolveAgain(function, Casts.typeLiteral(left, rightType, zone), right, zone);
    }
    if (rightType.kind() == Kind.UNKNOWN && CommonTypes.isNumber(leftType)) {
      return resolveAgain(function, left, Casts.typeLiteral(right, leftType, zone), zone);
    }
    if (leftType.isInteger() && rightType.isInteger()) {
      return new Call(
          function,
          List.of(left, right),
          CommonTypes.find(function.toString(), List.of(left, right)));
    }
    if (NumericMath.isExact(leftType) && NumericMath.isExact(rightType)) {
      return resolveDecimal(function, left, right);
    }
    if (CommonTypes.isNumber(leftType)
        && CommonTypes.isNumber(rightType)
        && !leftType.equals(rightType)) {
      // REAL with any other number gives DOUBLE PRECISION.
      return resolveAgain(
          function, Casts.convert(left, DOUBLE, zone), Casts.convert(right, DOUBLE, zone), zone);
    }
    if (function == Intrinsic.ADD
        && isAddedToDateTime(leftType)
        && CommonTypes.isDateTime(rightType)) {
      return resolveAgain(function, right, left, zone);
    }
    if (function == Intrinsic.ADD
        && EnumSet.of(leftType.kind(), rightType.kind()).equals(Set.of(Kind.TIME, Kind.UNKNOWN))) {
      return resolveAgain(
          function,
          Casts.typeLiteral(left, DataType.INTERVAL, zone),
          Casts.typeLiteral(right, DataType.INTERVAL, zone),
          zone);
    }
    if (function == Intrinsic.SUBTRACT
        && leftType.kind() == Kind.UNKNOWN
        && rightType.kind() == Kind.DATE) {
      return resolveDate(function, Casts.convert(left, DATE, zone), right, zone);
    }
    if ((function == Intrinsic.ADD || function == Intrinsic.SUBTRACT)
        && leftType.kind() == Kind.DATE) {
      return resolveDate(function, left, right, zone);
    }
    return null;
  }

  /** Resolves unary plus or minus on an exact number. */
  static Expression resolveSign(ScalarFunction function, Expression operand) {
    Constant zero = Constants.ofDecimal(operand.type(), BigDecimal.ZERO);
    return new Call(function, List.of(zero, operand), operand.type());
  }

  private static boolean isAddedToDateTime(DataType type) {
    return type.isInteger() || Set.of(Kind.TIME, Kind.INTERVAL, Kind.UNKNOWN).contains(type.kind());
  }

  private static Expression resolveAgain(
      ScalarFunction function, Expression left, Expression right, ZoneId zone) {
    return Functions.resolve(function.toString(), List.of(left, right), zone);
  }

  private static @Nullable Expression resolveDate(
      ScalarFunction function, Expression date, Expression right, ZoneId zone) {
    boolean isDifference = function == Intrinsic.SUBTRACT;
    return switch (right.type().kind()) {
      case SMALLINT, INTEGER -> new Call(function, List.of(date, right), DATE);
      case TIME, INTERVAL ->
          resolveAgain(function, Casts.convert(date, TIMESTAMP, zone), right, zone);
      case DATE, UNKNOWN -> {
        if (isDifference) {
          yield new Call(function, List.of(date, Casts.convert(right, DATE, zone)), INTEGER);
        }
        if (right.type().kind() == Kind.UNKNOWN) {
          throw new TrivetException(
              SqlState.AMBIGUOUS_FUNCTION, "operator is not unique: date + unknown");
        }
        yield null;
      }
      default -> null;
    };
  }

  /** Gives the result PostgreSQL's scale, and a precision that no result can exceed. */
  private static @Nullable Expression resolveDecimal(
      ScalarFunction function, Expression left, Expression right) {
    DataType a = CommonTypes.getDecimalType(left);
    DataType b = CommonTypes.getDecimalType(right);
    if (a.kind() == Kind.NUMERIC
        || b.kind() == Kind.NUMERIC
        || function == Intrinsic.DIVIDE
        || function == Intrinsic.REMAINDER) {
      return null;
    }
    int leftDigits = NumericMath.getIntegerDigits(a);
    int rightDigits = NumericMath.getIntegerDigits(b);
    boolean isProduct = function == Intrinsic.MULTIPLY;
    int scale = isProduct ? a.scale() + b.scale() : Math.max(a.scale(), b.scale());
    int digits = isProduct ? leftDigits + rightDigits : Math.max(leftDigits, rightDigits) + 1;
    DataType type = NumericMath.createType(digits, scale);
    if (type.kind() == Kind.NUMERIC) {
      return null;
    }
    return new Call(
        function,
        List.of(
            rescale(left, leftDigits, isProduct ? a.scale() : scale),
            rescale(right, rightDigits, isProduct ? b.scale() : scale)),
        type);
  }

  private static Expression rescale(Expression operand, int integerDigits, int scale) {
    return NumericMath.isFixedPoint(operand.type()) && operand.type().scale() == scale
        ? operand
        : Casts.convert(operand, NumericMath.createType(integerDigits, scale), ZoneOffset.UTC);
  }
}
