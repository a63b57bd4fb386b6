package dev.trivet.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteRanges;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.text.TextBuffer;
import dev.trivet.expression.text.TextFormat;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Formats rows as the lines of COPY TO. */
final class RecordFormatter implements RecordWriter {
  private static final byte[] END_MARKER = {'\\', '.'};

  private final CopyFormat format;
  private final TextFormat[] columns;
  private final ObjIntConsumer<byte[]> lineConsumer;
  private final byte[] nullText;
  private final byte delimiter;

  /** The quote of CSV, or else the escape character. */
  private final byte specialByte;

  private final TextBuffer line = new TextBuffer();

  /** {@code lineConsumer} gets an array that starts with a line, and the line's length. */
  RecordFormatter(
      CopyFormat format, List<TextFormat> columns, ObjIntConsumer<byte[]> lineConsumer) {
    this.format = format;
    this.columns = columns.toArray(TextFormat[]::new);
    this.lineConsumer = lineConsumer;
    nullText = format.nullText().getBytes(UTF_8);
    delimiter = (byte) format.delimiter();
    specialByte = (byte) (format.csv() ? format.quote() : '\\');
  }

  void writeHeader(List<String> names) {
    for (int column = 0; column < names.size(); column++) {
      int start = beginField(column);
      line.appendBytes(names.get(column).getBytes(UTF_8));
      protectField(start);
    }
    endLine();
  }

  @Override
  public void writeRows(Batch batch) {
    for (int row = 0; row < batch.rowCount(); row++) {
      writeRow(batch.columns(), row);
    }
  }

  private void writeRow(Vector[] vectors, int row) {
    for (int column = 0; column < columns.length; column++) {
      int start = beginField(column);
      if (vectors[column].isNull(row)) {
        line.appendBytes(nullText);
      } else {
        ValueCodec.appendText(columns[column], vectors[column], row, line);
        protectField(start);
      }
    }
    endLine();
  }

  /** Returns the field's offset in the line. */
  private int beginField(int column) {
    if (column > 0) {
      line.appendByte(delimiter);
    }
    return line.getLength();
  }

  private void endLine() {
    line.appendByte('\n');
    lineConsumer.accept(line.getData(), line.getLength());
    line.clear();
  }

  /** Quotes or escapes the field from {@code start} to the end of the line, if it needs that. */
  private void protectField(int start) {
    boolean isPlain =
        !ByteWords.containsControlOr(
            line.getData(), start, line.getLength(), delimiter, specialByte);
    if (!format.csv()) {
      if (!isPlain) {
        writeEscaped(line.removeSuffix(start));
      }
    } else if ((!isPlain && hasCsvSyntax(start))
        || isFieldEqual(start, nullText)
        || isFieldEqual(start, END_MARKER)) {
      writeQuoted(line.removeSuffix(start));
    }
  }

  private boolean isFieldEqual(int start, byte[] text) {
    return ByteRanges.areEqual(line.getData(), start, line.getLength(), text, 0, text.length);
  }

  private boolean hasCsvSyntax(int start) {
    for (int offset = start; offset < line.getLength(); offset++) {
      byte next = line.getData()[offset];
      if (next == delimiter || next == format.quote() || next == '\n' || next == '\r') {
        return true;
      }
    }
    return false;
  }

  private void writeQuoted(byte[] value) {
    line.appendByte(format.quote());
    for (byte next : value) {
      if (next == format.quote()) {
        line.appendByte(next);
      }
      line.appendByte(next);
    }
    line.appendByte(format.quote());
  }

  private void writeEscaped(byte[] value) {
    for (byte next : value) {
      int index = next < ' ' ? CopyRecordReader.ESCAPED_CHARACTERS.indexOf(next) : -1;
      if (index >= 0 || next == '\\' || next == delimiter) {
        line.appendByte('\\');
      }
      line.appendByte(index >= 0 ? CopyRecordReader.ESCAPE_LETTERS.charAt(index) : next);
    }
  }
}
