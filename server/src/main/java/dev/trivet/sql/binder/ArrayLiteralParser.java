package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.expression.value.SqlWhitespace;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.SqlException;
import java.util.function.Consumer;

/** Reads the text form of a one-dimensional array, such as {@code {1,"a b",NULL}}. */
public final class ArrayLiteralParser {
  private final String text;
  private final int position;
  private int index;

  /** {@code position} is that of the array in the statement, for errors. */
  public ArrayLiteralParser(String text, int position) {
    this.text = SqlWhitespace.stripText(text);
    this.position = position;
  }

  /** Returns the form of an element that this parser reads as {@code value}. */
  public static String quoteElement(String value) {
    return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  /** Like {@link #quoteElement}, but with quotes only where PostgreSQL prints them. */
  static String formatElement(String value) {
    return value.matches("[^{},\"\\\\\\s]+") && !value.equalsIgnoreCase("null")
        ? value
        : quoteElement(value);
  }

  /** Passes each element to {@code consumer}, as a constant of type UNKNOWN. */
  public void parseElements(Consumer<Constant> consumer) {
    if (acceptSymbol('[')) {
      throw SqlException.unsupported("an array literal with bounds", position);
    }
    requireSyntax(acceptSymbol('{'));
    if (acceptSymbol('{')) {
      throw SqlException.unsupported("a multidimensional array", position);
    }
    if (!acceptSymbol('}')) {
      do {
        TimeSlice.checkpoint();
        consumer.accept(acceptSymbol('"') ? parseQuoted() : parseUnquoted());
      } while (acceptSymbol(','));
      requireSyntax(acceptSymbol('}'));
    }
    requireSyntax(index == text.length());
  }

  private Constant parseQuoted() {
    StringBuilder value = new StringBuilder();
    for (char next; (next = readCharacter()) != '"'; ) {
      value.append(next == '\\' ? readCharacter() : next);
    }
    return Constant.ofString(DataType.UNKNOWN, value.toString());
  }

  private Constant parseUnquoted() {
    StringBuilder value = new StringBuilder();
    int strippedLength = 0;
    boolean hasEscape = false;
    while (index < text.length() && "\"{},".indexOf(text.charAt(index)) < 0) {
      char next = readCharacter();
      hasEscape |= next == '\\';
      value.append(next == '\\' ? readCharacter() : next);
      strippedLength = SqlWhitespace.isWhitespace(next) ? strippedLength : value.length();
    }
    requireSyntax(strippedLength > 0);
    String element = value.substring(0, strippedLength);
    return !hasEscape && element.equalsIgnoreCase("null")
        ? Constant.ofNull(DataType.UNKNOWN)
        : Constant.ofString(DataType.UNKNOWN, element);
  }

  /** Skips whitespace, and then {@code symbol} if it follows. */
  private boolean acceptSymbol(char symbol) {
    while (index < text.length() && SqlWhitespace.isWhitespace(text.charAt(index))) {
      index++;
    }
    boolean isPresent = index < text.length() && text.charAt(index) == symbol;
    index += isPresent ? 1 : 0;
    return isPresent;
  }

  private char readCharacter() {
    requireSyntax(index < text.length());
    return text.charAt(index++);
  }

  private void requireSyntax(boolean isValid) {
    if (!isValid) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "malformed array literal: \"%.1000s\"".formatted(text),
          position);
    }
  }
}
