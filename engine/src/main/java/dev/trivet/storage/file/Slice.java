package dev.trivet.storage.file;

import dev.trivet.storage.format.ByteRange;
import dev.trivet.storage.format.Checksums;
import dev.trivet.storage.format.ChunkBlocks;
import dev.trivet.storage.format.ChunkIndex;
import dev.trivet.storage.format.RowGroupIndex;
import java.util.Arrays;
import java.util.List;

/**
 * Some blocks of one chunk. Its bytes are those blocks, one after another.
 *
 * @param blocks ascending; see {@link ChunkIndex}
 */
public record Slice(RowGroupIndex rowGroup, int column, int[] blocks) {
  /** Throws DATA_CORRUPTED unless {@code data} starts with the bytes of all {@code slices}. */
  public static void verifyAll(List<Slice> slices, byte[] data) {
    int offset = 0;
    for (Slice slice : slices) {
      slice.verifyBlocks(data, offset);
      offset += slice.getLength();
    }
  }

  public ChunkIndex getChunk() {
    return rowGroup.getChunk(column);
  }

  public int getLength() {
    ChunkIndex chunk = getChunk();
    int length = 0;
    for (int block : blocks) {
      length += chunk.getBlockLength(block);
    }
    return length;
  }

  /** Returns the range from the first block to the last in the file of {@code section}. */
  public ByteRange getEnclosingRange(Section section) {
    long chunkOffset = section.getChunkOffset(rowGroup.getNumber(), column);
    int[] blockOffsets = getChunk().blockOffsets();
    return new ByteRange(
        chunkOffset + blockOffsets[blocks[0]],
        chunkOffset + blockOffsets[blocks[blocks.length - 1] + 1]);
  }

  /** Appends the slice's ranges in the file of {@code section}. */
  public void addRanges(Section section, List<ByteRange> ranges) {
    long chunkOffset = section.getChunkOffset(rowGroup.getNumber(), column);
    int[] blockOffsets = getChunk().blockOffsets();
    for (int first = 0, next = 1; next <= blocks.length; next++) {
      if (next == blocks.length || blocks[next] != blocks[next - 1] + 1) {
        ranges.add(
            new ByteRange(
                chunkOffset + blockOffsets[blocks[first]],
                chunkOffset + blockOffsets[blocks[next - 1] + 1]));
        first = next;
      }
    }
  }

  /** Returns the blocks that start at {@code data[start]}, or throws DATA_CORRUPTED. */
  public ChunkBlocks verifyBlocks(byte[] data, int start) {
    ChunkIndex chunk = getChunk();
    int[] starts = new int[chunk.blockChecksums().length];
    Arrays.fill(starts, ChunkBlocks.ABSENT);
    int offset = start;
    for (int block : blocks) {
      int length = chunk.getBlockLength(block);
      if (length > data.length - offset
          || Checksums.compute(data, offset, length) != chunk.blockChecksums()[block]) {
        throw rowGroup.createChecksumError(column, block);
      }
      starts[block] = offset;
      offset += length;
    }
    return new ChunkBlocks(data, starts);
  }
}
