package dev.trivet.storage;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.ChunkDecoder;
import dev.trivet.columnar.encoding.PageRows;
import dev.trivet.columnar.encoding.PageRuns;
import org.jspecify.annotations.Nullable;

/** Decodes the pages of one column of a scan. A chunk with no decoded page costs no decoding. */
final class ColumnReader {
  private final ChunkDecoder decoder;
  private @Nullable ChunkBlocks blocks;
  private boolean isHeaderRead;

  ColumnReader(boolean isLong) {
    decoder = new ChunkDecoder(isLong);
  }

  /** Moves to a chunk, which may be the current one. */
  void startChunk(ChunkBlocks newBlocks) {
    isHeaderRead &= newBlocks.equals(blocks);
    blocks = newBlocks;
  }

  /** Returns a page of the current chunk. It is valid until the next call. */
  Vector readPage(int page, PageRows rows) {
    ChunkBlocks chunk = requireNonNull(blocks);
    if (!isHeaderRead) {
      decoder.readHeader(chunk.openBlock(ChunkIndex.HEADER_BLOCK));
      isHeaderRead = true;
    }
    return decoder.readPage(chunk.openBlock(page + 1), rows);
  }

  @Nullable PageRuns getRuns() {
    return decoder.getRuns();
  }
}
