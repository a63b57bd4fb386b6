package dev.trivet.execution.sort;

import dev.trivet.columnar.ArrayEncoding;
import dev.trivet.columnar.ByteRanges;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.nio.ByteBuffer;

/** Normalized key prefixes: longs whose signed order never contradicts the SQL order. */
public final class KeyPrefixes {
  /** A string prefix holds this many bytes, and then their count, or one more if bytes follow. */
  static final int STRING_BYTES = 7;

  private KeyPrefixes() {}

  /** Returns the prefix of a non-NULL value. A string's first {@code offset} bytes are skipped. */
  public static long getPrefix(DataType type, Vector vector, int row, int offset) {
    if (vector instanceof LongVector longs) {
      long value = longs.values()[row];
      return type.isFloatingPoint() ? encodeDouble(Double.longBitsToDouble(value)) : value;
    }
    ByteStringVector strings = (ByteStringVector) vector;
    byte[] data = strings.data();
    int start = strings.getStart(row) + offset;
    int length = Keys.getKeyEnd(type, strings, row) - start;
    return switch (type.kind()) {
      case DECIMAL -> {
        if (length <= Long.BYTES) {
          yield Decimals.readLong(data, start, length);
        }
        yield data[start] < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
      case NUMERIC -> encodeDouble(Decimals.read(type, vector, row).doubleValue());
      case INTERVAL -> encodeInterval(Interval.read(strings, row));
      case ARRAY -> ArrayEncoding.isByteOrdered(type) ? encodeString(data, start, length) : 0;
      default -> encodeString(data, start, length);
    };
  }

  /** Sets {@code prefixes[i]} to that of {@code rows[i]}, from {@code start} up to {@code end}. */
  static void readPrefixes(
      DataType type, Vector vector, int offset, int[] rows, int start, int end, long[] prefixes) {
    if (type.isOrderedLong()) {
      long[] values = ((LongVector) vector).values();
      for (int i = start; i < end; i++) {
        prefixes[i] = values[rows[i]];
      }
      return;
    }
    for (int i = start; i < end; i++) {
      prefixes[i] = getPrefix(type, vector, rows[i], offset);
    }
  }

  /** Returns whether all values with this {@code prefix} are equal. */
  static boolean isComplete(DataType type, long prefix) {
    return type.isLong()
        || switch (type.kind()) {
          case DECIMAL, INTERVAL -> prefix != Long.MIN_VALUE && prefix != Long.MAX_VALUE;
          case NUMERIC -> false;
          case ARRAY -> ArrayEncoding.isByteOrdered(type) && (prefix & 0xFF) <= STRING_BYTES;
          default -> (prefix & 0xFF) <= STRING_BYTES;
        };
  }

  /** Returns the length in microseconds, or an extreme value beyond 290,000 years. */
  private static long encodeInterval(Interval interval) {
    ByteBuffer key = ByteBuffer.wrap(interval.encodeKey());
    long dayCount = key.getLong() ^ Long.MIN_VALUE;
    if (Math.abs(dayCount) >= Long.MAX_VALUE / Interval.MICROSECONDS_PER_DAY) {
      return dayCount < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return dayCount * Interval.MICROSECONDS_PER_DAY + key.getLong();
  }

  private static long encodeDouble(double value) {
    long bits = Double.doubleToLongBits(value + 0.0);
    return bits ^ ((bits >> 63) & Long.MAX_VALUE);
  }

  private static long encodeString(byte[] data, int start, int length) {
    long prefix = ByteRanges.readPrefix(data, start, Math.min(length, STRING_BYTES));
    return (prefix | Math.min(length, STRING_BYTES + 1)) ^ Long.MIN_VALUE;
  }
}
