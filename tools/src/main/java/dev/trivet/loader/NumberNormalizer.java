package dev.trivet.loader;

import dev.trivet.columnar.DataType;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rewrites a number with grouped digits or a decimal comma in PostgreSQL's form. */
final class NumberNormalizer {
  private static final Pattern DECIMAL_POINT = createPattern(",", "\\.");
  private static final Pattern DECIMAL_COMMA = createPattern(".", ",");
  private static final Pattern GROUP_SEPARATOR = Pattern.compile("['\\h]");
  private static final Pattern FINITE_NUMBER =
      Pattern.compile("[-+]?(\\d+(\\.\\d*)?|\\.\\d+)([eE][-+]?\\d{1,6})?");

  /** A postcode or a telephone number, whose first character a number would lose. */
  private static final Pattern CODE = Pattern.compile("(\\+|-?0\\d).*");

  private static final int GROUP_DIGITS = 3;
  private static final int REAL_DIGITS = 6;
  private static final int DOUBLE_DIGITS = 15;

  /** Below ten to this power, a real may be subnormal and have fewer digits. So may a double. */
  private static final int MIN_NORMAL_EXPONENT = -37;

  private final DataType type;
  private final @Nullable Character decimalSeparator;
  private final boolean commaLocale;
  private final DecimalPointGuard guard;
  private final GroupingEvidence evidence;
  private final AtomicBoolean fileHasDecimalPoint;
  private final boolean integer;
  private final boolean inferredType;
  private final int maxScale;

  /** The length up to which every number survives the conversion to an inferred float. */
  private final int maxExactLength;

  NumberNormalizer(ColumnLayout column, FieldParsers parsers) {
    type = column.type();
    decimalSeparator = parsers.options().decimalSeparator();
    commaLocale = parsers.commaLocale();
    guard = parsers.guard();
    evidence = guard.getEvidence(column.name(), parsers.fileHasDecimalPoint());
    fileHasDecimalPoint = parsers.fileHasDecimalPoint();
    integer = type.isInteger();
    boolean exact = !parsers.options().allowRounding();
    inferredType = exact && parsers.inferredTypes();
    maxScale = exact && type.kind() == DataType.Kind.DECIMAL ? type.scale() : Integer.MAX_VALUE;
    int floatDigits = type.equals(DataType.REAL) ? REAL_DIGITS : DOUBLE_DIGITS;
    maxExactLength = inferredType && type.isFloatingPoint() ? floatDigits : Integer.MAX_VALUE;
    if (!parsers.inferredTypes()
        && type.kind() == DataType.Kind.DECIMAL
        && type.scale() == GROUP_DIGITS) {
      evidence.recordDeclaredScale();
    }
  }

  /** Returns whether the text is digits, with a sign and a decimal point, that need no check. */
  boolean isPlain(byte[] data, int start, int end) {
    int firstDigit = data[start] == '-' ? start + 1 : start;
    int point = -1;
    for (int i = firstDigit; i < end; i++) {
      if (data[i] < '0' || data[i] > '9') {
        if (data[i] != '.' || point >= 0) {
          return false;
        }
        point = i;
      }
    }
    int integerDigits = (point < 0 ? end : point) - firstDigit;
    if (inferredType
        && ((integerDigits > 1 && data[firstDigit] == '0') || end - start > maxExactLength)) {
      return false;
    }
    if (point < 0) {
      if (integerDigits > GROUP_DIGITS) {
        evidence.recordUngroupedNumber();
      } else {
        evidence.recordShortInteger(data, start, end);
      }
      return true;
    }
    if (integer || !allowsSeparator('.') || !fitsScale(data, point, end)) {
      return false;
    }
    boolean pointMayGroup =
        end - point - 1 == GROUP_DIGITS
            && decimalSeparator == null
            && integerDigits <= GROUP_DIGITS
            && data[firstDigit] > '0';
    if (pointMayGroup && !commaLocale) {
      guard.recordAssumedFraction(data, start, end);
      evidence.recordAssumedFraction(data, start, end);
    } else if (!pointMayGroup) {
      recordDecimalPoint();
    }
    return !(pointMayGroup && commaLocale);
  }

  String normalize(String input) {
    String text = input.replace('\u2212', '-');
    boolean hasPointReading = allowsSeparator('.') && DECIMAL_POINT.matcher(text).matches();
    boolean hasCommaReading = allowsSeparator(',') && DECIMAL_COMMA.matcher(text).matches();
    boolean hasOneSeparator = text.indexOf('.') >= 0 != text.indexOf(',') >= 0;
    if (hasPointReading && hasCommaReading && hasOneSeparator) {
      throw new AmbiguousValueException(
          "the number is ambiguous: use --decimal-separator . or --decimal-separator ,");
    }
    if (!hasPointReading && !hasCommaReading) {
      // A point that is neither the decimal separator nor between groups must not parse as one.
      return allowsSeparator('.') ? text : text.replace('.', '_');
    }
    if (!hasPointReading) {
      guard.recordDecimalComma(text);
    } else if (!hasCommaReading) {
      recordDecimalPoint();
    }
    String plain = removeGrouping(text, hasPointReading ? '.' : ',');
    if (isFinite(plain) && !isExact(plain)) {
      throw new InexactValueException(type);
    }
    return integer ? plain.replaceFirst("\\.0*$", "") : plain;
  }

  /** Returns {@code text} with an ASCII sign, a decimal point and no group separators. */
  static String removeGrouping(String text, char decimalSeparator) {
    return GROUP_SEPARATOR
        .matcher(text.replace(decimalSeparator == '.' ? ',' : '.', ' '))
        .replaceAll("")
        .replace(',', '.')
        .replace('\u2212', '-');
  }

  static boolean isFinite(String plain) {
    return FINITE_NUMBER.matcher(plain).matches();
  }

  /** Records a point that cannot group digits, as in 19.99. */
  private void recordDecimalPoint() {
    if (!fileHasDecimalPoint.get()) {
      fileHasDecimalPoint.set(true);
    }
    evidence.recordUngroupedNumber();
  }

  private boolean fitsScale(byte[] data, int point, int end) {
    for (int i = end - 1; i - point > maxScale; i--) {
      if (data[i] != '0') {
        return false;
      }
    }
    return true;
  }

  private boolean isExact(String plain) {
    if (inferredType && CODE.matcher(plain).matches()) {
      return false;
    }
    BigDecimal value = new BigDecimal(plain).stripTrailingZeros();
    boolean mayBeSubnormal =
        inferredType
            && type.isFloatingPoint()
            && value.precision() - value.scale() <= MIN_NORMAL_EXPONENT;
    if (value.precision() <= maxExactLength && !mayBeSubnormal) {
      return value.scale() <= maxScale;
    }
    double stored = type.equals(DataType.REAL) ? value.floatValue() : value.doubleValue();
    return Double.isFinite(stored)
        && (BigDecimal.valueOf(stored).compareTo(value) == 0
            || new BigDecimal(stored, new MathContext(value.precision())).compareTo(value) == 0);
  }

  private boolean allowsSeparator(char separator) {
    return decimalSeparator == null || decimalSeparator == separator;
  }

  private static Pattern createPattern(String groupSeparator, String decimalSeparator) {
    return Pattern.compile(
        ("[-+]?(\\d*(%2$s\\d*)?([eE][-+]?\\d+)?"
                + "|[1-9]\\d{0,2}(?<group>[%1$s'\\h])\\d{3}(\\k<group>\\d{3}){0,19}(%2$s\\d*)?)")
            .formatted(groupSeparator, decimalSeparator));
  }
}
