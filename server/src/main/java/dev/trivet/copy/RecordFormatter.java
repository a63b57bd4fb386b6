package dev.trivet.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.text.TextFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Formats rows as the lines of COPY TO. */
final class RecordFormatter implements RecordWriter {
  private static final byte[] END_MARKER = {'\\', '.'};

  private final CopyFormat format;
  private final List<TextFormat> columns;
  private final ObjIntConsumer<byte[]> lineConsumer;
  private final byte[] nullText;
  private final ByteBuf line = Unpooled.buffer();

  /** {@code lineConsumer} gets an array that starts with a line, and the line's length. */
  RecordFormatter(
      CopyFormat format, List<TextFormat> columns, ObjIntConsumer<byte[]> lineConsumer) {
    this.format = format;
    this.columns = columns;
    this.lineConsumer = lineConsumer;
    nullText = format.nullText().getBytes(UTF_8);
  }

  void writeHeader(List<String> names) {
    for (int column = 0; column < names.size(); column++) {
      writeValue(names.get(column).getBytes(UTF_8));
      line.writeByte(format.delimiter());
    }
    endLine();
  }

  @Override
  public void writeRows(Batch batch) {
    for (int row = 0; row < batch.rowCount(); row++) {
      for (int column = 0; column < columns.size(); column++) {
        Vector vector = batch.getColumn(column);
        if (vector.isNull(row)) {
          line.writeBytes(nullText);
        } else {
          writeValue(ValueCodec.formatText(columns.get(column), vector, row));
        }
        line.writeByte(format.delimiter());
      }
      endLine();
    }
  }

  /** Replaces the delimiter after the last field with a line break. */
  private void endLine() {
    line.writerIndex(Math.max(0, line.writerIndex() - 1)).writeByte('\n');
    lineConsumer.accept(line.array(), line.writerIndex());
    line.clear();
  }

  private void writeValue(byte[] value) {
    if (!format.csv()) {
      writeEscaped(value);
    } else if (needsQuotes(value)) {
      writeQuoted(value);
    } else {
      line.writeBytes(value);
    }
  }

  private boolean needsQuotes(byte[] value) {
    for (byte next : value) {
      if (next == format.delimiter() || next == format.quote() || next == '\n' || next == '\r') {
        return true;
      }
    }
    return Arrays.equals(value, nullText) || Arrays.equals(value, END_MARKER);
  }

  private void writeQuoted(byte[] value) {
    line.writeByte(format.quote());
    for (byte next : value) {
      if (next == format.quote()) {
        line.writeByte(next);
      }
      line.writeByte(next);
    }
    line.writeByte(format.quote());
  }

  private void writeEscaped(byte[] value) {
    for (byte next : value) {
      int index = next < ' ' ? CopyRecordReader.ESCAPED_CHARACTERS.indexOf(next) : -1;
      if (index >= 0 || next == '\\' || next == format.delimiter()) {
        line.writeByte('\\');
      }
      line.writeByte(index >= 0 ? CopyRecordReader.ESCAPE_LETTERS.charAt(index) : next);
    }
  }
}
