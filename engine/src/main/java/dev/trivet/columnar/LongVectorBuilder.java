package dev.trivet.columnar;

import java.util.Arrays;

/** Builds a {@link LongVector}. */
public final class LongVectorBuilder extends VectorBuilder {
  private long[] values = new long[8];

  public void append(long value) {
    reserveRows(1);
    values[rowCount++] = value;
  }

  @Override
  public void appendNull() {
    markNull(rowCount);
    append(0);
  }

  @Override
  public void appendRow(Vector source, int row) {
    if (source.isNull(row)) {
      appendNull();
    } else {
      append(((LongVector) source).values()[row]);
    }
  }

  @Override
  public void appendRange(Vector source, int start, int end) {
    reserveRows(end - start);
    System.arraycopy(((LongVector) source).values(), start, values, rowCount, end - start);
    boolean[] nulls = source.nulls();
    for (int row = start; nulls != null && row < end; row++) {
      if (nulls[row]) {
        markNull(rowCount + row - start);
      }
    }
    rowCount += end - start;
  }

  @Override
  public void appendRows(Vector source, int[] rows, int start, int end) {
    reserveRows(end - start);
    long[] input = ((LongVector) source).values();
    long[] output = values;
    int offset = rowCount - start;
    for (int i = start; i < end; i++) {
      output[offset + i] = input[rows[i]];
    }
    boolean[] nulls = source.nulls();
    if (nulls != null) {
      gatherNulls(nulls, rows, start, end);
    }
    rowCount += end - start;
  }

  @Override
  public LongVector build() {
    return new LongVector(values, buildNulls());
  }

  @Override
  public long getRetainedBytes() {
    return HeapFootprint.getArrayBytes(values) + HeapFootprint.getArrayBytes(values.length, 1);
  }

  private void reserveRows(int count) {
    if (rowCount + count > values.length) {
      // A power of two, so that a builder of one full batch wastes nothing.
      values = Arrays.copyOf(values, Integer.highestOneBit(rowCount + count - 1) * 2);
    }
  }
}
