package dev.trivet.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Reads the text format of COPY: no quoting, and backslash escapes. */
final class EscapedRecordReader implements RecordReader {
  /** The letter after a backslash, and at the same index the character that it stands for. */
  static final String ESCAPE_LETTERS = "bfnrtv";

  static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\013";

  private static final int END = -1;

  private final InputStream input;
  private final byte[] buffer = new byte[64 << 10];
  private final TextRecord record = new TextRecord();
  private final char delimiter;
  private final byte[] nullText;
  private int position;
  private int limit;
  private long lineNumber;

  /** The bytes of the current field before unescaping, and how many of them match the NULL text. */
  private int rawLength;

  private int nullMatchLength;

  EscapedRecordReader(InputStream input, CopyFormat format) {
    this.input = input;
    delimiter = format.delimiter();
    nullText = format.nullText().getBytes(UTF_8);
  }

  @Override
  public @Nullable TextRecord read() {
    if (peekByte() == END) {
      return null;
    }
    record.reset(++lineNumber);
    while (readField() == delimiter) {
      position++;
    }
    skipByte('\r');
    skipByte('\n');
    return record;
  }

  /** Reads one field, and returns the byte that ends it without consuming that byte. */
  private int readField() {
    rawLength = 0;
    nullMatchLength = 0;
    int next = peekByte();
    for (; next != delimiter && !isLineEnd(next); next = peekByte()) {
      consumeByte();
      record.appendByte(next == '\\' ? readEscape() : next);
    }
    record.endField(rawLength == nullText.length && nullMatchLength == rawLength);
    return next;
  }

  private int readEscape() {
    int next = peekByte();
    if (next == END) {
      throw new TrivetException(
          SqlState.BAD_COPY_FILE_FORMAT, "line " + lineNumber + " ends with a backslash");
    }
    if (Character.digit(next, 8) >= 0) {
      return readDigits(8, 3);
    }
    consumeByte();
    if (next == 'x' && Character.digit(peekByte(), 16) >= 0) {
      return readDigits(16, 2);
    }
    if (next == '.' && rawLength == 2 && isLineEnd(peekByte())) {
      record.markEndMarker();
    }
    int index = ESCAPE_LETTERS.indexOf(next);
    return index < 0 ? next : ESCAPED_CHARACTERS.charAt(index);
  }

  private static boolean isLineEnd(int next) {
    return next == '\n' || next == '\r' || next == END;
  }

  private int readDigits(int radix, int maxDigitCount) {
    int value = 0;
    for (int i = 0; i < maxDigitCount && Character.digit(peekByte(), radix) >= 0; i++) {
      value = value * radix + Character.digit(peekByte(), radix);
      consumeByte();
    }
    return value;
  }

  private void consumeByte() {
    if (rawLength < nullText.length && buffer[position] == nullText[rawLength]) {
      nullMatchLength++;
    }
    rawLength++;
    position++;
  }

  private void skipByte(char expected) {
    if (peekByte() == expected) {
      position++;
    }
  }

  private int peekByte() {
    if (position == limit) {
      try {
        limit = Math.max(0, input.read(buffer));
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
      position = 0;
    }
    return position == limit ? END : Byte.toUnsignedInt(buffer[position]);
  }
}
