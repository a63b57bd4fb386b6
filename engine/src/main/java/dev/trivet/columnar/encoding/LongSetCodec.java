package dev.trivet.columnar.encoding;

import java.util.Arrays;

/**
 * Encodes longs whose order does not matter. If they are sorted, each takes about two bits more
 * than the typical gap between them, however large a few gaps are.
 */
public final class LongSetCodec {
  private static final int UNSORTED = 0xFF;

  private LongSetCodec() {}

  /** Appends the values from {@code start} up to {@code end}, of which there is at least one. */
  public static void encode(
      long[] values, int start, int end, boolean isSorted, ByteOutput output) {
    int count = end - start;
    output.writeVarLong(count);
    if (isSorted && count > 1) {
      // The shortest quarter of the values has none of the few large gaps.
      int step = Math.max(1, (count - 1) / 4);
      int width = Long.SIZE - 1;
      for (int i = start; i + step < end; i += step) {
        long meanGap = Long.divideUnsigned(values[i + step] - values[i], step);
        width = Math.min(width, BitPacking.getWidth(meanGap >>> 1));
      }
      output.writeByte(width);
      output.writeSignedVarLong(values[start]);
      for (int i = start + 1; i < end; i++) {
        long gap = values[i] - values[i - 1];
        output.writeGamma(gap >>> width);
        output.writeBits(gap & ((1L << width) - 1), width);
      }
      output.flushBits();
    } else {
      output.writeByte(UNSORTED);
      BitPacking.writeFrame(Arrays.copyOfRange(values, start, end), count, output);
    }
    output.writePadding();
  }

  /** Reads what {@link #encode} wrote into the start of {@code values}, and returns the count. */
  public static int decode(ByteInput input, long[] values) {
    int count = input.readVarInt();
    int width = input.readByte();
    if (width == UNSORTED) {
      BitPacking.readFrame(input, values, 0, count);
    } else {
      values[0] = input.readSignedVarLong();
      for (int i = 1; i < count; i++) {
        values[i] = values[i - 1] + (input.readGamma() << width) + input.readBits(width);
      }
      input.alignToByte();
    }
    input.skipBytes(ByteInput.PADDING_BYTES);
    return count;
  }
}
