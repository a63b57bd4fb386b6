package dev.trivet.copy;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches text eight bytes at a time. */
public final class ByteWords {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private ByteWords() {}

  public static long readWord(byte[] data, int index) {
    return (long) WORDS.get(data, index);
  }

  static void writeWord(byte[] data, int index, long word) {
    WORDS.set(data, index, word);
  }

  /** Returns the index in {@code word} of the first CR, LF or {@code other}, or else 8. */
  public static int findLineBreakOr(long word, byte other) {
    long flags =
        flagZeroBytes(word ^ (LOW_BITS * '\n'))
            | flagZeroBytes(word ^ (LOW_BITS * '\r'))
            | flagZeroBytes(word ^ (LOW_BITS * other));
    return Long.numberOfTrailingZeros(flags) / Byte.SIZE;
  }

  /**
   * Returns whether a range has a byte below the space, {@code first} or {@code second}, which are
   * ASCII. {@code data} must have seven bytes after {@code end}.
   */
  static boolean containsControlOr(byte[] data, int start, int end, byte first, byte second) {
    for (int offset = start; offset < end; offset += Long.BYTES) {
      long word = readWord(data, offset);
      long flags =
          ((word - LOW_BITS * ' ') & ~word & HIGH_BITS)
              | flagZeroBytes(word ^ (LOW_BITS * first))
              | flagZeroBytes(word ^ (LOW_BITS * second));
      if (Long.numberOfTrailingZeros(flags) / Byte.SIZE < Math.min(Long.BYTES, end - offset)) {
        return true;
      }
    }
    return false;
  }

  /** The lowest flag is exact. A borrow may set wrong ones above it. */
  private static long flagZeroBytes(long word) {
    return (word - LOW_BITS) & ~word & HIGH_BITS;
  }
}
