package dev.trivet.columnar;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.concurrent.TimeUnit;

/**
 * Hashes values such that a cast to a wider type keeps the hash: among integers and decimals, from
 * integers and REAL to DOUBLE, among strings, and from DATE to TIMESTAMP. Equal values that a
 * column stores differently, such as the NUMERIC values 1.0 and 1.00, have different hashes.
 */
final class ValueHasher {
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
  private static final double MAX_EXACT_INTEGER = 0x1p53;

  private final DataType type;
  private final long familySeed;

  ValueHasher(DataType type) {
    this.type = type;
    DataType.Kind family =
        switch (type.kind()) {
          case CHAR, VARCHAR -> DataType.Kind.TEXT;
          case REAL -> DataType.Kind.DOUBLE;
          case DATE -> DataType.Kind.TIMESTAMP;
          default -> type.kind();
        };
    familySeed = KeyHasher.mix(family.name().hashCode());
  }

  /** Returns a long value itself, and the hash of a byte string. */
  static long getPhysicalHash(Vector column, int row) {
    return column instanceof ByteStringVector strings
        ? KeyHasher.hashBytes(strings.data(), strings.getStart(row), strings.getEnd(row))
        : ((LongVector) column).values()[row];
  }

  /** The value at {@code row} must not be NULL. */
  long hashValue(Vector column, int row) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> hashNumber(getPhysicalHash(column, row), 0);
      case DECIMAL, NUMERIC -> hashDecimal(column, row);
      case REAL, DOUBLE -> hashDouble(getPhysicalHash(column, row));
      case DATE -> KeyHasher.mix(getPhysicalHash(column, row) * MICROS_PER_DAY) + familySeed;
      default -> KeyHasher.mix(getPhysicalHash(column, row)) + familySeed;
    };
  }

  private long hashDouble(long bits) {
    double value = Double.longBitsToDouble(bits);
    long integer = (long) value;
    return Math.abs(value) <= MAX_EXACT_INTEGER && Double.doubleToLongBits((double) integer) == bits
        ? hashNumber(integer, 0)
        : KeyHasher.mix(bits) + familySeed;
  }

  private long hashDecimal(Vector column, int row) {
    if (column instanceof LongVector longs) {
      return hashLongDecimal(longs.values()[row], type.scale());
    }
    ByteStringVector strings = (ByteStringVector) column;
    byte[] data = strings.data();
    int start = strings.getStart(row);
    int scale = hasFixedScale() ? type.scale() : Byte.toUnsignedInt(data[start++]);
    int length = strings.getEnd(row) - start;
    return length <= Long.BYTES
        ? hashLongDecimal(Decimals.readLong(data, start, length), scale)
        : hashWideDecimal(Decimals.read(type, column, row));
  }

  /** The trailing zeros of a fixed scale belong to the type, and not to the value. */
  private long hashLongDecimal(long unscaled, int scale) {
    while (hasFixedScale() && scale > 0 && unscaled % 10 == 0) {
      unscaled /= 10;
      scale--;
    }
    return hashNumber(unscaled, scale);
  }

  private long hashWideDecimal(BigDecimal value) {
    int scale = hasFixedScale() ? Math.max(0, value.stripTrailingZeros().scale()) : value.scale();
    BigInteger unscaled = value.setScale(scale).unscaledValue();
    byte[] bytes = unscaled.toByteArray();
    return hashNumber(
        bytes.length <= Long.BYTES
            ? unscaled.longValue()
            : KeyHasher.hashBytes(bytes, 0, bytes.length),
        scale);
  }

  private boolean hasFixedScale() {
    return type.kind() == DataType.Kind.DECIMAL;
  }

  private static long hashNumber(long unscaled, int scale) {
    return KeyHasher.mix(unscaled) + scale;
  }
}
