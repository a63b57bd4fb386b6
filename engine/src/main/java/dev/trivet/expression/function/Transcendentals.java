package dev.trivet.expression.function;

import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.Logarithms;
import dev.trivet.expression.value.NumericMath;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Roots, logarithms and powers of decimals, with the result scales of PostgreSQL 15. */
final class Transcendentals {
  private static final int GUARD_DIGITS = 12;
  private static final double LOG10_E = Math.log10(Math.E);

  /** PostgreSQL's bound on the argument of exp. */
  private static final double MAX_EXPONENT = 6000;

  private Transcendentals() {}

  static BigDecimal computeSquareRoot(BigDecimal value) {
    FloatFunctions.checkSquareRoot(value.signum());
    int scale = NumericMath.selectScale(NumericMath.getWeight(value) * 2 + 1, value.scale());
    // Guard digits that are rounded up could move the root across a midpoint.
    int precision = getContext(estimateLog10(value) / 2, scale).getPrecision();
    return round(value.sqrt(new MathContext(precision, RoundingMode.DOWN)), scale);
  }

  static BigDecimal computeExponential(BigDecimal exponent) {
    double digits = exponent.doubleValue() * LOG10_E;
    int scale = NumericMath.selectScale((int) Math.clamp(digits, -2000, 2000), exponent.scale());
    return round(evaluateExponential(exponent, getContext(digits, scale)), scale);
  }

  static BigDecimal computeNaturalLogarithm(BigDecimal value) {
    FloatFunctions.checkLogarithm(value.signum());
    int scale = NumericMath.selectScale(estimateLogarithmDigits(value), value.scale());
    return round(evaluateLogarithm(value, getContext(6, scale)), scale);
  }

  static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
    FloatFunctions.checkLogarithm(base.signum());
    FloatFunctions.checkLogarithm(value.signum());
    if (base.compareTo(BigDecimal.ONE) == 0) {
      throw Errors.createDivisionByZero();
    }
    int digits = estimateLogarithmDigits(value) - estimateLogarithmDigits(base);
    int scale = NumericMath.selectScale(digits, Math.max(base.scale(), value.scale()));
    MathContext context = getContext(digits + base.scale(), scale);
    return evaluateLogarithm(value, context)
        .divide(evaluateLogarithm(base, context), scale, RoundingMode.HALF_UP);
  }

  static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
    boolean isIntegral = exponent.stripTrailingZeros().scale() <= 0;
    FloatFunctions.checkPower(base.signum(), exponent.signum(), isIntegral);
    double digits = base.signum() == 0 ? 0 : estimateLog10(base.abs()) * exponent.doubleValue();
    NumericMath.checkMagnitude((long) digits);
    if (isIntegral && Math.abs(exponent.doubleValue()) < 1e9) {
      int scale = NumericMath.selectScale(0, base.scale());
      return digits < -scale - 1
          ? round(BigDecimal.ZERO, scale)
          : round(base.pow(exponent.intValue(), getContext(digits, scale)), scale);
    }
    if (base.signum() == 0) {
      return round(BigDecimal.ZERO, NumericMath.MIN_SIGNIFICANT_DIGITS);
    }
    int scale =
        NumericMath.selectScale(
            estimatePowerDigits(base.abs(), exponent, digits),
            Math.max(base.scale(), exponent.scale()));
    MathContext context = getContext(Math.min(digits, MAX_EXPONENT) + exponent.precision(), scale);
    BigDecimal result =
        evaluateExponential(evaluateLogarithm(base.abs(), context).multiply(exponent), context);
    return round(
        base.signum() < 0 && exponent.toBigInteger().testBit(0) ? result.negate() : result, scale);
  }

  /**
   * Returns PostgreSQL's estimate of {@code digits}. It uses a logarithm of eight digits, whose
   * rounding decides if {@code digits} is almost an integer.
   */
  private static int estimatePowerDigits(BigDecimal base, BigDecimal exponent, double digits) {
    if (Math.abs(digits) > 2000 || Math.abs(digits - Math.rint(digits)) > 0.01) {
      return (int) Math.max(digits, -2000);
    }
    int scale = Math.max(0, 8 - estimateLogarithmDigits(base));
    BigDecimal logarithm =
        evaluateLogarithm(base, getContext(6, scale)).setScale(scale, RoundingMode.HALF_UP);
    return (int)
        (logarithm.multiply(exponent).setScale(scale, RoundingMode.HALF_UP).doubleValue()
            / Math.log(10));
  }

  /** Sums the Taylor series of a halved argument, and squares the sum once per halving. */
  private static BigDecimal evaluateExponential(BigDecimal exponent, MathContext context) {
    double magnitude = Math.abs(exponent.doubleValue());
    if (magnitude >= MAX_EXPONENT) {
      NumericMath.checkMagnitude(exponent.signum() > 0 ? Long.MAX_VALUE : 0);
      return BigDecimal.ZERO;
    }
    int halvingCount = Math.max(0, Math.getExponent(magnitude) + 6);
    BigDecimal reduced = exponent.divide(BigDecimal.TWO.pow(halvingCount), context);
    BigDecimal sum = BigDecimal.ONE;
    BigDecimal term = reduced;
    for (int index = 2; estimateLog10(term.abs()) > -context.getPrecision(); index++) {
      sum = sum.add(term, context);
      term = term.multiply(reduced).divide(BigDecimal.valueOf(index), context);
    }
    return sum.pow(1 << halvingCount, context);
  }

  private static BigDecimal evaluateLogarithm(BigDecimal value, MathContext context) {
    return Logarithms.computeLogarithm(value, context.getPrecision() + GUARD_DIGITS);
  }

  /** Returns the decimal exponent of ln(value), as PostgreSQL estimates it. */
  private static int estimateLogarithmDigits(BigDecimal value) {
    BigDecimal distance = value.subtract(BigDecimal.ONE).abs();
    if (distance.compareTo(BigDecimal.valueOf(1, 1)) <= 0) {
      return distance.signum() == 0 ? 0 : distance.precision() - distance.scale() - 1;
    }
    // It reads only the first two digits in base 10,000.
    int exponent = (NumericMath.getWeight(value) - 1) * 4;
    int leadingDigits = value.movePointLeft(exponent).intValue();
    return (int) Math.log10(Math.abs(StrictMath.log(leadingDigits) + exponent * Math.log(10)));
  }

  /** Returns log10 of a value of any magnitude, and negative infinity for 0. */
  private static double estimateLog10(BigDecimal value) {
    int exponent = value.precision() - value.scale();
    return exponent + Math.log10(value.scaleByPowerOfTen(-exponent).doubleValue());
  }

  private static MathContext getContext(double integerDigits, int scale) {
    return new MathContext(
        (int) Math.clamp(integerDigits, 0, NumericMath.MAX_INTEGER_DIGITS) + scale + GUARD_DIGITS);
  }

  private static BigDecimal round(BigDecimal value, int scale) {
    return value.setScale(scale, RoundingMode.HALF_UP);
  }
}
