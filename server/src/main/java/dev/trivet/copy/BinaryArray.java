package dev.trivet.copy;

import dev.trivet.columnar.ArrayEncoding;
import dev.trivet.columnar.ArrayReader;
import dev.trivet.columnar.ArrayWriter;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.expression.value.Errors;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.pgcatalog.PgType;
import dev.trivet.plan.Expression.Constant;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.time.ZoneOffset;

/**
 * The protocol's binary form of an array: the dimension count, whether an element is NULL, the
 * element type's OID, each dimension's length and lower bound, and then each element as a field.
 */
public final class BinaryArray {
  private BinaryArray() {}

  /** Writes a non-NULL array whose first subscript is {@code lowerBound}. */
  public static void writeArray(
      DataType type, Vector arrays, int row, int lowerBound, ByteBuf output) {
    int length = new ArrayReader(type, arrays, row).skipElements(Integer.MAX_VALUE);
    output.writeInt(length == 0 ? 0 : 1);
    int nullFlagIndex = output.writerIndex();
    output.writeInt(0).writeInt(PgType.of(type.getElementType()).getOid());
    if (length > 0) {
      output.writeInt(length).writeInt(lowerBound);
    }
    ValueCodec codec = createElementCodec(type);
    for (ArrayReader reader = new ArrayReader(type, arrays, row); reader.hasNext(); ) {
      TimeSlice.checkpoint();
      Vector element = reader.readElement();
      if (element.isNull(0)) {
        output.setInt(nullFlagIndex, 1);
      }
      codec.writeField(element, 0, output);
      ArrayEncoding.checkSize(output.writerIndex() - nullFlagIndex);
    }
  }

  /** Throws IndexOutOfBoundsException if {@code input} is too short. */
  static Constant readArray(DataType type, ByteBuf input) {
    int length = readHeader(input);
    VectorBuilder output = VectorBuilder.create(type);
    ArrayWriter writer = ArrayWriter.startRow(output);
    ValueCodec codec = createElementCodec(type);
    for (int index = 0; index < length; index++) {
      TimeSlice.checkpoint();
      int byteCount = input.readInt();
      if (byteCount == -1) {
        writer.writeNull();
      } else {
        checkCount(byteCount, "element length");
        Constant element = codec.read(ByteBufUtil.getBytes(input.readSlice(byteCount)));
        writer.writeElement(Constants.toVector(element), 0);
      }
    }
    return Constants.fromVector(type, output.build(), 0);
  }

  /** Returns the element count. The parameter's declared type takes the place of the OID. */
  private static int readHeader(ByteBuf input) {
    int dimensionCount = checkCount(input.readInt(), "dimension count");
    if (dimensionCount > 1) {
      throw Errors.createUnsupported("a multidimensional array");
    }
    input.skipBytes(2 * Integer.BYTES);
    if (dimensionCount == 0) {
      return 0;
    }
    int length = checkCount(input.readInt(), "length");
    int lowerBound = input.readInt();
    if (lowerBound != 1 && length > 0) {
      throw Errors.createUnsupported("an array with the lower bound " + lowerBound);
    }
    return length;
  }

  private static int checkCount(int count, String name) {
    if (count < 0) {
      throw new TrivetException(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "a binary array has the negative %s %d".formatted(name, count));
    }
    return count;
  }

  /** No binary form depends on the time zone. */
  private static ValueCodec createElementCodec(DataType type) {
    return new ValueCodec(new TextFormat(type.getElementType(), ZoneOffset.UTC), true);
  }
}
