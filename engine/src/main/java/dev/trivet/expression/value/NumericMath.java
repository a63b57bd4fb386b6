package dev.trivet.expression.value;

import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.VectorBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** The types, limits and result scales of exact numbers. */
public final class NumericMath {
  /** The largest scale that a NUMERIC value can store. */
  public static final int MAX_SCALE = 255;

  /** PostgreSQL's limit on the digits before the decimal point. */
  public static final int MAX_INTEGER_DIGITS = 131_072;

  /** The fewest significant digits that PostgreSQL gives an inexact result. */
  public static final int MIN_SIGNIFICANT_DIGITS = 16;

  /** The largest scale that PostgreSQL gives an inexact result. */
  private static final int MAX_INEXACT_SCALE = 1000;

  /** PostgreSQL stores numerics in base 10,000, and derives result scales from that form. */
  private static final int GROUP_DIGITS = 4;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(DataType.MAX_LONG_PRECISION + 1).toArray();
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?([0-9]+(\\.[0-9]*)?|\\.[0-9]+)([eE][+-]?[0-9]{1,9})?");
  private static final Pattern NON_FINITE = Pattern.compile("(?i)nan|[+-]?inf(inity)?");

  private NumericMath() {}

  /** Divides with PostgreSQL's result scale, which depends on the values (select_div_scale). */
  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw Errors.createDivisionByZero();
    }
    int weight = getWeight(dividend) - getWeight(divisor);
    if (getFirstGroup(dividend) <= getFirstGroup(divisor)) {
      weight--;
    }
    int scale = selectScale(weight * GROUP_DIGITS, Math.max(dividend.scale(), divisor.scale()));
    return dividend.divide(divisor, scale, RoundingMode.HALF_UP);
  }

  /** Returns the DECIMAL with these digit counts, or NUMERIC if they exceed 38 together. */
  public static DataType createType(int integerDigits, int scale) {
    int precision = Math.max(1, Math.max(0, integerDigits) + scale);
    return precision > DataType.MAX_PRECISION
        ? DataType.NUMERIC
        : DataType.decimal(precision, scale);
  }

  /** Appends {@code value} rounded to an integer, DECIMAL or NUMERIC type, checking its range. */
  public static void append(DataType type, BigDecimal value, VectorBuilder builder) {
    if (type.kind() == Kind.NUMERIC
        && value.precision() <= DataType.MAX_LONG_PRECISION
        && value.scale() >= 0
        && value.scale() <= MAX_SCALE) {
      // Unlike unscaledValue(), this creates no BigInteger.
      long unscaled = value.scaleByPowerOfTen(value.scale()).longValue();
      ((BytesVectorBuilder) builder).appendNumeric(unscaled, value.scale());
      return;
    }
    if (type.kind() == Kind.NUMERIC) {
      checkMagnitude(value.precision() - (long) value.scale());
      ((BytesVectorBuilder) builder).append(Decimals.encodeNumeric(value));
      return;
    }
    BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
    BigInteger unscaled = rounded.unscaledValue();
    if (type.isInteger()
        ? unscaled.bitLength() >= Long.SIZE || !TypeRanges.contains(type, unscaled.longValue())
        : rounded.precision() > type.precision()) {
      throw Errors.createOutOfRange(type);
    }
    switch (builder) {
      case LongVectorBuilder longs -> longs.append(unscaled.longValue());
      case BytesVectorBuilder strings -> strings.append(unscaled.toByteArray());
    }
  }

  /** Parses PostgreSQL's numeric syntax. The result's scale is not negative. */
  public static BigDecimal parse(String text) {
    String trimmed = SqlWhitespace.stripText(text);
    if (NON_FINITE.matcher(trimmed).matches()) {
      throw Errors.createUnsupported("the numeric value \"" + trimmed + "\"");
    }
    if (trimmed.length() > MAX_INTEGER_DIGITS + MAX_SCALE) {
      throw createFormatOverflow();
    }
    if (!NUMBER.matcher(trimmed).matches()) {
      throw Errors.createInvalidText(DataType.NUMERIC, text);
    }
    BigDecimal value = new BigDecimal(trimmed);
    checkMagnitude(Math.max(value.precision() - (long) value.scale(), value.scale()));
    return value.scale() < 0 ? value.setScale(0) : value;
  }

  public static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches();
  }

  public static void checkMagnitude(long integerDigits) {
    if (integerDigits > MAX_INTEGER_DIGITS) {
      throw createFormatOverflow();
    }
  }

  /** Returns the scale of an inexact result that has about {@code integerDigits} digits. */
  public static int selectScale(int integerDigits, int argumentScale) {
    return Math.clamp(
        Math.max(MIN_SIGNIFICANT_DIGITS - integerDigits, argumentScale), 0, MAX_INEXACT_SCALE);
  }

  /** Returns the power of 10,000 of the first non-zero digit group. */
  public static int getWeight(BigDecimal value) {
    return value.signum() == 0
        ? 0
        : Math.floorDiv(value.precision() - value.scale() - 1, GROUP_DIGITS);
  }

  public static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns whether {@code type} is an integer or a DECIMAL. */
  public static boolean isFixedPoint(DataType type) {
    return type.isInteger() || type.kind() == Kind.DECIMAL;
  }

  public static boolean isExact(DataType type) {
    return isFixedPoint(type) || type.kind() == Kind.NUMERIC;
  }

  /** Returns the most digits before the decimal point that a fixed-point type can have. */
  public static int getIntegerDigits(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      default -> type.precision() - type.scale();
    };
  }

  private static int getFirstGroup(BigDecimal value) {
    return value.abs().movePointLeft(getWeight(value) * GROUP_DIGITS).intValue();
  }

  private static TrivetException createFormatOverflow() {
    return new TrivetException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
  }
}
