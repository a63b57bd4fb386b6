package dev.trivet.columnar.encoding;

import dev.trivet.columnar.HeapAccount;

/** A growable buffer of little-endian bytes and bit fields, read back by {@link ByteInput}. */
public final class ByteOutput {
  static final int MAX_SINGLE_STORE_WIDTH = 56;

  /** The low bits of a tagged field, which hold its width. */
  static final int TAG_BITS = 6;

  private static final int FIELD_BUFFER_LENGTH = 256;
  private static final long[] NO_FIELDS = {};

  private byte[] data = new byte[64];
  private long[] fieldBuffer = NO_FIELDS;
  private int size;
  private long pendingBits;
  private int pendingBitCount;

  public int getSize() {
    return size;
  }

  /** Returns the backing array, which is valid until the next write. */
  public byte[] getData() {
    return data;
  }

  public byte[] toByteArray() {
    return HeapAccount.copyBytes(data, 0, size);
  }

  public void clear() {
    size = 0;
  }

  public void writeByte(int value) {
    reserveBytes(1);
    data[size++] = (byte) value;
  }

  public void writeInt(int value) {
    reserveBytes(Integer.BYTES);
    setInt(size, value);
    size += Integer.BYTES;
  }

  /** Overwrites four bytes at {@code position}. */
  public void setInt(int position, int value) {
    BitPacking.INT_VIEW.set(data, position, value);
  }

  public void writeBytes(byte[] source, int start, int length) {
    reserveBytes(length);
    System.arraycopy(source, start, data, size, length);
    size += length;
  }

  void writeShorts(short[] values, int start, int end) {
    reserveBytes((end - start) * Short.BYTES);
    for (int i = start; i < end; i++) {
      BitPacking.SHORT_VIEW.set(data, size + (i - start) * Short.BYTES, values[i]);
    }
    size += (end - start) * Short.BYTES;
  }

  /** Writes an unsigned value in groups of seven bits. */
  public void writeVarLong(long value) {
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      writeByte((int) remaining | 0x80);
    }
    writeByte((int) remaining);
  }

  /** Writes a value of small magnitude in few bytes (zigzag). */
  public void writeSignedVarLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes the zero bytes that let a decoder load a whole word at the last bit field. */
  public void writePadding() {
    writeBytes(new byte[BitPacking.PADDING_BYTES], 0, BitPacking.PADDING_BYTES);
  }

  /** Appends {@code value}, which must fit {@code width} bits. End with {@link #flushBits}. */
  void writeBits(long value, int width) {
    if (width <= MAX_SINGLE_STORE_WIDTH) {
      writeNarrowBits(value, width);
    } else {
      writeNarrowBits(value & 0xFFFF_FFFFL, Integer.SIZE);
      writeNarrowBits(value >>> Integer.SIZE, width - Integer.SIZE);
    }
  }

  /** Appends the differences of the values from {@code base}, then ends the byte. */
  void writeFields(long[] values, int start, int end, long base, int width) {
    if (width > MAX_SINGLE_STORE_WIDTH) {
      writeWideFields(values, start, end, base, width);
    } else if (width > 0) {
      reserveBytes(Math.toIntExact((long) (end - start) * width / Byte.SIZE + 2 * Long.BYTES));
      int next = start;
      if (4 * width <= MAX_SINGLE_STORE_WIDTH) {
        next += (end - start) & -4;
        writeFieldQuadruples(values, start, next, base, width);
      } else if (2 * width <= MAX_SINGLE_STORE_WIDTH) {
        next += (end - start) & -2;
        writeFieldPairs(values, start, next, base, width);
      }
      for (; next < end; next++) {
        writeNarrowBits(values[next] - base, width);
      }
    }
    flushBits();
  }

  /** Returns a reused array for {@link #writeTaggedFields}, of at least {@code length} elements. */
  long[] getFieldBuffer(int length) {
    if (fieldBuffer.length < length) {
      fieldBuffer = new long[length];
    }
    return fieldBuffer;
  }

  /**
   * Appends fields of the form {@code value << TAG_BITS | width}, each of at most {@link
   * #MAX_SINGLE_STORE_WIDTH} bits. Unlike {@link #writeBits}, it keeps its state in registers.
   */
  void writeTaggedFields(long[] fields, int start, int end) {
    reserveBytes((end - start + 1) * Long.BYTES);
    byte[] target = data;
    int position = size;
    long bits = pendingBits;
    int bitCount = pendingBitCount;
    for (int i = start; i < end; i++) {
      bits |= fields[i] >>> TAG_BITS << bitCount;
      bitCount += (int) fields[i] & ((1 << TAG_BITS) - 1);
      BitPacking.LONG_VIEW.set(target, position, bits);
      position += bitCount >>> 3;
      bits >>>= bitCount & ~7;
      bitCount &= 7;
    }
    size = position;
    pendingBits = bits;
    pendingBitCount = bitCount;
  }

  /** Appends an unsigned value in {@code 2 * width} bits, or one bit for zero (Elias gamma). */
  void writeGamma(long value) {
    int width = BitPacking.getWidth(value);
    writeBits(0, width);
    writeBits(1, 1);
    if (width > 1) {
      writeBits(value ^ Long.highestOneBit(value), width - 1);
    }
  }

  /** Ends a sequence of bit fields at the next byte boundary. */
  void flushBits() {
    writeNarrowBits(0, -pendingBitCount & 7);
  }

  private void writeFieldQuadruples(long[] values, int start, int end, long base, int width) {
    byte[] target = data;
    int position = size;
    long bits = pendingBits;
    int bitCount = pendingBitCount;
    for (int i = start; i < end; i += 4) {
      bits |=
          ((values[i] - base)
                  | ((values[i + 1] - base) << width)
                  | (((values[i + 2] - base) | ((values[i + 3] - base) << width)) << (2 * width)))
              << bitCount;
      bitCount += 4 * width;
      BitPacking.LONG_VIEW.set(target, position, bits);
      position += bitCount >>> 3;
      bits >>>= bitCount & ~7;
      bitCount &= 7;
    }
    size = position;
    pendingBits = bits;
    pendingBitCount = bitCount;
  }

  private void writeFieldPairs(long[] values, int start, int end, long base, int width) {
    byte[] target = data;
    int position = size;
    long bits = pendingBits;
    int bitCount = pendingBitCount;
    for (int i = start; i < end; i += 2) {
      bits |= ((values[i] - base) | ((values[i + 1] - base) << width)) << bitCount;
      bitCount += 2 * width;
      BitPacking.LONG_VIEW.set(target, position, bits);
      position += bitCount >>> 3;
      bits >>>= bitCount & ~7;
      bitCount &= 7;
    }
    size = position;
    pendingBits = bits;
    pendingBitCount = bitCount;
  }

  private void writeWideFields(long[] values, int start, int end, long base, int width) {
    long[] fields = getFieldBuffer(FIELD_BUFFER_LENGTH);
    for (int first = start; first < end; first += FIELD_BUFFER_LENGTH / 2) {
      int count = Math.min(FIELD_BUFFER_LENGTH / 2, end - first);
      for (int i = 0; i < count; i++) {
        long value = values[first + i] - base;
        fields[2 * i] = ((value & 0xFFFF_FFFFL) << TAG_BITS) | Integer.SIZE;
        fields[2 * i + 1] = (value >>> Integer.SIZE << TAG_BITS) | (width - Integer.SIZE);
      }
      writeTaggedFields(fields, 0, 2 * count);
    }
  }

  /** Stores a word every time, since a branch on a full word is unpredictable. */
  private void writeNarrowBits(long value, int width) {
    reserveBytes(Long.BYTES);
    long bits = pendingBits | (value << pendingBitCount);
    int bitCount = pendingBitCount + width;
    BitPacking.LONG_VIEW.set(data, size, bits);
    size += bitCount >>> 3;
    pendingBits = bits >>> (bitCount & ~7);
    pendingBitCount = bitCount & 7;
  }

  private void reserveBytes(int length) {
    if (length > data.length - size) {
      data = HeapAccount.growBytes(data, Math.max(Math.addExact(size, length), data.length * 2));
    }
  }
}
