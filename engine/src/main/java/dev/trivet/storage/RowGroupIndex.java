package dev.trivet.storage;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.columnar.encoding.ChunkEncoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view of one row group in a {@link SectionIndex}. It parses a chunk's entry on first use. */
final class RowGroupIndex {
  private final int number;
  private final int rowCount;
  private final byte[] indexBytes;
  private final int[] entryPositions;
  private final long[] chunkOffsets;
  private final @Nullable ChunkIndex[] chunks;

  /** Reads the row group at the position of {@code input}; its data starts at {@code offset}. */
  RowGroupIndex(int number, byte[] indexBytes, ByteInput input, long offset) {
    this.number = number;
    this.indexBytes = indexBytes;
    rowCount = input.readVarInt();
    entryPositions = new int[input.readVarInt()];
    chunks = new ChunkIndex[entryPositions.length];
    chunkOffsets = new long[entryPositions.length + 1];
    chunkOffsets[0] = offset;
    for (int column = 0; column < entryPositions.length; column++) {
      chunkOffsets[column + 1] = chunkOffsets[column] + input.readVarInt();
      int entryLength = input.readVarInt();
      entryPositions[column] = input.getPosition();
      input.skipBytes(entryLength);
    }
  }

  static void write(int rowCount, List<ChunkIndex> chunks, ByteOutput output) {
    output.writeVarLong(rowCount);
    output.writeVarLong(chunks.size());
    ByteOutput entry = new ByteOutput();
    for (ChunkIndex chunk : chunks) {
      entry.clear();
      chunk.write(entry);
      output.writeVarLong(chunk.getLength());
      output.writeVarLong(entry.getSize());
      output.writeBytes(entry.getData(), 0, entry.getSize());
    }
  }

  /** Returns the position of this row group in its section. */
  int getNumber() {
    return number;
  }

  int getRowCount() {
    return rowCount;
  }

  int getColumnCount() {
    return chunks.length;
  }

  int getPageCount() {
    return ChunkEncoder.getPageCount(rowCount);
  }

  int getPageRowCount(int page) {
    return Math.min(ChunkEncoder.PAGE_ROW_COUNT, rowCount - page * ChunkEncoder.PAGE_ROW_COUNT);
  }

  /** Returns a chunk's offset in the section; for the column count, the row group's end. */
  long getChunkOffset(int column) {
    return chunkOffsets[column];
  }

  long getChunkLength(int column) {
    return chunkOffsets[column + 1] - chunkOffsets[column];
  }

  ChunkIndex getChunk(int column) {
    ChunkIndex chunk = chunks[column];
    if (chunk == null) {
      chunk = ChunkIndex.read(new ByteInput(indexBytes, entryPositions[column]), getPageCount());
      chunks[column] = chunk;
    }
    return chunk;
  }
}
