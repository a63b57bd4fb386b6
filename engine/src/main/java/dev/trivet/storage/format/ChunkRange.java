package dev.trivet.storage.format;

import dev.trivet.storage.file.ByteRange;
import dev.trivet.storage.file.Checksums;
import java.util.Arrays;
import java.util.List;

/**
 * Some extents of one chunk. Its bytes are those extents, one after another.
 *
 * @param extents ascending; see {@link ChunkIndex}
 */
public record ChunkRange(RowGroupIndex rowGroup, int column, int[] extents) {
  /** Throws DATA_CORRUPTED unless {@code data} starts with the bytes of all {@code chunkRanges}. */
  public static void verifyAll(List<ChunkRange> chunkRanges, byte[] data) {
    int offset = 0;
    for (ChunkRange chunkRange : chunkRanges) {
      chunkRange.verifyExtents(data, offset);
      offset += chunkRange.getLength();
    }
  }

  public ChunkIndex getChunk() {
    return rowGroup.getChunk(column);
  }

  public int getLength() {
    ChunkIndex chunk = getChunk();
    int length = 0;
    for (int extent : extents) {
      length += chunk.getExtentLength(extent);
    }
    return length;
  }

  /** Returns the range from the first extent to the last in the file of {@code rowset}. */
  public ByteRange getEnclosingRange(Rowset rowset) {
    long chunkOffset = rowset.getChunkOffset(rowGroup.getNumber(), column);
    int[] extentOffsets = getChunk().extentOffsets();
    return new ByteRange(
        chunkOffset + extentOffsets[extents[0]],
        chunkOffset + extentOffsets[extents[extents.length - 1] + 1]);
  }

  /** Appends the chunk range's ranges in the file of {@code rowset}. */
  public void addRanges(Rowset rowset, List<ByteRange> ranges) {
    long chunkOffset = rowset.getChunkOffset(rowGroup.getNumber(), column);
    int[] extentOffsets = getChunk().extentOffsets();
    for (int first = 0, next = 1; next <= extents.length; next++) {
      if (next == extents.length || extents[next] != extents[next - 1] + 1) {
        ranges.add(
            new ByteRange(
                chunkOffset + extentOffsets[extents[first]],
                chunkOffset + extentOffsets[extents[next - 1] + 1]));
        first = next;
      }
    }
  }

  /** Returns the extents that start at {@code data[start]}, or throws DATA_CORRUPTED. */
  public ChunkExtents verifyExtents(byte[] data, int start) {
    ChunkIndex chunk = getChunk();
    int[] starts = new int[chunk.extentChecksums().length];
    Arrays.fill(starts, ChunkExtents.ABSENT);
    int offset = start;
    for (int extent : extents) {
      int length = chunk.getExtentLength(extent);
      if (length > data.length - offset
          || Checksums.compute(data, offset, length) != chunk.extentChecksums()[extent]) {
        throw rowGroup.createChecksumError(column, extent);
      }
      starts[extent] = offset;
      offset += length;
    }
    return new ChunkExtents(data, starts);
  }
}
