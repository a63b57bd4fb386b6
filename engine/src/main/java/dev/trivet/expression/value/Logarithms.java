package dev.trivet.expression.value;

import dev.trivet.io.cpu.TimeSlice;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Natural logarithms in binary fixed point. A value is 2^k * (1 + j / 64) * r with r near 1, so its
 * logarithm is two cached constants and a short series.
 */
public final class Logarithms {
  private static final int INDEX_BITS = 6;
  private static final int STEP_COUNT = 1 << INDEX_BITS;

  /** Enough for the largest scale that PostgreSQL gives a logarithm. */
  private static final int MAX_CACHED_BITS = 4096;

  private static final Map<Step, BigInteger> STEP_LOGARITHMS = new ConcurrentHashMap<>();

  /** The value 1 + {@code index} / 64, with {@code bits} fractional bits. */
  private record Step(int index, int bits) {
    BigInteger getValue() {
      return BigInteger.valueOf((long) STEP_COUNT + index).shiftLeft(bits - INDEX_BITS);
    }

    BigInteger getLogarithm() {
      return bits > MAX_CACHED_BITS
          ? computeLogarithm()
          : STEP_LOGARITHMS.computeIfAbsent(this, Step::computeLogarithm);
    }

    private BigInteger computeLogarithm() {
      return computeRatioLogarithm(getValue(), BigInteger.ONE.shiftLeft(bits), bits);
    }
  }

  private Logarithms() {}

  /** Returns the logarithm of a positive {@code value}, with an error below 10^-{@code scale}. */
  public static BigDecimal computeLogarithm(BigDecimal value, int scale) {
    // Over 32 further bits absorb the series' rounding, and the error of ln(2) times k.
    int bits = (int) (scale * 10L / 3 + 96) / Long.SIZE * Long.SIZE;
    BigInteger numerator = value.setScale(Math.max(0, value.scale())).unscaledValue();
    BigInteger denominator = getPowerOfTen(Math.max(0, value.scale()));
    int shift = bits + 1 + denominator.bitLength() - numerator.bitLength();
    BigInteger quotient = numerator.shiftLeft(shift).divide(denominator);
    int excessBits = quotient.bitLength() - bits - 1;
    BigInteger mantissa = quotient.shiftRight(excessBits);
    Step step = new Step(mantissa.shiftRight(bits - INDEX_BITS).intValue() - STEP_COUNT, bits);
    BigInteger logarithm =
        new Step(STEP_COUNT, bits)
            .getLogarithm()
            .multiply(BigInteger.valueOf((long) bits + excessBits - shift))
            .add(step.getLogarithm())
            .add(computeRatioLogarithm(mantissa, step.getValue(), bits));
    return new BigDecimal(logarithm.multiply(getPowerOfTen(scale)).shiftRight(bits), scale);
  }

  /** Sums the series of 2 artanh((larger - smaller) / (larger + smaller)). */
  private static BigInteger computeRatioLogarithm(BigInteger larger, BigInteger smaller, int bits) {
    BigInteger power = larger.subtract(smaller).shiftLeft(bits).divide(larger.add(smaller));
    BigInteger square = power.multiply(power).shiftRight(bits);
    BigInteger sum = power;
    for (int divisor = 3; power.signum() > 0; divisor += 2) {
      TimeSlice.chargeWork(bits);
      power = power.multiply(square).shiftRight(bits);
      sum = sum.add(power.divide(BigInteger.valueOf(divisor)));
    }
    return sum.shiftLeft(1);
  }

  /** {@link BigDecimal} caches these. */
  private static BigInteger getPowerOfTen(int exponent) {
    return BigDecimal.ONE.setScale(exponent).unscaledValue();
  }
}
