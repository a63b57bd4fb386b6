package dev.trivet.columnar;

import java.util.Arrays;

/** Builds a {@link BytesVector}. */
public final class BytesVectorBuilder extends VectorBuilder {
  /** Up to this length, moving two words is faster than an array copy. */
  private static final int SHORT_BYTES = 2 * Long.BYTES;

  private byte[] data;
  private int[] offsets;

  public BytesVectorBuilder() {
    this(7, 32);
  }

  /** Creates a builder that takes {@code rowCapacity} rows of {@code byteCapacity} bytes in all. */
  public BytesVectorBuilder(int rowCapacity, int byteCapacity) {
    data = new byte[byteCapacity];
    offsets = new int[rowCapacity + 1];
  }

  public void append(byte[] value) {
    append(value, 0, value.length);
  }

  /** Appends the bytes of {@code source} from {@code start} up to {@code end} as one row. */
  public void append(byte[] source, int start, int end) {
    int offset = addRow(end - start);
    if (end - start <= SHORT_BYTES
        && start <= source.length - SHORT_BYTES
        && offset <= data.length - SHORT_BYTES) {
      // The excess bytes belong to no row yet.
      long second = ByteRanges.readWord(source, start + Long.BYTES);
      ByteRanges.writeWord(data, offset, ByteRanges.readWord(source, start));
      ByteRanges.writeWord(data, offset + Long.BYTES, second);
    } else {
      System.arraycopy(source, start, data, offset, end - start);
    }
  }

  /** Like {@link #append(byte[], int, int)}, but adds the bytes to the last row. */
  public void extendLastRow(byte[] source, int start, int end) {
    append(source, start, end);
    rowCount--;
    offsets[rowCount] = offsets[rowCount + 1];
  }

  /** Appends the bytes of {@code BigInteger.valueOf(value).toByteArray()} as one row. */
  public void appendTwosComplement(long value) {
    int length = getTwosComplementLength(value);
    writeLowBytes(value, length, addRow(length));
  }

  /** Like {@link #appendTwosComplement(long)}, for a 128-bit value. */
  public void appendTwosComplement(long high, long low) {
    if (high == low >> 63) {
      appendTwosComplement(low);
      return;
    }
    int highLength = getTwosComplementLength(high);
    int offset = addRow(highLength + Long.BYTES);
    writeLowBytes(high, highLength, offset);
    ByteRanges.writeWord(data, offset + highLength, low);
  }

  /** Appends the NUMERIC form of a value whose {@code scale} is from 0 to 255. */
  public void appendNumeric(long unscaled, int scale) {
    int length = getTwosComplementLength(unscaled);
    int offset = addRow(1 + length);
    data[offset] = (byte) scale;
    writeLowBytes(unscaled, length, offset + 1);
  }

  private static int getTwosComplementLength(long value) {
    return (Long.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63))) / Byte.SIZE + 1;
  }

  /** May overwrite the bytes after them, up to a word. */
  private void writeLowBytes(long value, int length, int offset) {
    if (offset <= data.length - Long.BYTES) {
      ByteRanges.writeWord(data, offset, value << (Long.SIZE - length * Byte.SIZE));
      return;
    }
    for (int i = 0; i < length; i++) {
      data[offset + i] = (byte) (value >> ((length - 1 - i) * Byte.SIZE));
    }
  }

  /** Adds a row of {@code length} unwritten bytes, and returns its offset. */
  private int addRow(int length) {
    if (rowCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, offsets.length * 2);
    }
    int offset = offsets[rowCount];
    int nextOffset = Math.addExact(offset, length);
    if (nextOffset > data.length) {
      data = Arrays.copyOf(data, Math.max(nextOffset, data.length * 2));
    }
    offsets[++rowCount] = nextOffset;
    return offset;
  }

  @Override
  public void appendNull() {
    markNull(rowCount);
    append(data, 0, 0);
  }

  @Override
  public void appendRow(Vector source, int row) {
    if (source.isNull(row)) {
      appendNull();
    } else {
      ByteStringVector strings = (ByteStringVector) source;
      append(strings.data(), strings.getStart(row), strings.getEnd(row));
    }
  }

  @Override
  public void appendRange(Vector source, int start, int end) {
    if (!(source instanceof BytesVector flat) || flat.nulls() != null || start >= end) {
      super.appendRange(source, start, end);
      return;
    }
    int firstRow = rowCount;
    int[] sourceOffsets = flat.offsets();
    int shift = offsets[firstRow] - sourceOffsets[start];
    // The range is copied as one row, which is then divided.
    append(flat.data(), sourceOffsets[start], sourceOffsets[end]);
    rowCount = firstRow + end - start;
    if (rowCount >= offsets.length) {
      offsets = Arrays.copyOf(offsets, Math.max(rowCount + 1, offsets.length * 2));
    }
    for (int i = 1; i <= end - start; i++) {
      offsets[firstRow + i] = sourceOffsets[start + i] + shift;
    }
  }

  @Override
  public BytesVector build() {
    return new BytesVector(data, offsets, buildNulls());
  }

  @Override
  public long getRetainedBytes() {
    return data.length + (long) offsets.length * (Integer.BYTES + 1);
  }
}
