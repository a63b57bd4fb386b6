package dev.trivet.loader;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a number with grouped digits or a decimal comma in PostgreSQL's form.
 *
 * @param decimalSeparator null if the user did not say
 * @param integer whether the column holds integers, where a fraction of zeros is dropped
 * @param commaLocale whether the file's dialect suggests that a point may group digits
 */
record NumberNormalizer(
    @Nullable Character decimalSeparator, boolean integer, boolean commaLocale) {
  private static final Pattern DECIMAL_POINT = createPattern(",", "\\.");
  private static final Pattern DECIMAL_COMMA = createPattern(".", ",");
  private static final int GROUP_DIGITS = 3;

  /** Returns whether the text is digits, with a sign and with a point that has only one reading. */
  boolean isPlain(byte[] data, int start, int end) {
    for (int i = start; i < end; i++) {
      boolean isPlainCharacter =
          data[i] == '.'
              ? !integer && isPointDecimal(end - i - 1)
              : (data[i] >= '0' && data[i] <= '9') || data[i] == '-';
      if (!isPlainCharacter) {
        return false;
      }
    }
    return true;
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
    String plain = text.replaceAll(hasPointReading ? "[,'\\h]" : "[.'\\h]", "").replace(',', '.');
    return integer ? plain.replaceFirst("\\.0*$", "") : plain;
  }

  private boolean isPointDecimal(int followingCount) {
    return decimalSeparator == null
        ? !commaLocale || followingCount != GROUP_DIGITS
        : decimalSeparator == '.';
  }

  private boolean allowsSeparator(char separator) {
    return decimalSeparator == null || decimalSeparator == separator;
  }

  private static Pattern createPattern(String groupSeparator, String decimalSeparator) {
    return Pattern.compile(
        "[-+]?(\\d*(%2$s\\d*)?([eE][-+]?\\d+)?|[1-9]\\d{0,2}([%1$s'\\h]\\d{3}){1,20}(%2$s\\d*)?)"
            .formatted(groupSeparator, decimalSeparator));
  }
}
