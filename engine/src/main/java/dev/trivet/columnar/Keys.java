package dev.trivet.columnar;

import java.util.Arrays;

/** SQL equality and order over physical values. */
public final class Keys {
  private Keys() {}

  /**
   * Returns a vector in which equal SQL values are physically equal. For a type that is not {@link
   * DataType#isCanonical}, the result serves only for hashing and equality.
   */
  public static Vector normalize(DataType type, Vector vector, int rowCount) {
    if (type.isCanonical()) {
      return vector;
    }
    if (vector instanceof LongVector longs) {
      long[] values = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        // Adding 0.0 turns -0.0 into 0.0, and doubleToLongBits collapses all NaNs.
        values[row] = Double.doubleToLongBits(Double.longBitsToDouble(longs.values()[row]) + 0.0);
      }
      return new LongVector(values, vector.nulls());
    }
    BytesVectorBuilder builder = new BytesVectorBuilder();
    for (int row = 0; row < rowCount; row++) {
      if (vector.isNull(row)) {
        builder.appendNull();
      } else if (type.kind() == DataType.Kind.NUMERIC) {
        appendNormalizedNumeric((ByteStringVector) vector, row, builder);
      } else if (type.isArray()) {
        ArrayEncoding.appendNormalized(type, (ByteStringVector) vector, row, builder);
      } else if (type.storesPadding()) {
        ByteStringVector strings = (ByteStringVector) vector;
        builder.append(strings.data(), strings.getStart(row), getKeyEnd(type, strings, row));
      } else {
        builder.append(Interval.read((ByteStringVector) vector, row).encodeKey());
      }
    }
    return builder.build();
  }

  /** Returns the end offset of the bytes of a row that comparisons read. */
  public static int getKeyEnd(DataType type, ByteStringVector strings, int row) {
    int end = strings.getEnd(row);
    while (type.storesPadding() && end > strings.getStart(row) && strings.data()[end - 1] == ' ') {
      end--;
    }
    return end;
  }

  private static void appendNormalizedNumeric(
      ByteStringVector values, int row, BytesVectorBuilder builder) {
    // A scale of 0 is already the lowest, and an odd number has no trailing zero.
    if (values.data()[values.getStart(row)] == 0
        || (values.data()[values.getEnd(row) - 1] & 1) != 0) {
      builder.appendRow(values, row);
    } else {
      builder.append(
          Decimals.encodeNumeric(
              Decimals.read(DataType.NUMERIC, values, row).stripTrailingZeros()));
    }
  }

  /** Compares two non-NULL values of {@code type}. NaN is equal to itself and above all numbers. */
  public static int compare(DataType type, Vector left, int leftRow, Vector right, int rightRow) {
    if (left instanceof LongVector leftLongs) {
      long a = leftLongs.values()[leftRow];
      long b = ((LongVector) right).values()[rightRow];
      return type.isFloatingPoint()
          ? Double.compare(Double.longBitsToDouble(a) + 0.0, Double.longBitsToDouble(b) + 0.0)
          : Long.compare(a, b);
    }
    ByteStringVector a = (ByteStringVector) left;
    ByteStringVector b = (ByteStringVector) right;
    return switch (type.kind()) {
      case DECIMAL -> Decimals.compareWide(a, leftRow, b, rightRow);
      case NUMERIC -> Decimals.read(type, a, leftRow).compareTo(Decimals.read(type, b, rightRow));
      case ARRAY -> ArrayEncoding.compareArrays(type, a, leftRow, b, rightRow);
      case INTERVAL ->
          Arrays.compareUnsigned(
              Interval.read(a, leftRow).encodeKey(), Interval.read(b, rightRow).encodeKey());
      default ->
          ByteRanges.compare(
              a.data(),
              a.getStart(leftRow),
              getKeyEnd(type, a, leftRow),
              b.data(),
              b.getStart(rightRow),
              getKeyEnd(type, b, rightRow));
    };
  }
}
