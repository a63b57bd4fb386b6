package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.REAL;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.Errors;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;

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
    defineUnary(registry, "round", DOUBLE, Math::rint);
    defineUnary(
        registry, "trunc", DOUBLE, value -> value < 0 ? Math.ceil(value) : Math.floor(value));
    defineUnary(registry, "ceil ceiling", DOUBLE, Math::ceil);
    defineUnary(registry, "floor", DOUBLE, Math::floor);
    defineUnary(
        registry, "sign", DOUBLE, value -> Double.isNaN(value) ? 0 : Math.signum(value) + 0.0);
    defineUnary(registry, "sqrt |/", DOUBLE, value -> Math.sqrt(checkSquareRoot(value)));
    defineUnary(registry, "degrees", DOUBLE, value -> value / (Math.PI / 180));
    defineUnary(registry, "radians", DOUBLE, Math::toRadians);
    registerTranscendentals(registry);
    registry.define("pi", DOUBLE).computeDouble(_ -> Math.PI);
    registry
        .define("random", DOUBLE)
        .withTraits(Overload.Trait.INFALLIBLE)
        .computeDouble(_ -> ThreadLocalRandom.current().nextDouble());
    registry
        .define("width_bucket", INTEGER, DOUBLE, DOUBLE, DOUBLE, INTEGER)
        .computeLong(FloatFunctions::findBucket);
  }

  private static void registerTranscendentals(FunctionRegistry registry) {
    for (String name : "cbrt ||/ sin cos tan asin acos atan sinh cosh tanh".split(" ", -1)) {
      MathLibrary function = MathLibrary.findBySqlName(name);
      defineNative(registry, name, row -> applyWithinDomain(function, row), DOUBLE);
    }
    defineNative(registry, "cot", row -> 1 / applyWithinDomain(MathLibrary.TAN, row), DOUBLE);
    defineNative(registry, "ln", row -> computeLogarithm(MathLibrary.LOG, row), DOUBLE);
    defineNative(registry, "log log10", row -> computeLogarithm(MathLibrary.LOG10, row), DOUBLE);
    defineNative(
        registry,
        "exp",
        row -> checkRange(MathLibrary.EXP.applyToRow(row), 1, row.getDouble(0)),
        DOUBLE);
    defineNative(registry, "^ power pow", FloatFunctions::computePower, DOUBLE, DOUBLE);
    defineNative(registry, "atan2", MathLibrary.ATAN2::applyToRow, DOUBLE, DOUBLE);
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

  private static double computePower(Arguments row) {
    double base = row.getDouble(0);
    double exponent = row.getDouble(1);
    checkPower(base, exponent, Double.isNaN(exponent) || exponent == Math.rint(exponent));
    return checkRange(MathLibrary.POW.applyToRow(row), base, exponent);
  }

  private static double computeLogarithm(MathLibrary function, Arguments row) {
    checkLogarithm(row.getDouble(0));
    return function.applyToRow(row);
  }

  private static double applyWithinDomain(MathLibrary function, Arguments row) {
    double result = function.applyToRow(row);
    if (Double.isNaN(result) && !Double.isNaN(row.getDouble(0))) {
      throw Errors.createNumericRangeError("input is out of range");
    }
    return result;
  }

  /** The operations have PostgreSQL's order, because rounding decides a value on a boundary. */
  private static long findBucket(Arguments row) {
    double value = row.getDouble(0);
    double start = row.getDouble(1);
    double end = row.getDouble(2);
    int count = row.getInt(3);
    if (count <= 0
        || Double.isNaN(value)
        || !Double.isFinite(start)
        || !Double.isFinite(end)
        || start == end) {
      throw new TrivetException(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET,
          "width_bucket needs a positive count, an operand that is not NaN, and two different finite bounds");
    }
    if (start < end ? value < start : value > start) {
      return 0;
    }
    if (start < end ? value < end : value > end) {
      return (long) (count * (value - start) / (end - start) + 1);
    }
    if (count == Integer.MAX_VALUE) {
      throw Errors.createOutOfRange(INTEGER);
    }
    return count + 1L;
  }

  private static void defineNative(
      FunctionRegistry registry,
      String names,
      ToDoubleFunction<Arguments> function,
      DataType... parameters) {
    registry
        .define(names, DOUBLE, parameters)
        .withTraits(Overload.Trait.NATIVE)
        .computeDouble(function);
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

  private static double checkRange(double result, double left, double right) {
    return checkOverflow(checkUnderflow(result, left, right), left, right);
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
