package dev.trivet.columnar;

import java.math.BigDecimal;
import java.math.BigInteger;

/** Converts exact numbers to and from the physical forms that {@link DataType.Kind} defines. */
public final class Decimals {
  private Decimals() {}

  /** Returns a non-NULL row of an integer, DECIMAL or NUMERIC vector. */
  public static BigDecimal read(DataType type, Vector vector, int row) {
    if (vector instanceof LongVector longs) {
      return BigDecimal.valueOf(longs.values()[row], type.scale());
    }
    ByteStringVector strings = (ByteStringVector) vector;
    byte[] data = strings.data();
    int start = strings.getStart(row);
    int length = strings.getEnd(row) - start;
    int scale = type.scale();
    if (type.kind() == DataType.Kind.NUMERIC) {
      scale = Byte.toUnsignedInt(data[start++]);
      length--;
    }
    return length <= Long.BYTES
        ? BigDecimal.valueOf(readLong(data, start, length), scale)
        : new BigDecimal(new BigInteger(data, start, length), scale);
  }

  /** Returns a big-endian two's complement value of one to eight bytes. */
  public static long readLong(byte[] data, int start, int length) {
    return ByteRanges.readPrefix(data, start, length) >> (Long.SIZE - length * Byte.SIZE);
  }

  /** Compares two non-NULL values of a wide DECIMAL type, by sign, then length, then bytes. */
  public static int compareWide(
      ByteStringVector left, int leftRow, ByteStringVector right, int rightRow) {
    int leftStart = left.getStart(leftRow);
    int rightStart = right.getStart(rightRow);
    int leftEnd = left.getEnd(leftRow);
    int rightEnd = right.getEnd(rightRow);
    // A longer value is further from zero.
    int order =
        Integer.compare(
            left.data()[leftStart] < 0 ? leftStart - leftEnd : leftEnd - leftStart,
            right.data()[rightStart] < 0 ? rightStart - rightEnd : rightEnd - rightStart);
    return order != 0
        ? order
        : ByteRanges.compare(left.data(), leftStart, leftEnd, right.data(), rightStart, rightEnd);
  }

  /** Returns the NUMERIC form of {@code value}, whose scale must be at most 255. */
  public static byte[] encodeNumeric(BigDecimal value) {
    BigDecimal scaled = value.scale() < 0 ? value.setScale(0) : value;
    checkScale(scaled.scale());
    byte[] unscaled = scaled.unscaledValue().toByteArray();
    byte[] encoded = new byte[unscaled.length + 1];
    encoded[0] = (byte) scaled.scale();
    System.arraycopy(unscaled, 0, encoded, 1, unscaled.length);
    return encoded;
  }

  /** Returns {@code scale}, or throws if a NUMERIC cannot store it. */
  public static int checkScale(int scale) {
    if (scale > 255) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "numeric scale " + scale + " exceeds the limit of 255");
    }
    return scale;
  }
}
