package dev.trivet.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.ArrayEncoding;
import dev.trivet.columnar.ArrayReader;
import dev.trivet.columnar.ArrayWriter;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.SqlWhitespace;
import dev.trivet.io.cpu.TimeSlice;
import java.time.ZoneId;

/** The text form of a one-dimensional array, such as <code>{1,"a b",NULL}</code>. */
final class ArrayText {
  private static final int MAX_QUOTED_BYTES = 1000;
  private static final String NULL_TEXT = "NULL";

  private final byte[] data;
  private final int start;
  private final int end;
  private final TextFormat elementFormat;
  private final VectorBuilder element;
  private final BytesVectorBuilder elementText = new BytesVectorBuilder();
  private int offset;

  private ArrayText(byte[] data, int start, int end, TextFormat elementFormat) {
    this.data = data;
    this.start = start;
    this.end = end;
    this.elementFormat = elementFormat;
    element = VectorBuilder.create(elementFormat.type());
    offset = start;
  }

  /** Parses the UTF-8 text from {@code start} up to {@code end} and appends the array. */
  static void parseArray(
      DataType type, ZoneId zone, byte[] data, int start, int end, VectorBuilder output) {
    new ArrayText(data, start, end, new TextFormat(type.getElementType(), zone))
        .parseElements(ArrayWriter.startRow(output));
  }

  /** Returns the text of a non-NULL array. */
  static String formatArray(DataType type, ZoneId zone, Vector arrays, int row) {
    TextFormat format = new TextFormat(type.getElementType(), zone);
    // Unlike a StringBuilder, this charges the heap account for the padding of CHAR elements.
    BytesVectorBuilder text = new BytesVectorBuilder();
    text.append(new byte[] {'{'});
    for (ArrayReader reader = new ArrayReader(type, arrays, row); reader.hasNext(); ) {
      TimeSlice.checkpoint();
      Vector value = reader.readElement();
      String item = value.isNull(0) ? NULL_TEXT : quoteElement(format.format(value, 0));
      byte[] bytes = (reader.hasNext() ? item + "," : item).getBytes(UTF_8);
      text.extendLastRow(bytes, 0, bytes.length);
      ArrayEncoding.checkSize(text);
    }
    text.extendLastRow(new byte[] {'}'}, 0, 1);
    return new String(text.build().data(), 0, text.getStringBytes(), UTF_8);
  }

  private static String quoteElement(String text) {
    boolean needsQuotes =
        text.isEmpty()
            || text.equalsIgnoreCase(NULL_TEXT)
            || text.chars().anyMatch(c -> c == '\\' || isDelimiter(c) || isWhitespace(c));
    return needsQuotes ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"' : text;
  }

  private static boolean isDelimiter(int character) {
    return character == '"' || character == '{' || character == '}' || character == ',';
  }

  private static boolean isWhitespace(int character) {
    return SqlWhitespace.isWhitespace((char) character);
  }

  private void parseElements(ArrayWriter writer) {
    if (acceptSymbol('[')) {
      requireSyntax(new String(data, offset, end - offset, UTF_8).contains("="));
      throw Errors.createUnsupported("an array literal with bounds");
    }
    requireSyntax(acceptSymbol('{'));
    if (acceptSymbol('{')) {
      throw Errors.createUnsupported("a multidimensional array");
    }
    if (!acceptSymbol('}')) {
      do {
        TimeSlice.checkpoint();
        elementText.clear();
        elementText.append(data, offset, offset);
        if (acceptSymbol('"')) {
          parseQuoted(writer);
        } else {
          parseUnquoted(writer);
        }
      } while (acceptSymbol(','));
      requireSyntax(acceptSymbol('}'));
    }
    skipWhitespace();
    requireSyntax(offset == end);
  }

  private void parseQuoted(ArrayWriter writer) {
    while (peekByte() != '"') {
      copyByte();
    }
    offset++;
    skipWhitespace();
    writeElement(elementText.getStringBytes(), writer);
  }

  private void parseUnquoted(ArrayWriter writer) {
    int firstOffset = offset;
    int strippedLength = 0;
    for (byte next = peekByte(); !isDelimiter(next); next = peekByte()) {
      copyByte();
      strippedLength = isWhitespace(next) ? strippedLength : elementText.getStringBytes();
    }
    requireSyntax(strippedLength > 0);
    // The source text is compared, because an escape character makes NULL a string.
    if (strippedLength == NULL_TEXT.length()
        && new String(data, firstOffset, strippedLength, UTF_8).equalsIgnoreCase(NULL_TEXT)) {
      writer.writeNull();
    } else {
      writeElement(strippedLength, writer);
    }
  }

  /** Writes the value of the first {@code length} bytes of {@link #elementText}. */
  private void writeElement(int length, ArrayWriter writer) {
    requireSyntax(peekByte() == ',' || peekByte() == '}');
    BytesVector text = elementText.build();
    element.clear();
    elementFormat.parse(text.data(), 0, length, element);
    writer.writeElement(element.build(), 0);
  }

  /** Adds the next byte to {@link #elementText}, or the one after it if that is a backslash. */
  private void copyByte() {
    offset += peekByte() == '\\' ? 1 : 0;
    requireSyntax(offset < end);
    elementText.extendLastRow(data, offset, offset + 1);
    offset++;
  }

  private byte peekByte() {
    requireSyntax(offset < end);
    return data[offset];
  }

  /** Skips whitespace, and then {@code symbol} if it follows. */
  private boolean acceptSymbol(char symbol) {
    skipWhitespace();
    boolean isPresent = offset < end && data[offset] == symbol;
    offset += isPresent ? 1 : 0;
    return isPresent;
  }

  private void skipWhitespace() {
    while (offset < end && isWhitespace(data[offset])) {
      offset++;
    }
  }

  private void requireSyntax(boolean isValid) {
    if (!isValid) {
      String text = new String(data, start, Math.min(end - start, MAX_QUOTED_BYTES), UTF_8);
      throw new TrivetException(
          SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + text + "\"");
    }
  }
}
