package dev.trivet.storage;

import java.util.List;

/**
 * The unit of a read: some blocks of some columns of one row group. Its bytes are those blocks,
 * column by column.
 *
 * @param columns ascending
 * @param blocks ascending; see {@link ChunkIndex}
 */
record Slice(RowGroupIndex rowGroup, int[] columns, int[] blocks) {
  int getLength() {
    int length = 0;
    for (int column : columns) {
      ChunkIndex chunk = rowGroup.getChunk(column);
      for (int block : blocks) {
        length += chunk.getBlockLength(block);
      }
    }
    return length;
  }

  /** Appends the slice's ranges in the file of {@code section}. */
  void addRanges(Section section, List<ByteRange> ranges) {
    for (int column : columns) {
      long chunkOffset = section.getChunkOffset(rowGroup.getNumber(), column);
      int[] blockOffsets = rowGroup.getChunk(column).blockOffsets();
      for (int block : blocks) {
        long start = chunkOffset + blockOffsets[block];
        if (!ranges.isEmpty() && ranges.getLast().end() == start) {
          start = ranges.removeLast().start();
        }
        ranges.add(new ByteRange(start, chunkOffset + blockOffsets[block + 1]));
      }
    }
  }

  /** Throws DATA_CORRUPTED unless the slice's bytes start at {@code data[start]}. */
  void verify(byte[] data, int start) {
    int offset = start;
    for (int column : columns) {
      ChunkIndex chunk = rowGroup.getChunk(column);
      for (int block : blocks) {
        int length = chunk.getBlockLength(block);
        if (Checksums.compute(data, offset, length) != chunk.blockChecksums()[block]) {
          throw rowGroup.createChecksumError(column, block);
        }
        offset += length;
      }
    }
  }
}
