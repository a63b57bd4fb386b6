package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.NUMERIC;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.CommonTypes;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/** Operators and functions on decimals. Rounding keeps a fixed scale, and so the long form. */
final class DecimalFunctions {
  private static final Overload.Trait INFALLIBLE = Overload.Trait.INFALLIBLE;

  private DecimalFunctions() {}

  static void register(FunctionRegistry registry) {
    Map.<String, BinaryOperator<BigDecimal>>of(
            "+", BigDecimal::add,
            "-", BigDecimal::subtract,
            "*", BigDecimal::multiply,
            "/", NumericMath::divide,
            "div", DecimalFunctions::divideToInteger,
            "gcd", DecimalFunctions::computeGcd,
            "lcm", DecimalFunctions::computeLcm,
            "^ power pow", Transcendentals::computePower,
            "log", Transcendentals::computeLogarithm)
        .forEach(
            (names, function) ->
                registry
                    .define(names, NUMERIC, NUMERIC, NUMERIC)
                    .computeObject(row -> function.apply(row.getDecimal(0), row.getDecimal(1))));
    Map.<String, UnaryOperator<BigDecimal>>of(
            "sqrt", Transcendentals::computeSquareRoot,
            "exp", Transcendentals::computeExponential,
            "ln", Transcendentals::computeNaturalLogarithm,
            "log log10", value -> Transcendentals.computeLogarithm(BigDecimal.TEN, value),
            "trim_scale", BigDecimal::stripTrailingZeros)
        .forEach(
            (names, function) ->
                registry
                    .define(names, NUMERIC, NUMERIC)
                    .computeObject(row -> function.apply(row.getDecimal(0))));
    registry
        .define("% mod", NUMERIC, NUMERIC, NUMERIC)
        .withResultType(arguments -> CommonTypes.findAligned("mod", arguments))
        .computeObject(row -> computeRemainder(row.getDecimal(0), row.getDecimal(1)));
    registry
        .define("abs @", NUMERIC, NUMERIC)
        .withTraits(INFALLIBLE)
        .withResultType(arguments -> arguments.getFirst().type())
        .computeObject(row -> row.getDecimal(0).abs());
    registry
        .define("sign", DataType.decimal(1, 0), NUMERIC)
        .withTraits(INFALLIBLE)
        .computeLong(row -> row.getDecimal(0).signum());
    registry.define("scale", INTEGER, NUMERIC).computeLong(row -> row.getDecimal(0).scale());
    registry
        .define("width_bucket", INTEGER, NUMERIC, NUMERIC, NUMERIC, INTEGER)
        .computeObject(
            row ->
                findBucket(row.getDecimal(0), row.getDecimal(1), row.getDecimal(2), row.getInt(3)));
    registry
        .define("check_scale", INTEGER, INTEGER)
        .computeLong(row -> Decimals.checkScale(row.getInt(0)));
    registerRounding(registry, "round", RoundingMode.HALF_UP, NUMERIC, INTEGER);
    registerRounding(registry, "trunc", RoundingMode.DOWN, NUMERIC, INTEGER);
    registerRounding(registry, "ceil ceiling", RoundingMode.CEILING, NUMERIC);
    registerRounding(registry, "floor", RoundingMode.FLOOR, NUMERIC);
  }

  /** Returns the one-based index of the equal-width bucket that holds {@code value}. */
  private static BigDecimal findBucket(
      BigDecimal value, BigDecimal start, BigDecimal end, int count) {
    if (count <= 0 || start.compareTo(end) == 0) {
      throw new TrivetException(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET,
          count <= 0 ? "count must be greater than zero" : "lower bound cannot equal upper bound");
    }
    // The quotient of a value just before the start could round to zero.
    if (value.compareTo(start) == start.compareTo(end)) {
      return BigDecimal.ZERO;
    }
    BigDecimal bucketCount = BigDecimal.valueOf(count);
    BigDecimal index =
        NumericMath.divide(value.subtract(start).multiply(bucketCount), end.subtract(start))
            .setScale(0, RoundingMode.FLOOR);
    return index.min(bucketCount).add(BigDecimal.ONE);
  }

  private static void registerRounding(
      FunctionRegistry registry, String names, RoundingMode mode, DataType... parameters) {
    registry
        .define(names, NUMERIC, parameters)
        .withOptional(parameters.length - 1)
        .withTraits(INFALLIBLE)
        .withResultType(DecimalFunctions::getRoundedType)
        .computeObject(
            row ->
                row.getDecimal(0)
                    .setScale(row.getCount() == 1 ? 0 : clampScale(row.getLong(1)), mode));
  }

  private static DataType getRoundedType(List<Expression> arguments) {
    DataType type = arguments.getFirst().type();
    Expression digits = arguments.size() == 1 ? Constant.ofLong(INTEGER, 0) : arguments.get(1);
    if (type.kind() == Kind.DECIMAL
        && digits instanceof Constant constant
        && constant.longValue() != null) {
      return NumericMath.createType(
          NumericMath.getIntegerDigits(type) + 1, Math.max(0, clampScale(constant.longValue())));
    }
    return NUMERIC;
  }

  private static int clampScale(long scale) {
    return Math.clamp(scale, -NumericMath.MAX_INTEGER_DIGITS, NumericMath.MAX_SCALE);
  }

  private static BigDecimal divideToInteger(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw Errors.createDivisionByZero();
    }
    return dividend.divide(divisor, 0, RoundingMode.DOWN);
  }

  private static BigDecimal computeGcd(BigDecimal left, BigDecimal right) {
    int scale = Math.max(left.scale(), right.scale());
    return new BigDecimal(
        left.setScale(scale).unscaledValue().gcd(right.setScale(scale).unscaledValue()), scale);
  }

  private static BigDecimal computeLcm(BigDecimal left, BigDecimal right) {
    BigDecimal divisor = computeGcd(left, right);
    return divisor.signum() == 0
        ? divisor
        : divideToInteger(left, divisor).multiply(right).abs().setScale(divisor.scale());
  }

  private static BigDecimal computeRemainder(BigDecimal dividend, BigDecimal divisor) {
    return dividend.subtract(divideToInteger(dividend, divisor).multiply(divisor));
  }
}
