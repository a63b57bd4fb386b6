package dev.trivet.storage.format;

import dev.trivet.columnar.encoding.ByteInput;
import java.util.Arrays;

/**
 * Verified extents of one chunk in memory, followed by a decoder's padding.
 *
 * @param starts the offset of each extent in {@code data}, or {@link #ABSENT}
 */
public record ChunkExtents(byte[] data, int[] starts) {
  static final int ABSENT = -1;

  public ByteInput openExtent(int extent) {
    return new ByteInput(data, starts[extent]);
  }

  public boolean containsAll(int[] extents) {
    for (int extent : extents) {
      if (starts[extent] == ABSENT) {
        return false;
      }
    }
    return true;
  }

  /** Returns the length of the extents that this or {@code other} has. */
  public int getUnionLength(ChunkExtents other, ChunkIndex index) {
    int length = 0;
    for (int extent = 0; extent < starts.length; extent++) {
      boolean isAbsent = starts[extent] == ABSENT && other.starts[extent] == ABSENT;
      length += isAbsent ? 0 : index.getExtentLength(extent);
    }
    return length;
  }

  /** Returns the extents that this or {@code other} has, in an array of their own. */
  public ChunkExtents copyUnion(ChunkExtents other, ChunkIndex index) {
    byte[] union = new byte[getUnionLength(other, index) + ByteInput.PADDING_BYTES];
    int[] unionStarts = new int[starts.length];
    Arrays.fill(unionStarts, ABSENT);
    for (int extent = 0, offset = 0; extent < starts.length; extent++) {
      ChunkExtents source = starts[extent] == ABSENT ? other : this;
      if (source.starts[extent] != ABSENT) {
        int length = index.getExtentLength(extent);
        System.arraycopy(source.data, source.starts[extent], union, offset, length);
        unionStarts[extent] = offset;
        offset += length;
      }
    }
    return new ChunkExtents(union, unionStarts);
  }
}
