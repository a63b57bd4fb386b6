package dev.trivet.columnar.encoding;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The NULL flags of a page in one bit each. Immutable. */
final class NullBitmap {
  private static final int OVERHEAD_BYTES = 48;

  private final long[] words;
  private final int rowCount;
  private final int nullCount;

  private NullBitmap(long[] words, int rowCount, int nullCount) {
    this.words = words;
    this.rowCount = rowCount;
    this.nullCount = nullCount;
  }

  /** Returns null if none of the first {@code rowCount} flags is set. */
  static @Nullable NullBitmap create(boolean @Nullable [] flags, int rowCount) {
    if (flags == null) {
      return null;
    }
    long[] words = new long[Math.ceilDiv(rowCount, Long.SIZE)];
    int nullCount = 0;
    for (int word = 0; word < words.length; word++) {
      long bits = 0;
      int endRow = Math.min(rowCount, (word + 1) * Long.SIZE);
      for (int row = word * Long.SIZE; row < endRow; row++) {
        bits |= (long) (flags[row] ? 1 : 0) << row;
      }
      words[word] = bits;
      nullCount += Long.bitCount(bits);
    }
    return nullCount == 0 ? null : new NullBitmap(words, rowCount, nullCount);
  }

  long getRetainedBytes() {
    return OVERHEAD_BYTES + (long) words.length * Long.BYTES;
  }

  /** Gives each NULL row the first non-NULL value, or 0, so that it does not widen the range. */
  void replaceNullValues(long[] values) {
    long replacement = nullCount == rowCount ? 0 : values[findFirstNonNullRow()];
    for (int word = 0; word < words.length; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        values[word * Long.SIZE + Long.numberOfTrailingZeros(bits)] = replacement;
      }
    }
  }

  /** Fills {@code flags} with the more frequent flag, and then writes the exceptions. */
  void unpackAll(boolean[] flags) {
    boolean isMostlyNull = 2 * nullCount > rowCount;
    Arrays.fill(flags, 0, rowCount, isMostlyNull);
    boolean exceptionFlag = !isMostlyNull;
    for (int word = 0; word < words.length; word++) {
      long rowMask = word == words.length - 1 ? -1L >>> -rowCount : -1L;
      long bits = isMostlyNull ? ~words[word] & rowMask : words[word];
      for (; bits != 0; bits &= bits - 1) {
        flags[word * Long.SIZE + Long.numberOfTrailingZeros(bits)] = exceptionFlag;
      }
    }
  }

  void unpackSelected(int[] selection, int selectedCount, boolean[] flags) {
    for (int i = 0; i < selectedCount; i++) {
      int row = selection[i];
      flags[row] = ((int) (words[row >>> 6] >>> row) & 1) != 0;
    }
  }

  private int findFirstNonNullRow() {
    int word = 0;
    while (words[word] == -1L) {
      word++;
    }
    return word * Long.SIZE + Long.numberOfTrailingZeros(~words[word]);
  }
}
