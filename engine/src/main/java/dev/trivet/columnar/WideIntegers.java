package dev.trivet.columnar;

import org.jspecify.annotations.Nullable;

/** The unscaled values of a wide DECIMAL as 128-bit integers, each in a high and a low word. */
public record WideIntegers(long[] highWords, long[] lowWords, int rowCount)
    implements CompactStrings {
  @Override
  public int getMaxLength() {
    return 2 * Long.BYTES;
  }

  @Override
  public BytesVector expand(boolean @Nullable [] nulls) {
    byte[] data = HeapAccount.allocateBytes((rowCount + 1) * getMaxLength());
    int[] offsets = new int[rowCount + 1];
    for (int row = 0, offset = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        offset = writeValue(highWords[row], lowWords[row], data, offset);
      }
      offsets[row + 1] = offset;
    }
    return new BytesVector(data, offsets, nulls);
  }

  /** Writes the shortest two's complement, and returns its end. Needs 16 writable bytes. */
  static int writeValue(long high, long low, byte[] data, int offset) {
    boolean hasHighWord = high != low >> 63;
    long first = hasHighWord ? high : low;
    int length = BytesVectorBuilder.getTwosComplementLength(first);
    ByteRanges.writeWord(data, offset, first << (Long.SIZE - length * Byte.SIZE));
    ByteRanges.writeWord(data, offset + length, low);
    return offset + length + (hasHighWord ? Long.BYTES : 0);
  }
}
