package dev.trivet.columnar.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Fixed-width bit fields. One unaligned load per value keeps the kernel small for every width. */
final class BitPacking {
  static final int PADDING_BYTES = Long.BYTES;

  /** The widest field that one load covers at every bit offset. */
  static final int MAX_SINGLE_LOAD_WIDTH = 57;

  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle SHORT_VIEW =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** Marks the width of a frame whose differences are multiples of a divisor. */
  private static final int HAS_DIVISOR = 0x80;

  /** Timestamps in whole seconds save 20 bits; a narrower frame is not worth the divisions. */
  private static final int MIN_DIVIDED_WIDTH = 20;

  private BitPacking() {}

  /** Returns the bit count of an unsigned value; 0 for 0. */
  static int getWidth(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Returns at least 57 valid bits that start {@code bitOffset} bits after {@code start}. */
  static long loadBits(byte[] data, int start, int bitOffset) {
    return (long) LONG_VIEW.get(data, start + (bitOffset >>> 3)) >>> (bitOffset & 7);
  }

  /** Returns a field of 0 to 64 bits. */
  static long readField(byte[] data, int start, int bitOffset, int width) {
    long bits = loadBits(data, start, bitOffset);
    if (width <= MAX_SINGLE_LOAD_WIDTH) {
      return bits & ((1L << width) - 1);
    }
    long nextByte = Byte.toUnsignedLong(data[start + (bitOffset >>> 3) + Long.BYTES]);
    bits |= (nextByte << 1) << (Long.SIZE - 1 - (bitOffset & 7));
    return bits & (-1L >>> (Long.SIZE - width));
  }

  /** Writes the first {@code count} values as their minimum, a width and the differences. */
  static void writeFrame(long[] values, int count, ByteOutput output) {
    LongRange range = LongRange.compute(values, null, 0, count);
    long minimum = count == 0 ? 0 : range.minimum();
    int width = getWidth(range.getSpan());
    long divisor =
        width < MIN_DIVIDED_WIDTH || width == Long.SIZE
            ? 1
            : CommonDivisor.findDivisor(values, null, count, minimum);
    output.writeSignedVarLong(minimum);
    if (divisor == 1) {
      output.writeByte(width);
      output.writeFields(values, 0, count, minimum, width);
      return;
    }
    long[] quotients = new long[count];
    CommonDivisor.divideValues(values, count, minimum, divisor, quotients);
    width = getWidth(range.getSpan() / divisor);
    output.writeByte(width | HAS_DIVISOR);
    output.writeFields(quotients, 0, count, 0, width);
    output.writeVarLong(divisor);
  }

  /** Reads what {@link #writeFrame} wrote into {@code values}, from index {@code offset}. */
  static void readFrame(ByteInput input, long[] values, int offset, int count) {
    long minimum = input.readSignedVarLong();
    int width = input.readByte();
    if ((width & HAS_DIVISOR) == 0) {
      unpack(input, width, minimum, values, offset, count);
      return;
    }
    unpack(input, width ^ HAS_DIVISOR, 0, values, offset, count);
    long divisor = input.readVarLong();
    for (int i = offset; i < offset + count; i++) {
      values[i] = minimum + values[i] * divisor;
    }
  }

  /** Like {@link #unpack}, for the selected rows only. */
  static void unpackSelected(ByteInput input, int width, long base, long[] values, PageRows rows) {
    int[] selection = rows.selection();
    for (int i = 0; i < rows.selectedCount(); i++) {
      int row = selection[i];
      values[row] = base + readField(input.data, input.position, row * width, width);
    }
    input.position += Math.ceilDiv(rows.rowCount() * width, Byte.SIZE);
  }

  /** Reads {@code count} fields of {@code width} bits and adds {@code base} to each. */
  static void unpack(ByteInput input, int width, long base, long[] values, int offset, int count) {
    byte[] data = input.data;
    int start = input.position;
    input.position += Math.ceilDiv(Math.multiplyExact(count, width), Byte.SIZE);
    if (width == 0) {
      Arrays.fill(values, offset, offset + count, base);
    } else if (width <= MAX_SINGLE_LOAD_WIDTH) {
      long mask = (1L << width) - 1;
      int first = 2 * width > MAX_SINGLE_LOAD_WIDTH ? 0 : count & -2;
      for (int i = 0, bitOffset = 0; i < first; i += 2, bitOffset += 2 * width) {
        long bits = loadBits(data, start, bitOffset);
        values[offset + i] = base + (bits & mask);
        values[offset + i + 1] = base + ((bits >>> width) & mask);
      }
      for (int i = first; i < count; i++) {
        values[offset + i] = base + (loadBits(data, start, i * width) & mask);
      }
    } else {
      for (int i = 0; i < count; i++) {
        values[offset + i] = base + readField(data, start, i * width, width);
      }
    }
  }
}
