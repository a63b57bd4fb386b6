package dev.trivet.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.expression.value.Strings;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Reads one text for {@code to_number}. As in PostgreSQL, a digit position consumes one byte. */
public final class NumberTemplateParser {
  private final NumberTemplate template;
  private final byte[] text;
  private final StringBuilder digits = new StringBuilder();
  private char sign = ' ';
  private int offset;
  private int digitCount;
  private int fractionCount;
  private boolean hasPoint;

  private NumberTemplateParser(NumberTemplate template, String text) {
    this.template = template;
    this.text = text.getBytes(UTF_8);
  }

  public static @Nullable BigDecimal parseNumber(NumberTemplate template, String text) {
    return template.getTokens().isEmpty()
        ? null
        : new NumberTemplateParser(template, text).readTokens();
  }

  private BigDecimal readTokens() {
    for (NumberTemplate.Token token : template.getTokens()) {
      switch (token.keyword()) {
        case "9", "0", "." -> readPosition(!token.keyword().equals("."));
        case ",", "G" -> offset += !template.hasKeyword("FM") && peekByte(0) == ',' ? 1 : 0;
        case "L" -> skipNonNumeric(1);
        case "MI" -> readFixedSign("-");
        case "PL" -> readFixedSign("+");
        case "SG" -> readFixedSign("+-");
        case "TH" -> skipNonNumeric(template.hasKeyword(".") ? 0 : 2);
        case "" -> skipCharacter();
        default -> {}
      }
    }
    BigDecimal value = NumericMath.parse(sign + Strings.trim(digits.toString(), ".", false, true));
    if (value.signum() != 0 && value.precision() - value.scale() > template.getIntegerCount()) {
      throw Errors.createOutOfRange(DataType.NUMERIC);
    }
    return value;
  }

  private void readPosition(boolean isDigitPosition) {
    offset += peekByte(0) == ' ' ? 1 : 0;
    if (sign == ' ' && isDigitPosition && digitCount == 0) {
      if (isSign(0) || (template.hasKeyword("PR") && peekByte(0) == '<')) {
        sign = peekByte(0) == '+' ? '+' : '-';
        offset++;
      }
    }
    boolean isConsumed =
        isDigit(0) || (peekByte(0) == '.' && template.hasKeyword(".") && !hasPoint);
    if (isDigit(0)) {
      if (hasPoint && fractionCount == template.getFractionCount()) {
        offset++;
        return;
      }
      digitCount++;
      fractionCount += hasPoint ? 1 : 0;
    }
    if (isConsumed) {
      hasPoint |= peekByte(0) == '.';
      digits.append(peekByte(0));
    }
    if (sign == ' ' && digitCount > 0) {
      if (isConsumed && template.hasKeyword("S") && isSign(1)) {
        sign = peekByte(1);
        offset++;
      } else if (template.hasFixedSign() && isSign(0)) {
        sign = peekByte(0);
      }
    }
    offset++;
  }

  private void readFixedSign(String signs) {
    if (signs.indexOf(peekByte(0)) >= 0) {
      sign = peekByte(0);
      offset++;
    } else {
      skipNonNumeric(1);
    }
  }

  private void skipNonNumeric(int maxCount) {
    for (int count = 0; count < maxCount && "0123456789.,+-".indexOf(peekByte(0)) < 0; count++) {
      skipCharacter();
    }
  }

  private void skipCharacter() {
    char leadByte = peekByte(0);
    offset += leadByte >= 0xf0 ? 4 : leadByte >= 0xe0 ? 3 : leadByte >= 0xc0 ? 2 : 1;
  }

  private boolean isDigit(int distance) {
    return Character.isDigit(peekByte(distance));
  }

  private boolean isSign(int distance) {
    return peekByte(distance) == '+' || peekByte(distance) == '-';
  }

  /** Returns 0 beyond the end of the text. */
  private char peekByte(int distance) {
    return offset + distance < text.length ? (char) (text[offset + distance] & 0xff) : 0;
  }
}
