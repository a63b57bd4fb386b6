package dev.trivet.expression.text;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.value.Strings;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;

/** Formats one number for {@code to_char}. */
public final class NumberTemplatePrinter {
  private final NumberTemplate template;
  private final boolean isNegative;
  private final boolean isCompact;
  private final boolean hasBrackets;
  private final boolean hasTrailingSign;

  /** The magnitude, or number signs if it overflows the template. */
  private final String digits;

  /** The number of integer positions before the first digit. */
  private final int paddingCount;

  /** The index of the last character of {@code digits} that FM keeps, or -1 to keep all. */
  private final int lastKeptIndex;

  /** The position after which a trailing sign or a closing bracket follows. */
  private final int lastPosition;

  private final StringBuilder result = new StringBuilder();
  private boolean needsSign;
  private boolean followsDigit;
  private int position;
  private int digitIndex;

  /** The result ends at the first position for which {@code digits} has no character. */
  private int maxLength = Integer.MAX_VALUE;

  private NumberTemplatePrinter(
      NumberTemplate template, boolean isNegative, String magnitude, int scale) {
    this.template = template;
    this.isNegative = isNegative;
    isCompact = template.hasKeyword("FM");
    int integerCount = template.getIntegerCount();
    int integerLength = magnitude.contains(".") ? magnitude.indexOf('.') : magnitude.length();
    paddingCount = Math.max(0, integerCount - integerLength);
    digits =
        integerLength > integerCount
            ? "#".repeat(integerCount) + "." + "#".repeat(scale)
            : magnitude;
    hasBrackets =
        template.hasKeyword("PR") && (isNegative || !isCompact || template.hasFixedSign());
    hasTrailingSign =
        template.hasKeyword("S")
            && (template.getSignIndex() < 0 || template.getSignIndex() == integerCount);
    needsSign =
        template.hasFixedSign()
            ? !template.hasKeyword("MI") && !template.hasKeyword("SG")
            : isNegative || !isCompact || template.hasKeyword("S");
    lastKeptIndex =
        isCompact && template.hasKeyword(".") && digits.contains(".")
            ? Math.clamp(
                template.getZeroEnd() - (long) paddingCount,
                Strings.trim(digits, "0", false, true).length() - 1,
                digits.length() - 1)
            : -1;
    int positionCount = integerCount + scale + (template.hasKeyword(".") ? 1 : 0);
    lastPosition = positionCount - (needsSign || paddingCount > 0 ? 1 : 2);
  }

  public static String formatDecimal(NumberTemplate template, BigDecimal value) {
    BigDecimal rounded = value.setScale(template.getFractionCount(), RoundingMode.HALF_UP);
    return new NumberTemplatePrinter(
            template, rounded.signum() < 0, rounded.abs().toPlainString(), rounded.scale())
        .formatTokens();
  }

  /** Prints only as many fractional digits as keep the total within {@code maxDigitCount}. */
  public static String formatFloat(NumberTemplate template, double value, int maxDigitCount) {
    int integerLength = formatMagnitude(value, 0).length();
    int scale = Math.clamp(maxDigitCount - (long) integerLength, 0, template.getFractionCount());
    return new NumberTemplatePrinter(
            template, Double.compare(value, 0) < 0, formatMagnitude(value, scale), scale)
        .formatTokens();
  }

  /** Returns the English ordinal suffix of a number that ends with {@code digits}. */
  public static String getOrdinalSuffix(String digits, boolean isUpperCase) {
    char last =
        digits.startsWith("1", digits.length() - 2) ? '0' : digits.charAt(digits.length() - 1);
    String suffix = last == '1' ? "st" : last == '2' ? "nd" : last == '3' ? "rd" : "th";
    return isUpperCase ? suffix.toUpperCase(Locale.ROOT) : suffix;
  }

  private static String formatMagnitude(double value, int scale) {
    return Double.isFinite(value)
        ? new BigDecimal(Math.abs(value)).setScale(scale, RoundingMode.HALF_EVEN).toPlainString()
        : Double.toString(Math.abs(value));
  }

  private String formatTokens() {
    for (NumberTemplate.Token token : template.getTokens()) {
      switch (token.keyword()) {
        case "9", "0", "." -> appendPosition(token.keyword().equals("0"));
        case ",", "G" -> result.append(followsDigit ? "," : getBlank());
        case "L" -> result.append(' ');
        case "MI" -> result.append(isNegative ? "-" : getBlank());
        case "PL" -> result.append(isNegative ? getBlank() : "+");
        case "SG" -> result.append(getSign());
        case "TH" -> appendOrdinalSuffix(token.text().equals("TH"));
        case "" -> result.append(token.text());
        default -> {}
      }
    }
    return result.substring(0, Math.min(maxLength, result.length()));
  }

  private void appendOrdinalSuffix(boolean isUpperCase) {
    if (isNegative || digits.startsWith("#") || template.hasKeyword(".")) {
      return;
    }
    if (!Character.isDigit(digits.charAt(digits.length() - 1))) {
      throw new TrivetException(
          SqlState.INVALID_TEXT_REPRESENTATION, "\"" + digits + "\" is not a number");
    }
    result.append(getOrdinalSuffix(digits, isUpperCase));
  }

  private void appendPosition(boolean isZeroPosition) {
    boolean isBlank = position < Math.min(paddingCount, template.getZeroStart());
    if (needsSign && !hasTrailingSign && !isBlank && (!isAtOptionalZero() || endsAtPoint())) {
      result.append(
          template.hasKeyword("S")
              ? getSign()
              : hasBrackets ? (isNegative ? "<" : " ") : isNegative ? "-" : getBlank());
      needsSign = false;
    }
    if (position < paddingCount) {
      result.append(isBlank ? getBlank() : "0");
      followsDigit = !isBlank;
    } else {
      appendDigit(isZeroPosition);
    }
    if (position == lastPosition && digitIndex != lastKeptIndex) {
      if (hasBrackets && !needsSign) {
        result.append(isNegative ? '>' : ' ');
      } else if (hasTrailingSign) {
        result.append(getSign());
      }
    }
    position++;
  }

  private void appendDigit(boolean isZeroPosition) {
    followsDigit = false;
    if (digits.startsWith(".", digitIndex)) {
      result.append('.');
    } else if (lastKeptIndex < 0 || digitIndex <= lastKeptIndex || isZeroPosition) {
      if (isAtOptionalZero()) {
        result.append(endsAtPoint() ? "0" : getBlank());
      } else if (digitIndex == digits.length()) {
        maxLength = Math.min(maxLength, result.length());
      } else {
        result.append(digits.charAt(digitIndex));
        followsDigit = true;
      }
    }
    digitIndex = Math.min(digitIndex + 1, digits.length());
  }

  /** Returns whether the next digit is the zero of "0.5", and no 0 in the template requires it. */
  private boolean isAtOptionalZero() {
    return digitIndex == 0
        && digits.startsWith("0.")
        && template.getZeroStart() == Integer.MAX_VALUE;
  }

  private boolean endsAtPoint() {
    return digits.startsWith(".", lastKeptIndex);
  }

  private String getBlank() {
    return isCompact ? "" : " ";
  }

  private String getSign() {
    return isNegative ? "-" : "+";
  }
}
