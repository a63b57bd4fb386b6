package dev.trivet.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.parser.PostgresParser.StringContext;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Removes the quotes and escapes of string constants. */
final class StringLiterals {
  private static final Pattern QUOTE_PAIR = Pattern.compile("'(\\s*)'");
  private static final Pattern ESCAPE =
      Pattern.compile(
          "''|\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})"
              + "|(?<units>u[dD][89abAB]\\p{XDigit}{2}\\\\u\\p{XDigit}{4})"
              + "|(?<unicode>u\\p{XDigit}{4}|U\\p{XDigit}{8})|(?<other>.))",
          Pattern.DOTALL);

  private StringLiterals() {}

  static String decode(StringContext string) {
    String text = string.getText();
    if (string.DOLLAR_STRING() != null) {
      int delimiterLength = text.indexOf('$', 1) + 1;
      return text.substring(delimiterLength, text.length() - delimiterLength);
    }
    String body = text.substring(text.indexOf('\'') + 1, text.length() - 1);
    if (string.ESCAPE_STRING() != null) {
      return decodeEscapes(body, Tokens.getPosition(string));
    }
    // Two adjacent quotes are one quote, and two around a line break continue the string.
    return body.indexOf('\'') < 0
        ? body
        : QUOTE_PAIR.matcher(body).replaceAll(pair -> pair.group(1).isEmpty() ? "'" : "");
  }

  /** Octal and hexadecimal escapes give bytes, so the result is validated as UTF-8 at the end. */
  private static String decodeEscapes(String body, int position) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Matcher escape = ESCAPE.matcher(body);
    int end = 0;
    while (escape.find()) {
      bytes.writeBytes(body.substring(end, escape.start()).getBytes(UTF_8));
      if (escape.group("octal") != null) {
        bytes.write(Integer.parseInt(escape.group("octal"), 8));
      } else if (escape.group("hex") != null) {
        bytes.write(Integer.parseInt(escape.group("hex"), 16));
      } else {
        bytes.writeBytes(decodeCharacter(escape, position).getBytes(UTF_8));
      }
      end = escape.end();
    }
    bytes.writeBytes(body.substring(end).getBytes(UTF_8));
    try {
      String decoded = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.toByteArray())).toString();
      if (decoded.indexOf(0) >= 0) {
        throw createEncodingError(position);
      }
      return decoded;
    } catch (CharacterCodingException _) {
      throw createEncodingError(position);
    }
  }

  private static String decodeCharacter(Matcher escape, int position) {
    String units = escape.group("units");
    if (units != null) {
      char high = (char) Integer.parseInt(units, 1, 5, 16);
      char low = (char) Integer.parseInt(units, 7, 11, 16);
      return decodeCodePoint(
          Character.isLowSurrogate(low) ? Character.toCodePoint(high, low) : -1, position);
    }
    if (escape.group("unicode") != null) {
      return decodeCodePoint(
          Integer.parseUnsignedInt(escape.group("unicode").substring(1), 16), position);
    }
    String other = escape.group("other");
    return switch (other) {
      case null -> "'";
      case "b" -> "\b";
      case "f" -> "\f";
      case "n" -> "\n";
      case "r" -> "\r";
      case "t" -> "\t";
      case "u", "U" -> decodeCodePoint(-1, position);
      default -> other;
    };
  }

  private static String decodeCodePoint(int codePoint, int position) {
    if (!Character.isValidCodePoint(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape", position);
    }
    return Character.toString(codePoint);
  }

  private static SqlException createEncodingError(int position) {
    return new SqlException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"UTF8\"",
        position);
  }
}
