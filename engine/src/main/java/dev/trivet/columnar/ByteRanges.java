package dev.trivet.columnar;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Operations on short ranges of byte arrays, a word at a time. The JDK's equivalents cost a call
 * and several range checks, which is most of the time for a typical key.
 */
public final class ByteRanges {
  private static final VarHandle BIG_ENDIAN_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** Up to this length, three words are faster than a loop or an array copy. */
  private static final int SHORT_BYTES = 3 * Long.BYTES;

  private ByteRanges() {}

  /** Returns the first eight of {@code length} bytes as a big-endian word, padded with zeros. */
  public static long readPrefix(byte[] data, int start, int length) {
    int byteCount = Math.min(length, Long.BYTES);
    if (start <= data.length - Long.BYTES) {
      // Two shifts, because a distance of 64 would count as 0.
      return readWord(data, start) & ~(-1L >>> (4 * byteCount) >>> (4 * byteCount));
    }
    long word = 0;
    for (int i = 0; i < byteCount; i++) {
      word |= Byte.toUnsignedLong(data[start + i]) << (Long.SIZE - Byte.SIZE * (i + 1));
    }
    return word;
  }

  /** Returns the eight bytes at {@code offset}, big-endian. */
  public static long readWord(byte[] data, int offset) {
    return (long) BIG_ENDIAN_LONGS.get(data, offset);
  }

  public static void writeWord(byte[] data, int offset, long word) {
    BIG_ENDIAN_LONGS.set(data, offset, word);
  }

  public static boolean areEqual(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    return leftEnd - leftStart == rightEnd - rightStart
        && areEqual(left, leftStart, right, rightStart, leftEnd - leftStart);
  }

  public static boolean areEqual(
      byte[] left, int leftStart, byte[] right, int rightStart, int length) {
    if (length < Long.BYTES) {
      return readPrefix(left, leftStart, length) == readPrefix(right, rightStart, length);
    }
    if (length > SHORT_BYTES) {
      return Arrays.equals(
          left, leftStart, leftStart + length, right, rightStart, rightStart + length);
    }
    // Three overlapping words cover the range, with no branch that depends on its length.
    int last = length - Long.BYTES;
    int middle = last >>> 1;
    return ((readWord(left, leftStart) ^ readWord(right, rightStart))
            | (readWord(left, leftStart + middle) ^ readWord(right, rightStart + middle))
            | (readWord(left, leftStart + last) ^ readWord(right, rightStart + last)))
        == 0;
  }

  /** Copies {@code length} bytes. May overwrite the bytes after them, which must be unused. */
  public static void copyWithOverrun(
      byte[] source, int start, byte[] target, int offset, int length) {
    if (length <= SHORT_BYTES
        && start <= source.length - SHORT_BYTES
        && offset <= target.length - SHORT_BYTES) {
      long second = readWord(source, start + Long.BYTES);
      long third = readWord(source, start + 2 * Long.BYTES);
      writeWord(target, offset, readWord(source, start));
      writeWord(target, offset + Long.BYTES, second);
      writeWord(target, offset + 2 * Long.BYTES, third);
    } else {
      System.arraycopy(source, start, target, offset, length);
    }
  }

  /** Compares unsigned bytes in lexicographic order. */
  public static int compare(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    int commonLength = Math.min(leftEnd - leftStart, rightEnd - rightStart);
    for (int offset = 0; offset < commonLength; offset += Long.BYTES) {
      long leftWord = readPrefix(left, leftStart + offset, commonLength - offset);
      long rightWord = readPrefix(right, rightStart + offset, commonLength - offset);
      if (leftWord != rightWord) {
        return Long.compareUnsigned(leftWord, rightWord);
      }
    }
    return (leftEnd - leftStart) - (rightEnd - rightStart);
  }
}
