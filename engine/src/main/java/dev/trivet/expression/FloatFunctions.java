package dev.trivet.expression;

import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.REAL;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** Operators and functions on REAL and DOUBLE PRECISION, which report overflow as an error. */
final class FloatFunctions {
  private FloatFunctions() {}

  static void register(FunctionRegistry registry) {
    for (DataType type : List.of(REAL, DOUBLE)) {
      defineBinary(registry, "+", type, Double::sum);
      defineBinary(registry, "-", type, (left, right) -> left - right);
      defineBinary(registry, "*", type, (left, right) -> checkUnderflow(left * right, left, right));
      defineBinary(registry, "/", type, FloatFunctions::divide);
      defineUnary(registry, "+", type, value -> value);
      defineUnary(registry, "-", type, value -> -value);
      defineUnary(registry, "abs @", type, Math::abs);
    }
    defineBinary(registry, "^ power pow", DOUBLE, FloatFunctions::computePower);
    defineBinary(registry, "atan2", DOUBLE, StrictMath::atan2);
    defineUnary(registry, "round", DOUBLE, Math::rint);
    defineUnary(
        registry, "trunc", DOUBLE, value -> value < 0 ? Math.ceil(value) : Math.floor(value));
    defineUnary(registry, "ceil ceiling", DOUBLE, Math::ceil);
    defineUnary(registry, "floor", DOUBLE, Math::floor);
    defineUnary(
        registry, "sign", DOUBLE, value -> Double.isNaN(value) ? 0 : Math.signum(value) + 0.0);
    defineUnary(registry, "sqrt |/", DOUBLE, value -> Math.sqrt(checkSquareRoot(value)));
    // StrictMath gives the same bits on every node, compiled or interpreted, so keys agree.
    defineUnary(registry, "cbrt ||/", DOUBLE, StrictMath::cbrt);
    defineUnary(registry, "exp", DOUBLE, value -> checkUnderflow(StrictMath.exp(value), 1, value));
    defineUnary(registry, "ln", DOUBLE, value -> StrictMath.log(checkLogarithm(value)));
    defineUnary(registry, "log log10", DOUBLE, value -> StrictMath.log10(checkLogarithm(value)));
    defineUnary(registry, "degrees", DOUBLE, value -> value / (Math.PI / 180));
    defineUnary(registry, "radians", DOUBLE, Math::toRadians);
    Map.<String, DoubleUnaryOperator>of(
            "sin",
            StrictMath::sin,
            "cos",
            StrictMath::cos,
            "tan",
            StrictMath::tan,
            "asin",
            StrictMath::asin,
            "acos",
            StrictMath::acos,
            "atan",
            StrictMath::atan,
            "sinh",
            StrictMath::sinh,
            "cosh",
            StrictMath::cosh,
            "tanh",
            StrictMath::tanh,
            "cot",
            value -> 1 / StrictMath.tan(value))
        .forEach(
            (name, function) ->
                registry
                    .define(name, DOUBLE, DOUBLE)
                    .computeDouble(row -> applyWithinDomain(function, row.getDouble(0))));
    registry.define("pi", DOUBLE).computeDouble(_ -> Math.PI);
    registry
        .define("random", DOUBLE)
        .withTraits(Overload.Trait.INFALLIBLE)
        .computeDouble(_ -> ThreadLocalRandom.current().nextDouble());
    registry
        .define("width_bucket", INTEGER, DOUBLE, DOUBLE, DOUBLE, INTEGER)
        .computeObject(
            row ->
                DecimalFunctions.findBucket(
                    getFinite(row, 0), getFinite(row, 1), getFinite(row, 2), row.getInt(3)));
  }

  static double divide(double dividend, double divisor) {
    if (divisor == 0 && !Double.isNaN(dividend)) {
      throw Errors.createDivisionByZero();
    }
    return checkUnderflow(dividend / divisor, dividend, divisor);
  }

  static double checkSquareRoot(double value) {
    if (value < 0) {
      throw createPowerError("cannot take square root of a negative number");
    }
    return value;
  }

  static double checkLogarithm(double value) {
    if (value <= 0) {
      throw new TrivetException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
    }
    return value;
  }

  static void checkPower(double base, double exponent, boolean isIntegral) {
    if (base == 0 && exponent < 0) {
      throw createPowerError("zero raised to a negative power is undefined");
    }
    if (base < 0 && !isIntegral) {
      throw createPowerError(
          "a negative number raised to a non-integer power yields a complex result");
    }
  }

  private static double computePower(double base, double exponent) {
    checkPower(base, exponent, Double.isNaN(exponent) || exponent == Math.rint(exponent));
    // Java differs from C for 1 to the power of NaN and for -1 to the power of infinity.
    boolean isOne = base == 1 || (base == -1 && Double.isInfinite(exponent));
    return isOne ? 1 : checkUnderflow(StrictMath.pow(base, exponent), base, exponent);
  }

  private static double applyWithinDomain(DoubleUnaryOperator function, double value) {
    double result = function.applyAsDouble(value);
    if (Double.isNaN(result) && !Double.isNaN(value)) {
      throw Errors.createNumericRangeError("input is out of range");
    }
    return result;
  }

  private static BigDecimal getFinite(Arguments row, int index) {
    if (!Double.isFinite(row.getDouble(index))) {
      throw new TrivetException(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET, "operand and bounds must be finite");
    }
    return BigDecimal.valueOf(row.getDouble(index));
  }

  private static void defineUnary(
      FunctionRegistry registry, String names, DataType type, DoubleUnaryOperator function) {
    registry
        .define(names, type, type)
        .computeDouble(
            row -> checkOverflow(function.applyAsDouble(row.getDouble(0)), row.getDouble(0), 0));
  }

  private static void defineBinary(
      FunctionRegistry registry, String names, DataType type, DoubleBinaryOperator function) {
    registry
        .define(names, type, type, type)
        .computeDouble(
            row -> {
              double left = row.getDouble(0);
              double right = row.getDouble(1);
              return checkOverflow(function.applyAsDouble(left, right), left, right);
            });
  }

  private static double checkOverflow(double result, double left, double right) {
    if (Double.isInfinite(result) && Double.isFinite(left) && Double.isFinite(right)) {
      throw Errors.createOutOfRange(DOUBLE);
    }
    return result;
  }

  private static double checkUnderflow(double result, double left, double right) {
    if (result == 0 && left != 0 && right != 0 && Double.isFinite(left) && Double.isFinite(right)) {
      throw Errors.createUnderflow();
    }
    return result;
  }

  private static TrivetException createPowerError(String message) {
    return new TrivetException(SqlState.INVALID_ARGUMENT_FOR_POWER, message);
  }
}
