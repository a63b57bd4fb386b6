package dev.trivet.expression;

import static dev.trivet.columnar.DataType.DATE;
import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.TIMESTAMP;
import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.LongOperator;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Types the operators {@code + - * / %} on exact numbers and dates, which have kernels. */
final class ArithmeticResolver {
  private ArithmeticResolver() {}

  /** Returns the call, or null if the operand types are left to {@link OverloadResolver}. */
  static @Nullable Expression resolve(String name, Expression left, Expression right, ZoneId zone) {
    DataType leftType = left.type();
    DataType rightType = right.type();
    if (name.equals("%") && (leftType.isFloatingPoint() || rightType.isFloatingPoint())) {
      throw OverloadResolver.createUndefined(name, List.of(left, right));
    }
    if (leftType.kind() == Kind.UNKNOWN && CommonTypes.isNumber(rightType)) {
      return resolveAgain(name, CommonTypes.typeLiteral(left, rightType, zone), right, zone);
    }
    if (rightType.kind() == Kind.UNKNOWN && CommonTypes.isNumber(leftType)) {
      return resolveAgain(name, left, CommonTypes.typeLiteral(right, leftType, zone), zone);
    }
    if (leftType.isInteger() && rightType.isInteger()) {
      return new Call(name, List.of(left, right), CommonTypes.find(name, List.of(left, right)));
    }
    if (NumericMath.isExact(leftType) && NumericMath.isExact(rightType)) {
      return resolveDecimal(name, left, right);
    }
    if (CommonTypes.isNumber(leftType)
        && CommonTypes.isNumber(rightType)
        && !leftType.equals(rightType)) {
      // REAL with any other number gives DOUBLE PRECISION.
      return resolveAgain(
          name, Casts.convert(left, DOUBLE, zone), Casts.convert(right, DOUBLE, zone), zone);
    }
    if (name.equals("+") && isAddedToDateTime(leftType) && CommonTypes.isDateTime(rightType)) {
      return resolveAgain(name, right, left, zone);
    }
    if (name.equals("+")
        && EnumSet.of(leftType.kind(), rightType.kind()).equals(Set.of(Kind.TIME, Kind.UNKNOWN))) {
      return resolveAgain(
          name,
          CommonTypes.typeLiteral(left, DataType.INTERVAL, zone),
          CommonTypes.typeLiteral(right, DataType.INTERVAL, zone),
          zone);
    }
    if (name.equals("-") && leftType.kind() == Kind.UNKNOWN && rightType.kind() == Kind.DATE) {
      return resolveDate(name, Casts.convert(left, DATE, zone), right, zone);
    }
    if ((name.equals("+") || name.equals("-")) && leftType.kind() == Kind.DATE) {
      return resolveDate(name, left, right, zone);
    }
    return null;
  }

  /** Resolves unary plus or minus on an exact number. */
  static Expression resolveSign(String name, Expression operand) {
    Constant zero = Constants.ofDecimal(operand.type(), BigDecimal.ZERO);
    return new Call(name, List.of(zero, operand), operand.type());
  }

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
  static OptionalLong findTimestampShift(Call call) {
    boolean isSum = call.function().equals("+");
    if ((isSum || call.function().equals("-"))
        && call.type().kind() == Kind.TIMESTAMP
        && call.arguments().get(1) instanceof Constant constant
        && !constant.isNull()) {
      Interval interval = Interval.read((ByteStringVector) Constants.toVector(constant), 0);
      double magnitude =
          Math.abs(interval.days() * (double) MICROSECONDS_PER_DAY)
              + Math.abs((double) interval.microseconds());
      if (interval.months() == 0 && magnitude < 0x1p62) {
        long shift = interval.days() * MICROSECONDS_PER_DAY + interval.microseconds();
        return OptionalLong.of(isSum ? shift : -shift);
      }
    }
    return OptionalLong.empty();
  }

  private static boolean isKernelType(DataType type) {
    return NumericMath.isFixedPoint(type) || type.kind() == Kind.DATE;
  }

  private static boolean isAddedToDateTime(DataType type) {
    return type.isInteger() || Set.of(Kind.TIME, Kind.INTERVAL, Kind.UNKNOWN).contains(type.kind());
  }

  private static Expression resolveAgain(
      String name, Expression left, Expression right, ZoneId zone) {
    return Functions.resolve(name, List.of(left, right), zone);
  }

  private static @Nullable Expression resolveDate(
      String name, Expression date, Expression right, ZoneId zone) {
    boolean isDifference = name.equals("-");
    return switch (right.type().kind()) {
      case SMALLINT, INTEGER -> new Call(name, List.of(date, right), DATE);
      case TIME, INTERVAL -> resolveAgain(name, Casts.convert(date, TIMESTAMP, zone), right, zone);
      case DATE, UNKNOWN -> {
        if (isDifference) {
          yield new Call(name, List.of(date, Casts.convert(right, DATE, zone)), INTEGER);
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
      String name, Expression left, Expression right) {
    DataType a = CommonTypes.getDecimalType(left);
    DataType b = CommonTypes.getDecimalType(right);
    if (a.kind() == Kind.NUMERIC || b.kind() == Kind.NUMERIC || !"+-*".contains(name)) {
      return null;
    }
    int leftDigits = NumericMath.getIntegerDigits(a);
    int rightDigits = NumericMath.getIntegerDigits(b);
    boolean isProduct = name.equals("*");
    int scale = isProduct ? a.scale() + b.scale() : Math.max(a.scale(), b.scale());
    int digits = isProduct ? leftDigits + rightDigits : Math.max(leftDigits, rightDigits) + 1;
    DataType type = NumericMath.createType(digits, scale);
    if (type.kind() == Kind.NUMERIC) {
      return null;
    }
    return new Call(
        name,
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
