package dev.trivet.columnar;

/**
 * The bytes of a one-dimensional array whose first subscript is 1: its elements in order, without a
 * header. The empty array has no bytes, and two arrays are concatenated as their bytes are.
 *
 * <table>
 *   <caption>The bytes of an element</caption>
 *   <tr><td>NULL<td>{@code 0xFF}
 *   <tr><td>A long from 0<td>{@code 0x80 + n}, then its {@code n} significant bytes, big-endian
 *   <tr><td>A negative long<td>{@code 0x7F - n}, then its {@code n} significant bytes, big-endian
 *   <tr><td>A byte string<td>{@code 0x80}, its bytes, then 0. The bytes 0 and 1 become 1 1 and 1 2.
 * </table>
 *
 * <p>A sequence of physical values has exactly one encoding. The unsigned order of two encodings is
 * the lexicographic order of their elements, with longs signed, byte strings unsigned and NULL
 * last. That is the SQL order if {@link #isByteOrdered}.
 */
public final class ArrayEncoding {
  static final int NULL_TAG = 0xFF;
  static final int VALUE_TAG = 0x80;
  static final byte TERMINATOR = 0;
  static final byte ESCAPE = 1;

  /** The padding of CHAR elements or a long delimiter can make a small array arbitrarily large. */
  private static final int MAX_BYTES = 64 << 20;

  private ArrayEncoding() {}

  /** Throws if the last row of {@code output}, which is an array or its text, is too long. */
  public static void checkSize(BytesVectorBuilder output) {
    checkSize(output.getLength(output.getRowCount() - 1));
  }

  /** Throws if {@code byteCount} is too large for any form of an array. */
  public static void checkSize(int byteCount) {
    if (byteCount > MAX_BYTES) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "an array or its text exceeds the limit of " + MAX_BYTES + " bytes");
    }
  }

  /** Returns whether the unsigned order of the values of {@code arrayType} is their SQL order. */
  public static boolean isByteOrdered(DataType arrayType) {
    DataType element = arrayType.getElementType();
    return element.isCanonical() && (element.isLong() || element.kind() != DataType.Kind.DECIMAL);
  }

  /** Compares two non-NULL arrays as {@link Keys#compare} does. */
  static int compareArrays(
      DataType type, ByteStringVector left, int leftRow, ByteStringVector right, int rightRow) {
    if (isByteOrdered(type)) {
      return ByteRanges.compare(
          left.data(),
          left.getStart(leftRow),
          left.getEnd(leftRow),
          right.data(),
          right.getStart(rightRow),
          right.getEnd(rightRow));
    }
    ArrayReader leftReader = new ArrayReader(type, left, leftRow);
    ArrayReader rightReader = new ArrayReader(type, right, rightRow);
    while (leftReader.hasNext() && rightReader.hasNext()) {
      Vector a = leftReader.readElement();
      Vector b = rightReader.readElement();
      int order =
          a.isNull(0) || b.isNull(0)
              ? Boolean.compare(a.isNull(0), b.isNull(0))
              : Keys.compare(type.getElementType(), a, 0, b, 0);
      if (order != 0) {
        return order;
      }
    }
    return Boolean.compare(leftReader.hasNext(), rightReader.hasNext());
  }

  /** Appends the array of the {@link Keys#normalize normalized} elements of a non-NULL array. */
  static void appendNormalized(
      DataType type, ByteStringVector arrays, int row, BytesVectorBuilder output) {
    ArrayWriter writer = ArrayWriter.startRow(output);
    for (ArrayReader reader = new ArrayReader(type, arrays, row); reader.hasNext(); ) {
      writer.writeElement(Keys.normalize(type.getElementType(), reader.readElement(), 1), 0);
    }
  }
}
