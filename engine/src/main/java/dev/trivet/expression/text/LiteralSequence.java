package dev.trivet.expression.text;

import dev.trivet.columnar.ByteRanges;
import dev.trivet.expression.value.Strings;
import java.util.List;

/** A case-sensitive LIKE pattern whose only wildcard is {@code %}: literals in a given order. */
final class LiteralSequence {
  private static final long ONES = 0x0101_0101_0101_0101L;
  private static final long LOW_BITS = 0x7F * ONES;

  /** The text around the wildcards. Only the first and the last may be empty. */
  private final byte[][] literals;

  LiteralSequence(List<byte[]> literals) {
    this.literals = literals.toArray(byte[][]::new);
  }

  boolean matches(byte[] data, int start, int end) {
    byte[] prefix = literals[0];
    if (literals.length == 1) {
      return end - start == prefix.length && occursAt(prefix, data, start);
    }
    byte[] suffix = literals[literals.length - 1];
    int offset = start + prefix.length;
    int limit = end - suffix.length;
    if (offset > limit || !occursAt(prefix, data, start) || !occursAt(suffix, data, limit)) {
      return false;
    }
    for (int index = 1; index < literals.length - 1 && offset >= 0; index++) {
      offset = findEnd(literals[index], data, offset, limit);
    }
    return offset >= 0;
  }

  /**
   * Returns the end of the first occurrence of {@code literal} in a range, or -1. Its first and
   * last byte are compared at eight offsets at once.
   */
  private static int findEnd(byte[] literal, byte[] data, int start, int end) {
    int lastIndex = literal.length - 1;
    long firstBytes = Byte.toUnsignedLong(literal[0]) * ONES;
    long lastBytes = Byte.toUnsignedLong(literal[lastIndex]) * ONES;
    int offsetLimit = end - lastIndex;
    int wordLimit = Math.min(offsetLimit, data.length - lastIndex - Long.BYTES + 1);
    int offset = start;
    for (; offset < wordLimit; offset += Long.BYTES) {
      long difference =
          (ByteRanges.readWord(data, offset) ^ firstBytes)
              | (ByteRanges.readWord(data, offset + lastIndex) ^ lastBytes);
      // The high bit of each byte that is zero.
      long candidates = ~(((difference & LOW_BITS) + LOW_BITS) | difference | LOW_BITS);
      for (; candidates != 0; candidates ^= Long.highestOneBit(candidates)) {
        int candidate = offset + Long.numberOfLeadingZeros(candidates) / Byte.SIZE;
        if (candidate < offsetLimit && occursAt(literal, data, candidate)) {
          return candidate + literal.length;
        }
      }
    }
    for (; offset < offsetLimit; offset++) {
      if (occursAt(literal, data, offset)) {
        return offset + literal.length;
      }
    }
    return -1;
  }

  private static boolean occursAt(byte[] literal, byte[] data, int offset) {
    Strings.chargeLongOperation(literal.length);
    return ByteRanges.areEqual(literal, 0, literal.length, data, offset, offset + literal.length);
  }
}
