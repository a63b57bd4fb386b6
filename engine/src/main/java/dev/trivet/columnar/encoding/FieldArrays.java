package dev.trivet.columnar.encoding;

/**
 * Arrays of bit fields of one width, at any byte offset of a caller's buffer. The buffer must have
 * {@link ByteInput#PADDING_BYTES} after each array, which a write may overwrite.
 */
public final class FieldArrays {
  private FieldArrays() {}

  /** Returns the least supported width that holds {@code bitCount} bits. */
  public static int getWidth(int bitCount) {
    return bitCount <= ByteOutput.MAX_SINGLE_STORE_WIDTH ? bitCount : Long.SIZE;
  }

  public static int countBytes(int fieldCount, int width) {
    return Math.toIntExact(Math.ceilDiv((long) fieldCount * width, Byte.SIZE));
  }

  /** Writes the values from {@code start} up to {@code end}, and returns the next byte's offset. */
  public static int writeFields(
      long[] values, int start, int end, int width, byte[] output, int offset) {
    int position = offset;
    if (width == Long.SIZE) {
      for (int index = start; index < end; index++, position += Long.BYTES) {
        BitPacking.LONG_VIEW.set(output, position, values[index]);
      }
      return position;
    }
    long bits = 0;
    int bitCount = 0;
    for (int index = start; index < end; index++) {
      bits |= values[index] << bitCount;
      bitCount += width;
      BitPacking.LONG_VIEW.set(output, position, bits);
      position += bitCount >>> 3;
      bits >>>= bitCount & ~7;
      bitCount &= 7;
    }
    return offset + countBytes(end - start, width);
  }

  /** Reads {@code count} fields from the one at {@code start}. */
  public static void readFields(
      byte[] input, int offset, int width, int start, int count, long[] output) {
    long mask = getMask(width);
    for (int index = 0, bit = start * width; index < count; index++, bit += width) {
      output[index] = BitPacking.loadBits(input, offset, bit) & mask;
    }
  }

  /** Reads the fields at the first {@code count} of {@code indexes}, of an array at offset 0. */
  public static void gatherFields(
      byte[] input, int width, int[] indexes, int count, long[] output) {
    long mask = getMask(width);
    for (int index = 0; index < count; index++) {
      output[index] = BitPacking.loadBits(input, 0, indexes[index] * width) & mask;
    }
  }

  private static long getMask(int width) {
    return width == Long.SIZE ? -1L : (1L << width) - 1;
  }
}
