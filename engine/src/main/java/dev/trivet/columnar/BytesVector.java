package dev.trivet.columnar;

import org.jspecify.annotations.Nullable;

/** Flat byte strings. Row {@code i} spans {@code offsets[i]} to {@code offsets[i + 1]}. */
public record BytesVector(byte[] data, int[] offsets, boolean @Nullable [] nulls)
    implements ByteStringVector {
  @Override
  public int getStart(int row) {
    return offsets[row];
  }

  @Override
  public int getEnd(int row) {
    return offsets[row + 1];
  }
}
