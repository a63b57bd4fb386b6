package dev.trivet.columnar;

import java.util.Arrays;

/** Builds a {@link BytesVector}. */
public final class BytesVectorBuilder extends VectorBuilder {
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
    System.arraycopy(source, start, data, offset, end - start);
  }

  /** Appends the bytes of {@code BigInteger.valueOf(value).toByteArray()} as one row. */
  public void appendTwosComplement(long value) {
    int length = (Long.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63))) / Byte.SIZE + 1;
    int offset = addRow(length);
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
  public BytesVector build() {
    return new BytesVector(data, offsets, buildNulls());
  }

  @Override
  public long getRetainedBytes() {
    return data.length + (long) offsets.length * (Integer.BYTES + 1);
  }
}
