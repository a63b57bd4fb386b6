package dev.trivet.pgwire;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.ValueCodec;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.pgcatalog.ParameterType;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.SessionMemory;
import dev.trivet.sql.binder.ArrayLiteralParser;
import io.netty.buffer.Unpooled;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** Decodes the value of parameter {@code $number} of a Bind message. */
record ParameterDecoder(int number, ZoneId zone, SessionMemory memory) {
  /** Two bytes a character, in a builder that doubles, its string and its encoding. */
  private static final long BYTES_PER_ARRAY_CHARACTER = 8;

  Constant decode(ParameterType type, boolean binary, byte @Nullable [] data) {
    if (data == null) {
      return Constant.ofNull(type.getDataType());
    }
    try {
      return type.array() && binary
          ? decodeArray(new TextFormat(type.element().getDataType(), zone), data)
          : new ValueCodec(new TextFormat(type.getDataType(), zone), binary).read(data);
    } catch (TrivetException error) {
      throw new TrivetException(
          error.getSqlState(), "parameter $" + number + ": " + error.getMessage(), error);
    }
  }

  /** Returns the text form of a binary array. */
  private Constant decodeArray(TextFormat elementFormat, byte[] data) {
    MessageParser input = new MessageParser(Unpooled.wrappedBuffer(data));
    int dimensionCount = input.readInt();
    if (dimensionCount != 0 && dimensionCount != 1) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED, "multidimensional arrays are not supported");
    }
    input.readBytes(2 * Integer.BYTES); // The has-NULL flag and the element type.
    int length = dimensionCount == 0 ? 0 : input.readInt();
    input.readBytes(dimensionCount * Integer.BYTES); // The lower bound.
    ValueCodec codec = new ValueCodec(elementFormat, true);
    StringBuilder text = new StringBuilder("{");
    try (MemoryReservation reservation = memory.reserveBytes(0, "an array")) {
      for (int i = 0; i < length; i++) {
        TimeSlice.checkpoint();
        byte[] element = input.readValue();
        text.append(i == 0 ? "" : ",")
            .append(
                element == null
                    ? "NULL"
                    : ArrayLiteralParser.quoteElement(
                        elementFormat.format(Constants.toVector(codec.read(element)), 0)));
        long bytes = BYTES_PER_ARRAY_CHARACTER * text.length();
        if (bytes > reservation.getBytes()) {
          reservation.resize(bytes + bytes / 8);
        }
      }
      return Constant.ofString(DataType.UNKNOWN, text.append('}').toString());
    }
  }
}
