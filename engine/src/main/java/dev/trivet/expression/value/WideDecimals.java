package dev.trivet.expression.value;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import java.math.BigInteger;

/** Access to unscaled values in either physical form, without allocation where they fit a long. */
public final class WideDecimals {
  private WideDecimals() {}

  public static boolean fitsLong(Vector vector, int row) {
    return !(vector instanceof ByteStringVector strings)
        || strings.getEnd(row) - strings.getStart(row) <= Long.BYTES;
  }

  public static long readLong(Vector vector, int row) {
    if (vector instanceof ByteStringVector strings) {
      int start = strings.getStart(row);
      return Decimals.readLong(strings.data(), start, strings.getEnd(row) - start);
    }
    return ((LongVector) vector).values()[row];
  }

  public static BigInteger readBig(Vector vector, int row) {
    return vector instanceof ByteStringVector strings
        ? new BigInteger(strings.copyValue(row))
        : BigInteger.valueOf(readLong(vector, row));
  }

  public static void append(long value, VectorBuilder builder) {
    if (builder instanceof LongVectorBuilder longs) {
      longs.append(value);
    } else {
      ((BytesVectorBuilder) builder).appendTwosComplement(value);
    }
  }

  /** Compares two non-NULL values of equal scale. */
  public static int compare(Vector left, Vector right, int row) {
    if (left instanceof ByteStringVector a && right instanceof ByteStringVector b) {
      return Decimals.compareWide(a, row, b, row);
    }
    return fitsLong(left, row) && fitsLong(right, row)
        ? Long.compare(readLong(left, row), readLong(right, row))
        : readBig(left, row).compareTo(readBig(right, row));
  }
}
