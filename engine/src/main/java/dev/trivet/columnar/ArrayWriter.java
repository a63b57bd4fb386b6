package dev.trivet.columnar;

import static dev.trivet.columnar.ArrayEncoding.ESCAPE;
import static dev.trivet.columnar.ArrayEncoding.NULL_TAG;
import static dev.trivet.columnar.ArrayEncoding.TERMINATOR;
import static dev.trivet.columnar.ArrayEncoding.VALUE_TAG;

/** Adds elements to the array in the last row of a builder, in the {@link ArrayEncoding}. */
public final class ArrayWriter {
  private final BytesVectorBuilder output;
  private final byte[] buffer = new byte[1 + Long.BYTES];

  private ArrayWriter(BytesVectorBuilder output) {
    this.output = output;
  }

  /** Appends an empty array to {@code output}, and returns its writer. */
  public static ArrayWriter startRow(VectorBuilder output) {
    ArrayWriter writer = new ArrayWriter((BytesVectorBuilder) output);
    writer.output.append(writer.buffer, 0, 0);
    return writer;
  }

  /** Adds one row of {@code elements}, which may be NULL. */
  public void writeElement(Vector elements, int row) {
    if (elements.isNull(row)) {
      writeNull();
      return;
    }
    switch (elements) {
      case LongVector longs -> writeLong(longs.values()[row]);
      case ByteStringVector strings ->
          writeBytes(strings.data(), strings.getStart(row), strings.getEnd(row));
    }
  }

  /** Adds all elements of one row of {@code arrays}. A NULL array has none. */
  public void writeArray(ByteStringVector arrays, int row) {
    if (!arrays.isNull(row)) {
      output.extendLastRow(arrays.data(), arrays.getStart(row), arrays.getEnd(row));
      ArrayEncoding.checkSize(output);
    }
  }

  public void writeNull() {
    writeByte(NULL_TAG);
  }

  /** Adds the bytes of {@code data} from {@code start} up to {@code end} as one element. */
  public void writeBytes(byte[] data, int start, int end) {
    writeByte(VALUE_TAG);
    int runStart = start;
    for (int offset = start; offset < end; offset++) {
      if (data[offset] == TERMINATOR || data[offset] == ESCAPE) {
        output.extendLastRow(data, runStart, offset);
        writeByte(ESCAPE);
        writeByte(data[offset] + 1);
        runStart = offset + 1;
      }
    }
    output.extendLastRow(data, runStart, end);
    writeByte(TERMINATOR);
  }

  private void writeLong(long value) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value);
    int length = Math.ceilDiv(bitCount, Byte.SIZE);
    buffer[0] = (byte) (value < 0 ? VALUE_TAG - 1 - length : VALUE_TAG + length);
    for (int index = 1; index <= length; index++) {
      buffer[index] = (byte) (value >> ((length - index) * Byte.SIZE));
    }
    output.extendLastRow(buffer, 0, 1 + length);
    ArrayEncoding.checkSize(output);
  }

  private void writeByte(int value) {
    buffer[0] = (byte) value;
    output.extendLastRow(buffer, 0, 1);
    ArrayEncoding.checkSize(output);
  }
}
