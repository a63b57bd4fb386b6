package dev.trivet.columnar;

/**
 * Converts NULL flags to longs, so that loops over nullable values are vectorized. The JIT
 * vectorizes the conversion itself only in two steps, through bytes.
 */
public final class NullMasks {
  private byte[] flags = new byte[0];
  private long[] masks = new long[0];

  /** Returns -1 for each NULL row and 0 for the others, valid until the next call. */
  public long[] computeMasks(boolean[] nulls, int rowCount) {
    if (flags.length < rowCount) {
      flags = new byte[Math.max(rowCount, 2 * flags.length)];
      masks = HeapAccount.allocateLongs(flags.length);
    }
    copyFlags(nulls, flags, rowCount);
    widenFlags(flags, masks, rowCount);
    return masks;
  }

  /** Returns {@code values} with {@code replacement} at NULL rows, valid until the next call. */
  public long[] replaceNulls(long[] values, boolean[] nulls, long replacement, int rowCount) {
    long[] output = computeMasks(nulls, rowCount);
    for (int row = 0; row < rowCount; row++) {
      output[row] = values[row] ^ ((values[row] ^ replacement) & output[row]);
    }
    return output;
  }

  private static void copyFlags(boolean[] nulls, byte[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = (byte) (nulls[row] ? 1 : 0);
    }
  }

  private static void widenFlags(byte[] input, long[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = -(long) input[row];
    }
  }
}
