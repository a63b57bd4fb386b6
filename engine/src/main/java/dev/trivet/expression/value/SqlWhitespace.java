package dev.trivet.expression.value;

/**
 * The whitespace that may surround a value's text. Unlike {@link String#strip}, PostgreSQL accepts
 * only six ASCII characters.
 */
public final class SqlWhitespace {
  private SqlWhitespace() {}

  public static boolean isWhitespace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  public static String stripText(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isWhitespace(text.charAt(start))) {
      start++;
    }
    while (end > start && isWhitespace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }
}
