package dev.trivet.copy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.text.TextBuffer;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.TypeRanges;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Expression.Constant;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.LocalDate;
import java.util.List;

/** Converts the values of one type to and from the protocol's text or binary form. */
public record ValueCodec(TextFormat textFormat, boolean binary) {
  /** Binary dates and timestamps count from 2000-01-01. */
  private static final long EPOCH_DAYS = LocalDate.of(2000, 1, 1).toEpochDay();

  private static final long EPOCH_MICROSECONDS = EPOCH_DAYS * Interval.MICROSECONDS_PER_DAY;

  private static final int MIN_CHECKPOINT_BYTES = 4096;

  /** Writes the column count, then each field. */
  public static void writeRow(List<ValueCodec> codecs, Batch batch, int row, ByteBuf output) {
    output.writeShort(codecs.size());
    TextBuffer text = new TextBuffer();
    for (int column = 0; column < codecs.size(); column++) {
      codecs.get(column).writeField(batch.getColumn(column), row, output, text);
    }
  }

  /** Writes one value after its length, which is -1 for NULL. */
  public void writeField(Vector vector, int row, ByteBuf output) {
    writeField(vector, row, output, new TextBuffer());
  }

  private void writeField(Vector vector, int row, ByteBuf output, TextBuffer text) {
    int lengthIndex = output.writerIndex();
    output.writeInt(-1);
    if (!vector.isNull(row)) {
      writeValue(vector, row, output, text);
      output.setInt(lengthIndex, output.writerIndex() - lengthIndex - Integer.BYTES);
    }
  }

  /** Appends a value's text. A row of long values can be canceled between them. */
  static void appendText(TextFormat format, Vector vector, int row, TextBuffer output) {
    int start = output.getLength();
    format.appendText(vector, row, output);
    if (output.getLength() - start >= MIN_CHECKPOINT_BYTES) {
      TimeSlice.checkpoint();
    }
  }

  private void writeValue(Vector vector, int row, ByteBuf output, TextBuffer text) {
    if (usesText()) {
      appendText(textFormat, vector, row, text);
      output.writeBytes(text.getData(), 0, text.getLength());
      text.clear();
      return;
    }
    DataType type = textFormat.type();
    long value = vector instanceof LongVector longs ? longs.values()[row] : 0;
    switch (type.kind()) {
      case BOOLEAN -> output.writeByte((int) value);
      case SMALLINT -> output.writeShort((int) value);
      case INTEGER -> output.writeInt((int) value);
      case REAL -> output.writeFloat((float) Double.longBitsToDouble(value));
      case DATE -> output.writeInt((int) (value - EPOCH_DAYS));
      case TIMESTAMP, TIMESTAMPTZ -> output.writeLong(value - EPOCH_MICROSECONDS);
      case DECIMAL, NUMERIC -> BinaryNumeric.write(Decimals.read(type, vector, row), output);
      case INTERVAL -> {
        Interval interval = Interval.read((ByteStringVector) vector, row);
        output.writeLong(interval.microseconds());
        output.writeInt(interval.days()).writeInt(interval.months());
      }
      case UUID -> output.writeBytes(((ByteStringVector) vector).copyValue(row));
      case ARRAY -> BinaryArray.writeArray(type, vector, row, 1, output);
      default -> output.writeLong(value);
    }
  }

  public Constant read(byte[] data) {
    DataType type = textFormat.type();
    if (usesText()) {
      VectorBuilder builder = VectorBuilder.create(type);
      textFormat.parse(data, 0, data.length, builder);
      return Constants.fromVector(type, builder.build(), 0);
    }
    ByteBuf input = Unpooled.wrappedBuffer(data);
    try {
      Constant value = readBinary(type, input);
      if (!input.isReadable()) {
        return value;
      }
    } catch (IndexOutOfBoundsException _) {
      // Too few bytes get the same error as too many.
    }
    throw new TrivetException(
        SqlState.INVALID_BINARY_REPRESENTATION,
        "%d bytes are not a binary %s".formatted(data.length, type));
  }

  /** A string's binary form is its text. */
  private boolean usesText() {
    return !binary || textFormat.type().isString() || textFormat.type().equals(DataType.UNKNOWN);
  }

  private static Constant readBinary(DataType type, ByteBuf input) {
    return switch (type.kind()) {
      case BOOLEAN -> input.readBoolean() ? Constant.TRUE : Constant.FALSE;
      case SMALLINT -> Constant.ofLong(type, input.readShort());
      case INTEGER -> Constant.ofLong(type, input.readInt());
      case REAL -> Constant.ofLong(type, Double.doubleToLongBits(input.readFloat()));
      case DOUBLE -> Constants.ofDouble(input.readDouble());
      case DATE -> shiftEpoch(type, input.readInt(), EPOCH_DAYS);
      case TIMESTAMP, TIMESTAMPTZ -> shiftEpoch(type, input.readLong(), EPOCH_MICROSECONDS);
      case DECIMAL, NUMERIC -> Constants.ofDecimal(type, BinaryNumeric.read(input));
      case INTERVAL -> {
        long microseconds = input.readLong();
        int days = input.readInt();
        yield Constants.ofInterval(new Interval(input.readInt(), days, microseconds));
      }
      case TIME -> Constant.ofLong(type, TypeRanges.check(type, input.readLong()));
      case UUID -> {
        byte[] value = new byte[DataType.UUID_BYTES];
        input.readBytes(value);
        yield new Constant(type, null, new Bytes(value));
      }
      case ARRAY -> BinaryArray.readArray(type, input);
      default -> Constant.ofLong(type, input.readLong());
    };
  }

  private static Constant shiftEpoch(DataType type, long value, long epoch) {
    // A sum that overflows is far below the range.
    return Constant.ofLong(type, TypeRanges.check(type, value + epoch));
  }
}
