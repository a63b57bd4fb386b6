package dev.trivet.columnar;

import org.jspecify.annotations.Nullable;

/** Flat byte strings. Row {@code i} spans {@code offsets[i]} to {@code offsets[i + 1]}. */
public record BytesVector(byte[] data, int[] offsets, boolean @Nullable [] nulls)
    implements ByteStringVector {
  /** Returns the length of the longest of the first {@code rowCount} rows. */
  public int findMaxLength(int rowCount) {
    int maxLength = 0;
    for (int row = 0; row < rowCount; row++) {
      maxLength = Math.max(maxLength, offsets[row + 1] - offsets[row]);
    }
    return maxLength;
  }

  @Override
  public int getStart(int row) {
    return offsets[row];
  }

  @Override
  public int getEnd(int row) {
    return offsets[row + 1];
  }
}
