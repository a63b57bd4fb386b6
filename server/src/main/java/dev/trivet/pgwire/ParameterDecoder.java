package dev.trivet.pgwire;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.ValueCodec;
import dev.trivet.expression.Constants;
import dev.trivet.expression.TextFormat;
import dev.trivet.pgcatalog.ParameterType;
import dev.trivet.plan.Expression.Constant;
import io.netty.buffer.Unpooled;
import java.time.ZoneId;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Decodes the value of parameter {@code $number} of a Bind message. */
record ParameterDecoder(int number, ZoneId zone) {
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
  private static Constant decodeArray(TextFormat elementFormat, byte[] data) {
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
    StringJoiner text = new StringJoiner(",", "{", "}");
    for (int i = 0; i < length; i++) {
      byte[] element = input.readValue();
      text.add(
          element == null
              ? "NULL"
              : quoteElement(elementFormat.format(Constants.toVector(codec.read(element)), 0)));
    }
    return Constant.ofString(DataType.UNKNOWN, text.toString());
  }

  private static String quoteElement(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
