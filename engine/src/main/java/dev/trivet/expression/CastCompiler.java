package dev.trivet.expression;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.expression.datetime.DateTimes;
import dev.trivet.expression.function.Arguments;
import dev.trivet.expression.function.Implementation;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.kernel.ConstantEvaluator;
import dev.trivet.expression.kernel.LongArithmeticEvaluator;
import dev.trivet.expression.kernel.LongCastEvaluator;
import dev.trivet.expression.kernel.NumericCastEvaluator;
import dev.trivet.expression.kernel.WideArithmeticEvaluator;
import dev.trivet.expression.text.FloatText;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.LongOperator;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.expression.value.Strings;
import dev.trivet.expression.value.TypeRanges;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.List;

/** Builds the evaluators of casts. A TIMESTAMPTZ is converted in UTC; see {@link Casts}. */
final class CastCompiler {
  private CastCompiler() {}

  static CompiledExpression compile(Cast cast, CompiledExpression argument) {
    DataType source = cast.argument().type();
    DataType target = cast.type();
    if (isIdentity(source, target)) {
      return argument;
    }
    if (source.kind() == Kind.DATE && DateTimes.isTimestamp(target)) {
      return scale(LongOperator.MULTIPLY, argument, MICROSECONDS_PER_DAY, target, true);
    }
    if (DateTimes.isTimestamp(source) && target.kind() == Kind.DATE) {
      return scale(LongOperator.DIVIDE_FLOOR, argument, MICROSECONDS_PER_DAY, target, true);
    }
    if (NumericMath.isFixedPoint(source) && NumericMath.isFixedPoint(target)) {
      int shift = target.scale() - source.scale();
      if (source.isLong() && target.isLong()) {
        LongOperator operator = shift < 0 ? LongOperator.DIVIDE_ROUNDED : LongOperator.MULTIPLY;
        long factor = NumericMath.getPowerOfTen(Math.abs(shift));
        return scale(operator, argument, factor, target, !isWidening(source, target));
      }
      // The factor must be a DECIMAL too, which 10^38 is not.
      if (shift >= 0 && shift < DataType.MAX_PRECISION) {
        Constant factor = Constants.ofDecimal(BigDecimal.TEN.pow(shift));
        return new WideArithmeticEvaluator(
            LongOperator.MULTIPLY, argument, new ConstantEvaluator(factor), target);
      }
    }
    if (NumericMath.isFixedPoint(source)
        && source.isLong()
        && (target.kind() == Kind.DOUBLE || target.kind() == Kind.NUMERIC)) {
      return new LongCastEvaluator(argument, source, target);
    }
    if (source.kind() == Kind.NUMERIC && target.kind() == Kind.DECIMAL && target.isLong()) {
      return new NumericCastEvaluator(argument, target);
    }
    Implementation conversion = createConversion(source, target);
    return new RowEvaluator(conversion, List.of(cast.argument()), List.of(argument), target);
  }

  /** Returns whether the cast changes no physical value and cannot fail. */
  static boolean isIdentity(DataType source, DataType target) {
    if (source.equals(target) || (DateTimes.isTimestamp(source) && DateTimes.isTimestamp(target))) {
      return true;
    }
    if (source.isArray() && target.isArray()) {
      return isIdentity(source.getElementType(), target.getElementType());
    }
    if (source.isString() && target.isString()) {
      if (source.storesPadding() || target.storesPadding()) {
        return source.kind() != Kind.CHAR;
      }
      boolean fits =
          target.precision() == 0
              || (source.precision() > 0 && source.precision() <= target.precision());
      return fits && (target.kind() != Kind.CHAR || source.kind() == Kind.CHAR);
    }
    return (source.kind() == Kind.REAL && target.kind() == Kind.DOUBLE)
        || (source.kind() == Kind.BOOLEAN && target.isInteger())
        || (isWidening(source, target)
            && source.scale() == target.scale()
            && source.isLong() == target.isLong());
  }

  /** Returns whether both types are fixed-point and {@code target} holds each value exactly. */
  static boolean isWidening(DataType source, DataType target) {
    if (!NumericMath.isFixedPoint(source) || !NumericMath.isFixedPoint(target)) {
      return false;
    }
    int spareDigits = NumericMath.getIntegerDigits(target) - NumericMath.getIntegerDigits(source);
    // An integer type does not hold every number of its maximum's digit count.
    int requiredSpareDigits = target.isInteger() && !source.isInteger() ? 1 : 0;
    return target.scale() >= source.scale() && spareDigits >= requiredSpareDigits;
  }

  private static CompiledExpression scale(
      LongOperator operator,
      CompiledExpression argument,
      long factor,
      DataType target,
      boolean checked) {
    CompiledExpression constant = new ConstantEvaluator(Constant.ofLong(BIGINT, factor));
    return new LongArithmeticEvaluator(operator, argument, constant, target, checked);
  }

  private static Implementation createConversion(DataType source, DataType target) {
    if (source.isArray() && target.isArray()) {
      return ElementCalls.compileCast(source, target, ZoneOffset.UTC);
    }
    if (source.isString() && target.storesPadding()) {
      return Implementation.ofObject(row -> row.formatValue(0, ZoneOffset.UTC));
    }
    if (target.isString()) {
      return Implementation.ofObject(row -> Strings.truncate(formatValue(source, row), target));
    }
    if (source.isString() || source.kind() == Kind.UNKNOWN) {
      TextFormat format = new TextFormat(target, ZoneOffset.UTC);
      return new Implementation(
          true,
          (row, _, output) -> {
            byte[] text = row.getBytes(0);
            format.parse(text, 0, text.length, output);
          });
    }
    if (target.kind() == Kind.BOOLEAN) {
      return Implementation.ofLong(row -> row.getLong(0) == 0 ? 0 : 1);
    }
    if (target.isFloatingPoint()) {
      return Implementation.ofDouble(row -> convertToFloat(source, target, row));
    }
    if (source.isFloatingPoint() && target.isInteger()) {
      return Implementation.ofLong(row -> convertToInteger(target, row.getDouble(0)));
    }
    if (source.isFloatingPoint()) {
      return Implementation.ofObject(row -> convertToDecimal(source, row.getDouble(0)));
    }
    return Implementation.ofObject(row -> row.getDecimal(0));
  }

  private static String formatValue(DataType source, Arguments row) {
    if (source.kind() == Kind.BOOLEAN) {
      return String.valueOf(row.getLong(0) != 0);
    }
    if (source.storesPadding()) {
      return Strings.trim(row.getString(0), " ", false, true);
    }
    return source.isString() ? row.getString(0) : row.formatValue(0, ZoneOffset.UTC);
  }

  private static double convertToFloat(DataType source, DataType target, Arguments row) {
    if (source.isFloatingPoint()) {
      return row.getDouble(0);
    }
    BigDecimal value = row.getDecimal(0);
    double result = target.kind() == Kind.REAL ? value.floatValue() : value.doubleValue();
    if (Double.isInfinite(result) || (result == 0 && value.signum() != 0)) {
      throw Errors.createOutOfRange(target);
    }
    return result;
  }

  /** Rounds to even, as PostgreSQL does. */
  private static long convertToInteger(DataType target, double value) {
    double rounded = Math.rint(value);
    double minimum = (double) TypeRanges.getMinimum(target);
    if (!(rounded >= minimum && rounded < -minimum)) {
      throw Errors.createOutOfRange(target);
    }
    return (long) rounded;
  }

  /** Rounds to 15 or 6 digits, as PostgreSQL does. */
  private static BigDecimal convertToDecimal(DataType source, double value) {
    if (!Double.isFinite(value)) {
      throw Errors.createUnsupported("the numeric value \"" + value + "\"");
    }
    MathContext digits = new MathContext(FloatText.getDigitCount(source), RoundingMode.HALF_EVEN);
    return new BigDecimal(value, digits).stripTrailingZeros();
  }
}
