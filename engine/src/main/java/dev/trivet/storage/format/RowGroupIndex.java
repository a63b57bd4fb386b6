package dev.trivet.storage.format;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.columnar.encoding.ChunkEncoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view of one row group in a {@link SectionIndex}. It parses a chunk's entry on first use. */
public final class RowGroupIndex {
  private final int number;
  private final int rowCount;
  private final byte[] indexBytes;
  private final int[] entryPositions;
  private final int[] chunkLengths;
  private final @Nullable ChunkIndex[] chunks;

  /** Reads the row group at the position of {@code input}. */
  RowGroupIndex(int number, byte[] indexBytes, ByteInput input) {
    this.number = number;
    this.indexBytes = indexBytes;
    rowCount = input.readVarInt();
    entryPositions = new int[input.readVarInt()];
    chunks = new ChunkIndex[entryPositions.length];
    chunkLengths = new int[entryPositions.length];
    for (int column = 0; column < entryPositions.length; column++) {
      chunkLengths[column] = input.readVarInt();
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
  public int getNumber() {
    return number;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getColumnCount() {
    return chunks.length;
  }

  public int getPageCount() {
    return ChunkEncoder.getPageCount(rowCount);
  }

  public int getPageRowCount(int page) {
    return Math.min(ChunkEncoder.PAGE_ROW_COUNT, rowCount - page * ChunkEncoder.PAGE_ROW_COUNT);
  }

  public long getChunkLength(int column) {
    return chunkLengths[column];
  }

  public ChunkIndex getChunk(int column) {
    ChunkIndex chunk = chunks[column];
    if (chunk == null) {
      chunk = readChunk(column);
      chunks[column] = chunk;
    }
    return chunk;
  }

  /** Like {@link #getChunk}, but does not retain the result. */
  public ChunkIndex readChunk(int column) {
    return ChunkIndex.read(new ByteInput(indexBytes, entryPositions[column]), getPageCount());
  }

  public TrivetException createChecksumError(int column, int block) {
    return new TrivetException(
        SqlState.DATA_CORRUPTED,
        "wrong checksum in row group %d, column %d, block %d".formatted(number, column, block));
  }
}
