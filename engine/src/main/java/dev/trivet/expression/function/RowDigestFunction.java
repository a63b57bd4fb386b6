package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.TEXT;
import static dev.trivet.columnar.DataType.UNKNOWN;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.expression.value.Strings;
import dev.trivet.io.Digests;
import dev.trivet.io.cpu.TimeSlice;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Base64;

/**
 * The internal function {@code digest_row}: the SHA-256 of its arguments' physical values. Unlike
 * equality, it distinguishes 0 from -0, and 1.0 from 1.00. Results are comparable only between
 * calls with the same argument types, apart from trailing NULLs, which change nothing.
 */
final class RowDigestFunction {
  private RowDigestFunction() {}

  static void register(FunctionRegistry registry) {
    registry
        .define("digest_row", TEXT, UNKNOWN)
        .withTraits(Overload.Trait.VARIADIC, Overload.Trait.INFALLIBLE)
        .acceptNulls()
        .computeObject(RowDigestFunction::computeDigest);
  }

  private static String computeDigest(Arguments row) {
    MessageDigest digest = Digests.createSha256();
    ByteBuffer word = ByteBuffer.allocate(Long.BYTES);
    TimeSlice.chargeWork((long) Long.BYTES * row.getCount());
    int count = row.getCount();
    while (count > 0 && row.isNull(count - 1)) {
      count--;
    }
    for (int index = 0; index < count; index++) {
      digest.update((byte) (row.isNull(index) ? 0 : 1));
      if (row.isNull(index)) {
        continue;
      }
      if (row.getVector(index) instanceof ByteStringVector strings) {
        int start = strings.getStart(row.getRow());
        int length = strings.getEnd(row.getRow()) - start;
        Strings.chargeLongOperation(length);
        digest.update(word.putLong(0, length).array());
        digest.update(strings.data(), start, length);
      } else {
        // doubleToLongBits gives all NaNs the same bits.
        long bits =
            row.getType(index).isFloatingPoint()
                ? Double.doubleToLongBits(row.getDouble(index))
                : row.getLong(index);
        digest.update(word.putLong(0, bits).array());
      }
    }
    return Base64.getEncoder().encodeToString(digest.digest());
  }
}
