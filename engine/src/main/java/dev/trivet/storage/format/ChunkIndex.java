package dev.trivet.storage.format;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;

/**
 * The index of one column in one row group. A block is the unit of reads and checksums: block 0 is
 * the chunk's header, and block {@code p + 1} is page {@code p}.
 *
 * @param blockOffsets the start of each block within the chunk, and then the chunk's length
 */
public record ChunkIndex(
    ColumnReference reference, int[] blockOffsets, int[] blockChecksums, PageBounds bounds) {
  public static final int HEADER_BLOCK = 0;

  /** Indexes the chunk in {@code data}, which has blocks up to {@code ends}. */
  public static ChunkIndex create(
      ColumnReference reference, byte[] data, int[] ends, PageBounds bounds) {
    int[] offsets = new int[ends.length + 1];
    int[] checksums = new int[ends.length];
    for (int block = 0; block < ends.length; block++) {
      offsets[block + 1] = ends[block];
      checksums[block] = Checksums.compute(data, offsets[block], ends[block] - offsets[block]);
    }
    return new ChunkIndex(reference, offsets, checksums, bounds);
  }

  static ChunkIndex read(ByteInput input, int pageCount) {
    ColumnReference reference = ColumnReference.read(input);
    int[] offsets = new int[pageCount + 2];
    int[] checksums = new int[pageCount + 1];
    for (int block = 0; block < checksums.length; block++) {
      offsets[block + 1] = offsets[block] + input.readVarInt();
      checksums[block] = offsets[block + 1] == offsets[block] ? 0 : input.readInt();
    }
    return new ChunkIndex(reference, offsets, checksums, PageBounds.read(input));
  }

  public void write(ByteOutput output) {
    reference.write(output);
    for (int block = 0; block < blockChecksums.length; block++) {
      output.writeVarLong(getBlockLength(block));
      if (getBlockLength(block) > 0) { // The checksum of no bytes is 0.
        output.writeInt(blockChecksums[block]);
      }
    }
    bounds.write(output);
  }

  public int getBlockLength(int block) {
    return blockOffsets[block + 1] - blockOffsets[block];
  }

  public int getLength() {
    return blockOffsets[blockOffsets.length - 1];
  }
}
