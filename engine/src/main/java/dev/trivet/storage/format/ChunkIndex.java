package dev.trivet.storage.format;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.storage.file.Checksums;

/**
 * The index of one column in one row group. An extent is the unit of reads and checksums: extent 0
 * is the chunk's header, and extent {@code p + 1} is page {@code p}.
 *
 * @param extentOffsets the start of each extent within the chunk, and then the chunk's length
 */
public record ChunkIndex(
    ColumnReference reference, int[] extentOffsets, int[] extentChecksums, PageBounds bounds) {
  public static final int HEADER_EXTENT = 0;

  /** Indexes the chunk in {@code data}, which has extents up to {@code ends}. */
  public static ChunkIndex create(
      ColumnReference reference, byte[] data, int[] ends, PageBounds bounds) {
    int[] offsets = new int[ends.length + 1];
    int[] checksums = new int[ends.length];
    for (int extent = 0; extent < ends.length; extent++) {
      offsets[extent + 1] = ends[extent];
      checksums[extent] = Checksums.compute(data, offsets[extent], ends[extent] - offsets[extent]);
    }
    return new ChunkIndex(reference, offsets, checksums, bounds);
  }

  static ChunkIndex read(ByteInput input, int pageCount) {
    ColumnReference reference = ColumnReference.read(input);
    int[] offsets = new int[pageCount + 2];
    int[] checksums = new int[pageCount + 1];
    for (int extent = 0; extent < checksums.length; extent++) {
      offsets[extent + 1] = offsets[extent] + input.readVarInt();
      checksums[extent] = offsets[extent + 1] == offsets[extent] ? 0 : input.readInt();
    }
    return new ChunkIndex(reference, offsets, checksums, PageBounds.read(input));
  }

  public void write(ByteOutput output) {
    reference.write(output);
    for (int extent = 0; extent < extentChecksums.length; extent++) {
      output.writeVarLong(getExtentLength(extent));
      if (getExtentLength(extent) > 0) { // The checksum of no bytes is 0.
        output.writeInt(extentChecksums[extent]);
      }
    }
    bounds.write(output);
  }

  int getExtentLength(int extent) {
    return extentOffsets[extent + 1] - extentOffsets[extent];
  }

  int getLength() {
    return extentOffsets[extentOffsets.length - 1];
  }
}
