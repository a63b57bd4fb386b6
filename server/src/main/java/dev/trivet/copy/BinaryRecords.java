package dev.trivet.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.text.TextFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The binary format of COPY: a header, then each record's field count and length-prefixed values,
 * then a trailer.
 */
final class BinaryRecords {
  private static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1);

  /** A reader must refuse a stream that sets one of these header flags. */
  private static final int CRITICAL_FLAGS = 0xffff0000;

  private static final int TRAILER = -1;
  private static final int NULL_LENGTH = -1;

  private BinaryRecords() {}

  private static TrivetException createFormatError(String problem) {
    return new TrivetException(SqlState.BAD_COPY_FILE_FORMAT, "binary COPY data " + problem);
  }

  /** Returns each record's fields undecoded. Its line number is its 1-based index. */
  static final class Reader implements RecordReader {
    private final DataInputStream input;
    private final TextRecord record = new TextRecord();
    private long recordCount;
    private boolean ended;

    Reader(InputStream input) {
      this.input = new DataInputStream(new BufferedInputStream(input));
    }

    @Override
    public @Nullable TextRecord read() {
      try {
        if (recordCount == 0) {
          readHeader();
        }
        record.reset(++recordCount);
        ended = ended || !readFields();
        return ended ? null : record;
      } catch (EOFException _) {
        throw createFormatError("ends inside record " + recordCount);
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }

    private void readHeader() throws IOException {
      if (!Arrays.equals(input.readNBytes(SIGNATURE.length), SIGNATURE)) {
        throw createFormatError("does not start with the signature PGCOPY");
      }
      int flags = input.readInt();
      int extensionLength = input.readInt();
      if ((flags & CRITICAL_FLAGS) != 0 || extensionLength < 0) {
        throw createFormatError(
            "has flags 0x%x and extension length %d in its header"
                .formatted(flags, extensionLength));
      }
      input.skipNBytes(extensionLength);
    }

    /** Returns false at the end of the data, where the trailer is optional as in PostgreSQL. */
    private boolean readFields() throws IOException {
      int firstByte = input.read();
      int fieldCount =
          firstByte < 0 ? TRAILER : (short) (firstByte << 8 | input.readUnsignedByte());
      if (fieldCount == TRAILER && input.read() >= 0) {
        throw createFormatError("continues after its trailer");
      }
      for (int field = 0; field < fieldCount; field++) {
        int length = input.readInt();
        if (length < NULL_LENGTH) {
          throw createFormatError("has field length " + length + " in record " + recordCount);
        }
        record.appendBytes(input, Math.max(0, length));
        record.endField(length == NULL_LENGTH);
      }
      return fieldCount != TRAILER;
    }
  }

  /** Emits the header with the first record, because clients parse one record for each message. */
  static final class Writer implements RecordWriter {
    private final List<ValueCodec> codecs;
    private final ObjIntConsumer<byte[]> consumer;
    private final ByteBuf output = Unpooled.buffer();

    Writer(List<TextFormat> columns, ObjIntConsumer<byte[]> consumer) {
      codecs = columns.stream().map(column -> new ValueCodec(column, true)).toList();
      this.consumer = consumer;
      output.writeBytes(SIGNATURE).writeInt(0).writeInt(0);
    }

    @Override
    public void writeRows(Batch batch) {
      for (int row = 0; row < batch.rowCount(); row++) {
        ValueCodec.writeRow(codecs, batch, row, output);
        flushOutput();
      }
    }

    @Override
    public void finish() {
      output.writeShort(TRAILER);
      flushOutput();
    }

    private void flushOutput() {
      consumer.accept(output.array(), output.writerIndex());
      output.clear();
    }
  }
}
