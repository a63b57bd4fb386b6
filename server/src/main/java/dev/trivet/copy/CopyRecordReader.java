package dev.trivet.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the text and CSV formats of COPY by PostgreSQL's rules, which no CSV library follows: a
 * quoted section may start anywhere in a field, and every line must end as the first one does.
 */
final class CopyRecordReader implements RecordReader {
  /** The letter after a backslash, and at the same index the character that it stands for. */
  static final String ESCAPE_LETTERS = "bfnrtv";

  static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\013";

  private static final int END = -1;

  private enum LineEnd {
    LF,
    CR,
    CRLF
  }

  private final InputStream input;
  private final byte[] buffer = new byte[64 << 10];
  private final TextRecord record = new TextRecord();
  private final boolean csv;
  private final char delimiter;

  /** The quote in CSV, and otherwise the backslash. */
  private final char escape;

  private final byte[] nullText;
  private int position;
  private int limit;
  private long lineNumber = 1;
  private @Nullable LineEnd firstLineEnd;

  /** The bytes of the current field before unescaping, and how many of them match the NULL text. */
  private int rawLength;

  private int nullMatchLength;

  CopyRecordReader(InputStream input, CopyFormat format) {
    this.input = input;
    csv = format.csv();
    delimiter = format.delimiter();
    escape = csv ? format.quote() : '\\';
    nullText = format.nullText().getBytes(UTF_8);
  }

  @Override
  public @Nullable TextRecord read() {
    if (peekByte(0) == END || consumeEndMarker()) {
      return null;
    }
    record.reset(lineNumber);
    while (readField() == delimiter) {
      position++;
    }
    consumeLineEnd();
    return record;
  }

  /** Reads one field, and returns the byte that ends it without consuming that byte. */
  private int readField() {
    rawLength = 0;
    nullMatchLength = 0;
    int next = peekByte(0);
    for (; next != delimiter && !isLineBreak(next) && next != END; next = peekByte(0)) {
      if (next != escape) {
        record.appendByte(consumeByte());
      } else if (csv) {
        readQuotedSection();
      } else if (peekByte(1) == END) {
        position++;
      } else if (!consumeEndMarker()) {
        record.appendByte(readEscape());
      }
    }
    record.endField(rawLength == nullText.length && nullMatchLength == rawLength);
    return next;
  }

  private void readQuotedSection() {
    consumeByte();
    while (true) {
      if (peekByte(0) == END) {
        throw createError(record.getLineNumber(), "is malformed CSV: Unclosed quoted field");
      }
      int next = consumeByte();
      if (next == escape) {
        if (peekByte(0) != escape) {
          return;
        }
        consumeByte();
      } else if (next == (firstLineEnd == LineEnd.CR ? '\r' : '\n')) {
        lineNumber++;
      }
      record.appendByte(next);
    }
  }

  private int readEscape() {
    consumeByte();
    if (Character.digit(peekByte(0), 8) >= 0) {
      return readDigits(8, 3);
    }
    int next = consumeByte();
    if (next == 'x' && Character.digit(peekByte(0), 16) >= 0) {
      return readDigits(16, 2);
    }
    int index = ESCAPE_LETTERS.indexOf(next);
    return index < 0 ? next : ESCAPED_CHARACTERS.charAt(index);
  }

  private int readDigits(int radix, int maxDigitCount) {
    int value = 0;
    for (int i = 0; i < maxDigitCount && Character.digit(peekByte(0), radix) >= 0; i++) {
      value = value * radix + Character.digit(consumeByte(), radix);
    }
    return value;
  }

  /** Consumes {@code \.} and its line end. Data after it is an error; PostgreSQL discards it. */
  private boolean consumeEndMarker() {
    if (peekByte(0) != '\\' || peekByte(1) != '.') {
      return false;
    }
    boolean endsLine =
        firstLineEnd == LineEnd.CRLF
            ? peekByte(2) == '\r' && isLineBreak(peekByte(3))
            : isLineBreak(peekByte(2));
    if (!endsLine) {
      if (csv) {
        return false;
      }
      throw createError(lineNumber, "has an end-of-data marker \\. without a line end after it");
    }
    position += 2;
    consumeLineEnd();
    if (peekByte(0) != END) {
      throw createError(lineNumber, "follows the end-of-data marker \\.");
    }
    return true;
  }

  private void consumeLineEnd() {
    int next = peekByte(0);
    if (next == END) {
      return;
    }
    boolean isPair = next == '\r' && firstLineEnd != LineEnd.CR && peekByte(1) == '\n';
    LineEnd lineEnd = isPair ? LineEnd.CRLF : next == '\n' ? LineEnd.LF : LineEnd.CR;
    if (firstLineEnd != null && lineEnd != firstLineEnd) {
      throw createError(
          lineNumber,
          "has an %s %s, but the first line ends with %s"
              .formatted(csv ? "unquoted" : "unescaped", lineEnd, firstLineEnd));
    }
    firstLineEnd = lineEnd;
    position += lineEnd == LineEnd.CRLF ? 2 : 1;
    lineNumber++;
  }

  private static boolean isLineBreak(int next) {
    return next == '\n' || next == '\r';
  }

  /** Consumes a byte of the current field that has been peeked at. */
  private int consumeByte() {
    if (rawLength < nullText.length && buffer[position] == nullText[rawLength]) {
      nullMatchLength++;
    }
    rawLength++;
    return Byte.toUnsignedInt(buffer[position++]);
  }

  private int peekByte(int offset) {
    return position + offset < limit || fillBuffer(offset + 1)
        ? Byte.toUnsignedInt(buffer[position + offset])
        : END;
  }

  /** Returns false if the input ends before {@code byteCount} unread bytes are buffered. */
  private boolean fillBuffer(int byteCount) {
    limit -= position;
    System.arraycopy(buffer, position, buffer, 0, limit);
    position = 0;
    try {
      for (int count; limit < byteCount; limit += count) {
        if ((count = input.read(buffer, limit, buffer.length - limit)) < 0) {
          return false;
        }
      }
      return true;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static TrivetException createError(long lineNumber, String problem) {
    return new TrivetException(SqlState.BAD_COPY_FILE_FORMAT, "line " + lineNumber + " " + problem);
  }
}
