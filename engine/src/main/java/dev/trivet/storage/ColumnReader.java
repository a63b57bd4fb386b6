package dev.trivet.storage;

import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ChunkDecoder;
import dev.trivet.columnar.encoding.PageRows;
import org.jspecify.annotations.Nullable;

/** Decodes the pages of one column of a scan. A chunk with no decoded page costs no decoding. */
final class ColumnReader {
  private final ChunkDecoder decoder;
  private @Nullable ByteInput pendingHeader;
  private ByteInput[] blocks = new ByteInput[0];

  ColumnReader(boolean isLong) {
    decoder = new ChunkDecoder(isLong);
  }

  /** Moves to the blocks of the next slice. Without a header, they continue the current chunk. */
  void startSlice(ByteInput[] newBlocks) {
    blocks = newBlocks;
    if (blocks[ChunkIndex.HEADER_BLOCK] != null) {
      pendingHeader = blocks[ChunkIndex.HEADER_BLOCK];
    }
  }

  /** Returns a page of the current slice, at most once. It is valid until the next call. */
  Vector readPage(int page, PageRows rows) {
    if (pendingHeader != null) {
      decoder.readHeader(pendingHeader);
      pendingHeader = null;
    }
    return decoder.readPage(blocks[page + 1], rows);
  }
}
