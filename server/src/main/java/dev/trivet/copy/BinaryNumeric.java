package dev.trivet.copy;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import io.netty.buffer.ByteBuf;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/**
 * PostgreSQL's binary form of {@code numeric}: a digit count, the weight of the first digit, a sign
 * and a display scale, then digits in base 10,000. All are 16 bits wide.
 */
final class BinaryNumeric {
  private static final int DECIMAL_DIGITS = 4;
  private static final BigInteger BASE = BigInteger.valueOf(10_000);
  private static final int POSITIVE = 0;
  private static final int NEGATIVE = 0x4000;

  /** Bounds the digit count, weight and scale, and with them the work of decoding. */
  private static final int MAX_MAGNITUDE = 255;

  private BinaryNumeric() {}

  static void write(BigDecimal value, ByteBuf output) {
    int fractionDigitCount = Math.ceilDiv(value.scale(), DECIMAL_DIGITS);
    BigInteger remaining =
        value.abs().movePointRight(fractionDigitCount * DECIMAL_DIGITS).toBigInteger();
    short[] digits = new short[value.precision() / DECIMAL_DIGITS + 2];
    int end = 0;
    while (remaining.signum() > 0) {
      BigInteger[] quotientAndRemainder = remaining.divideAndRemainder(BASE);
      remaining = quotientAndRemainder[0];
      digits[end++] = quotientAndRemainder[1].shortValue();
    }
    int start = 0;
    while (start < end && digits[start] == 0) {
      start++;
    }
    output.writeShort(end - start);
    output.writeShort(end == 0 ? 0 : end - fractionDigitCount - 1);
    output.writeShort(value.signum() < 0 ? NEGATIVE : POSITIVE);
    output.writeShort(value.scale());
    for (int i = end - 1; i >= start; i--) {
      output.writeShort(digits[i]);
    }
  }

  static BigDecimal read(ByteBuf input) {
    int digitCount = input.readUnsignedShort();
    int weight = input.readShort();
    int sign = input.readUnsignedShort();
    int scale = input.readUnsignedShort();
    if (sign != POSITIVE && sign != NEGATIVE) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED, "numeric NaN and infinity are not supported");
    }
    if (digitCount > MAX_MAGNITUDE || Math.abs(weight) > MAX_MAGNITUDE || scale > MAX_MAGNITUDE) {
      throw new TrivetException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
    }
    BigInteger unscaled = BigInteger.ZERO;
    for (int i = 0; i < digitCount; i++) {
      int digit = input.readUnsignedShort();
      if (digit >= BASE.intValue()) {
        throw new TrivetException(
            SqlState.INVALID_BINARY_REPRESENTATION, "invalid digit " + digit + " in a numeric");
      }
      unscaled = unscaled.multiply(BASE).add(BigInteger.valueOf(digit));
    }
    BigDecimal value = new BigDecimal(unscaled, (digitCount - weight - 1) * DECIMAL_DIGITS);
    return (sign == NEGATIVE ? value.negate() : value).setScale(scale, RoundingMode.DOWN);
  }
}
