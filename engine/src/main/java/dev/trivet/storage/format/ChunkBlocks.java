package dev.trivet.storage.format;

import dev.trivet.columnar.encoding.ByteInput;
import java.util.Arrays;

/**
 * Verified blocks of one chunk in memory, followed by a decoder's padding.
 *
 * @param starts the offset of each block in {@code data}, or {@link #ABSENT}
 */
public record ChunkBlocks(byte[] data, int[] starts) {
  public static final int ABSENT = -1;

  public ByteInput openBlock(int block) {
    return new ByteInput(data, starts[block]);
  }

  public boolean containsAll(int[] blocks) {
    for (int block : blocks) {
      if (starts[block] == ABSENT) {
        return false;
      }
    }
    return true;
  }

  public int countPresentPages() {
    int pageCount = 0;
    for (int block = ChunkIndex.HEADER_BLOCK + 1; block < starts.length; block++) {
      pageCount += starts[block] == ABSENT ? 0 : 1;
    }
    return pageCount;
  }

  /** Returns the length of the blocks that this or {@code other} has. */
  public int getUnionLength(ChunkBlocks other, ChunkIndex index) {
    int length = 0;
    for (int block = 0; block < starts.length; block++) {
      boolean isAbsent = starts[block] == ABSENT && other.starts[block] == ABSENT;
      length += isAbsent ? 0 : index.getBlockLength(block);
    }
    return length;
  }

  /** Returns the blocks that this or {@code other} has, in an array of their own. */
  public ChunkBlocks copyUnion(ChunkBlocks other, ChunkIndex index) {
    byte[] union = new byte[getUnionLength(other, index) + ByteInput.PADDING_BYTES];
    int[] unionStarts = new int[starts.length];
    Arrays.fill(unionStarts, ABSENT);
    for (int block = 0, offset = 0; block < starts.length; block++) {
      ChunkBlocks source = starts[block] == ABSENT ? other : this;
      if (source.starts[block] != ABSENT) {
        int length = index.getBlockLength(block);
        System.arraycopy(source.data, source.starts[block], union, offset, length);
        unionStarts[block] = offset;
        offset += length;
      }
    }
    return new ChunkBlocks(union, unionStarts);
  }
}
