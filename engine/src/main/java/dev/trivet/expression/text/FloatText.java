package dev.trivet.expression.text;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.SqlWhitespace;
import dev.trivet.expression.value.Strings;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Text input and output of REAL and DOUBLE PRECISION. */
public final class FloatText {
  private static final BigDecimal HALF = new BigDecimal("0.5");
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?([0-9]+(?:\\.[0-9]*)?|\\.[0-9]+)(?:e[+-]?[0-9]+)?");

  private FloatText() {}

  /** Returns the count of decimal digits that {@code type} always preserves. */
  public static int getDigitCount(DataType type) {
    return type.kind() == Kind.REAL ? 6 : 15;
  }

  static double parse(DataType type, String text) {
    String trimmed = SqlWhitespace.stripText(text).toLowerCase(Locale.ROOT);
    return switch (trimmed) {
      case "nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> {
        Matcher matcher = NUMBER.matcher(trimmed);
        if (!matcher.matches()) {
          throw Errors.createInvalidText(type, text);
        }
        double value =
            type.kind() == Kind.REAL ? Float.parseFloat(trimmed) : Double.parseDouble(trimmed);
        if (Double.isInfinite(value)
            || (value == 0 && matcher.group(1).chars().anyMatch(c -> c > '0'))) {
          throw Errors.createNumericRangeError("\"" + text + "\" is out of range for type " + type);
        }
        yield value;
      }
    };
  }

  /** Returns the shortest text that reads back as {@code value}, laid out as by {@code %g}. */
  static String format(DataType type, double value) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    if (value == 0) {
      return 1 / value < 0 ? "-0" : "0";
    }
    String shortest =
        type.kind() == Kind.REAL ? Float.toString((float) value) : Double.toString(value);
    BigDecimal decimal = new BigDecimal(shortest).stripTrailingZeros();
    if (Math.abs(value) >= (type.kind() == Kind.REAL ? 0x1p24 : 0x1p53)) {
      decimal = avoidMidpoint(type, value, decimal);
    }
    if (decimal.precision() == 2 && Math.abs(value) < Float.MIN_NORMAL) {
      // Java prints two digits of the smallest subnormal values, for which one can suffice.
      BigDecimal digit = new BigDecimal(value).round(new MathContext(1));
      if ((type.kind() == Kind.REAL ? digit.floatValue() : digit.doubleValue()) == value) {
        decimal = digit;
      }
    }
    int exponent = decimal.precision() - decimal.scale() - 1;
    if (exponent >= -4 && exponent < getDigitCount(type)) {
      return decimal.toPlainString();
    }
    return decimal.movePointLeft(exponent).stripTrailingZeros().toPlainString()
        + (exponent < 0 ? "e-" : "e+")
        + Strings.padWithZeros(Math.abs(exponent), 2);
  }

  /** Unlike Java, PostgreSQL prints no number that is exactly halfway between two values. */
  private static BigDecimal avoidMidpoint(DataType type, double value, BigDecimal shortest) {
    BigDecimal exact = new BigDecimal(value);
    BigDecimal decimal = shortest;
    for (int precision = shortest.precision() + 1; isMidpoint(type, decimal); precision++) {
      decimal = exact.round(new MathContext(precision, RoundingMode.HALF_EVEN));
    }
    return decimal.stripTrailingZeros();
  }

  /** At these magnitudes each midpoint is an integer. */
  private static boolean isMidpoint(DataType type, BigDecimal number) {
    BigDecimal below = number.subtract(HALF);
    BigDecimal above = number.add(HALF);
    return type.kind() == Kind.REAL
        ? below.floatValue() != above.floatValue()
        : below.doubleValue() != above.doubleValue();
  }
}
