package dev.trivet.expression;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A template of {@code to_char} or {@code to_number} for numbers, in the C locale. */
final class NumberTemplate {
  private static final Pattern TOKEN =
      Pattern.compile("(?i)\"[^\"]*\"?|FM|MI|PL|SG|PR|RN|TH|EEEE|.", Pattern.DOTALL);
  private static final Set<String> UNSUPPORTED = Set.of("PL", "RN", "TH", "EEEE", "V");

  /** Keywords in upper case, and literal text behind a double quote. */
  private final List<String> tokens = new ArrayList<>();

  /** The digit positions before and after the decimal point, each a 9 or a 0. */
  private final StringBuilder integerSlots = new StringBuilder();

  private final StringBuilder fractionSlots = new StringBuilder();
  private final boolean compact;

  NumberTemplate(String template) {
    Matcher matcher = TOKEN.matcher(template);
    while (matcher.find()) {
      addToken(matcher.group());
    }
    compact = tokens.removeIf("FM"::equals);
  }

  private void addToken(String text) {
    String keyword = text.toUpperCase(Locale.ROOT);
    if (UNSUPPORTED.contains(keyword)) {
      throw Errors.createUnsupported("the number template field \"" + keyword + "\"");
    }
    switch (keyword) {
      case "9", "0" -> {
        (tokens.contains(".") ? fractionSlots : integerSlots).append(keyword);
        tokens.add("9");
      }
      case ".", "D" -> {
        if (tokens.contains(".")) {
          throw new TrivetException(SqlState.SYNTAX_ERROR, "multiple decimal points");
        }
        tokens.add(".");
      }
      case ",", "G" -> tokens.add(",");
      case "FM", "MI", "SG", "PR", "S" -> tokens.add(keyword);
      case "L" -> tokens.add("\" ");
      default -> tokens.add('"' + text.replace("\"", ""));
    }
  }

  String format(double value) {
    // A value without digits overflows the template, which prints as number signs.
    return format(
        Double.isFinite(value)
            ? new BigDecimal(value).setScale(fractionSlots.length(), RoundingMode.HALF_EVEN)
            : BigDecimal.TEN.pow(integerSlots.length()));
  }

  String format(BigDecimal value) {
    BigDecimal rounded = value.setScale(fractionSlots.length(), RoundingMode.HALF_UP);
    boolean negative = rounded.signum() < 0;
    String digits = fillSlots(rounded.abs());
    StringBuilder result = new StringBuilder();
    int slot = 0;
    boolean started = false;
    for (String token : tokens) {
      boolean isVisible = token.equals(".") || (token.equals("9") && digits.charAt(slot) != ' ');
      if (isVisible && !started) {
        result.append(getLeadingSign(negative));
        started = true;
      }
      switch (token) {
        case "9" -> result.append(compact && !isVisible ? "" : digits.charAt(slot));
        case "." -> result.append('.');
        case "," -> result.append(started ? "," : getBlank());
        case "S" -> result.append(started ? getSign(negative) : "");
        case "SG" -> result.append(getSign(negative));
        case "MI" -> result.append(negative ? "-" : getBlank());
        case "PR" -> result.append(negative ? ">" : getBlank());
        default -> result.append(token, 1, token.length());
      }
      slot += token.equals("9") ? 1 : 0;
    }
    return result.toString();
  }

  /** Keeps the digits and the decimal point, and takes the sign from a minus or angle bracket. */
  BigDecimal parse(String text) {
    String digits = text.replaceAll(tokens.contains(".") ? "[^0-9.]" : "\\..*|[^0-9]", "");
    BigDecimal value = NumericMath.parse(digits);
    value = value.setScale(Math.min(value.scale(), fractionSlots.length()), RoundingMode.DOWN);
    return text.contains("-") || text.contains("<") ? value.negate() : value;
  }

  /** Returns one character per digit position, with a space for a suppressed zero. */
  private String fillSlots(BigDecimal magnitude) {
    int integerCount = integerSlots.length();
    int slotCount = integerCount + fractionSlots.length();
    String unscaled = magnitude.unscaledValue().toString();
    if (unscaled.length() > slotCount) {
      return "#".repeat(slotCount);
    }
    char[] digits = ("0".repeat(slotCount - unscaled.length()) + unscaled).toCharArray();
    int end = slotCount;
    int requiredEnd = integerCount + fractionSlots.lastIndexOf("0") + 1;
    while (compact && end > requiredEnd && digits[end - 1] == '0') {
      digits[--end] = ' ';
    }
    // The units digit is printed unless a fraction digit follows.
    int suppressible = end > integerCount ? integerCount : integerCount - 1;
    for (int slot = 0;
        slot < suppressible && digits[slot] == '0' && integerSlots.charAt(slot) == '9';
        slot++) {
      digits[slot] = ' ';
    }
    return new String(digits);
  }

  /** Returns what precedes the first visible digit. */
  private String getLeadingSign(boolean negative) {
    if (tokens.contains("PR")) {
      return negative ? "<" : getBlank();
    }
    if (tokens.contains("S")) {
      return tokens.indexOf("S") < tokens.indexOf("9") ? getSign(negative) : "";
    }
    if (tokens.contains("MI") || tokens.contains("SG")) {
      return "";
    }
    return negative ? "-" : getBlank();
  }

  private String getBlank() {
    return compact ? "" : " ";
  }

  private static String getSign(boolean negative) {
    return negative ? "-" : "+";
  }
}
