package dev.trivet.columnar;

import java.util.Arrays;

/** Builds a {@link BytesVector}. */
public final class BytesVectorBuilder extends VectorBuilder {
  /** Fewer rows of a dictionary do not repay an array of their codes. */
  private static final int MIN_GATHERED_ROW_COUNT = 16;

  private byte[] data;
  private int[] offsets;

  public BytesVectorBuilder() {
    data = new byte[32];
    offsets = new int[8];
  }

  /** Creates a builder that takes {@code rowCapacity} rows of {@code byteCapacity} bytes in all. */
  public BytesVectorBuilder(int rowCapacity, int byteCapacity) {
    data = HeapAccount.allocateBytes(byteCapacity);
    offsets = new int[rowCapacity + 1];
  }

  public void append(byte[] value) {
    append(value, 0, value.length);
  }

  /** Appends the bytes of {@code source} from {@code start} up to {@code end} as one row. */
  public void append(byte[] source, int start, int end) {
    int offset = addRow(end - start);
    ByteRanges.copyWithOverrun(source, start, data, offset, end - start);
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
    reserveOffsets(rowCount + 1);
    int offset = offsets[rowCount];
    int nextOffset = Math.addExact(offset, length);
    reserveData(nextOffset);
    offsets[++rowCount] = nextOffset;
    return offset;
  }

  private void reserveOffsets(int totalRowCount) {
    if (totalRowCount >= offsets.length) {
      offsets = Arrays.copyOf(offsets, Math.max(totalRowCount + 1, offsets.length * 2));
    }
  }

  private void reserveData(int totalBytes) {
    if (totalBytes > data.length) {
      data = HeapAccount.growBytes(data, Math.max(totalBytes, data.length * 2));
    }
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
    if (source instanceof DictionaryVector coded && end - start >= MIN_GATHERED_ROW_COUNT) {
      appendEntries(coded, start, end);
      return;
    }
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
    reserveOffsets(rowCount);
    for (int i = 1; i <= end - start; i++) {
      offsets[firstRow + i] = sourceOffsets[start + i] + shift;
    }
  }

  /**
   * Reads all source offsets before it copies. A store whose address depends on a cache miss would
   * keep the misses of later rows from overlapping.
   */
  @Override
  public void appendRows(Vector source, int[] rows, int start, int end) {
    if (!(source instanceof BytesVector flat) || start >= end) {
      super.appendRows(source, rows, start, end);
      return;
    }
    int firstRow = rowCount;
    int count = end - start;
    reserveOffsets(firstRow + count);
    int[] sourceOffsets = flat.offsets();
    int[] ends = offsets;
    for (int i = 0; i < count; i++) {
      ends[firstRow + 1 + i] = sourceOffsets[rows[start + i] + 1] - sourceOffsets[rows[start + i]];
    }
    boolean[] nulls = flat.nulls();
    for (int i = 0; nulls != null && i < count; i++) {
      if (nulls[rows[start + i]]) {
        markNull(firstRow + i);
        ends[firstRow + 1 + i] = 0;
      }
    }
    copyRows(flat, rows, start, count);
  }

  private void appendEntries(DictionaryVector source, int start, int end) {
    int count = end - start;
    reserveOffsets(rowCount + count);
    int[] sourceOffsets = source.dictionary().entries().offsets();
    int[] codes = new int[count];
    for (int i = 0; i < count; i++) {
      if (source.isNull(start + i)) {
        markNull(rowCount + i);
        offsets[rowCount + 1 + i] = 0;
      } else {
        codes[i] = (int) source.codes()[start + i];
        offsets[rowCount + 1 + i] = sourceOffsets[codes[i] + 1] - sourceOffsets[codes[i]];
      }
    }
    copyRows(source.dictionary().entries(), codes, 0, count);
  }

  /** Appends {@code count} of {@code rows}, whose lengths are in place of their end offsets. */
  private void copyRows(BytesVector source, int[] rows, int start, int count) {
    int firstRow = rowCount;
    int[] ends = offsets;
    for (int row = firstRow; row < firstRow + count; row++) {
      ends[row + 1] = Math.addExact(ends[row + 1], ends[row]);
    }
    reserveData(ends[firstRow + count]);
    byte[] sourceData = source.data();
    int[] sourceOffsets = source.offsets();
    for (int i = 0; i < count; i++) {
      int offset = ends[firstRow + i];
      ByteRanges.copyWithOverrun(
          sourceData,
          sourceOffsets[rows[start + i]],
          data,
          offset,
          ends[firstRow + 1 + i] - offset);
    }
    rowCount += count;
  }

  @Override
  public BytesVector build() {
    return new BytesVector(data, offsets, buildNulls());
  }

  /** Returns the size of the array that {@code addedBytes} more bytes would allocate, or 0. */
  long getGrowthBytes(long addedBytes) {
    return getStringBytes() + addedBytes > data.length
        ? HeapFootprint.getArrayBytes(2L * data.length, 1)
        : 0;
  }

  public int getLength(int row) {
    return offsets[row + 1] - offsets[row];
  }

  /** Returns the total length of the rows. */
  public int getStringBytes() {
    return offsets[rowCount];
  }

  @Override
  public long getRetainedBytes() {
    return HeapFootprint.getArrayBytes(data.length, 1)
        + HeapFootprint.getArrayBytes(offsets)
        + HeapFootprint.getArrayBytes(offsets.length, 1);
  }
}
