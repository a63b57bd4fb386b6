package dev.trivet.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.ChunkDecoder;
import dev.trivet.columnar.encoding.PageRows;
import dev.trivet.columnar.encoding.PageRuns;
import dev.trivet.storage.format.ChunkExtents;
import dev.trivet.storage.format.ChunkIndex;
import org.jspecify.annotations.Nullable;

/** Decodes the pages of one column of a scan. A chunk with no decoded page costs no decoding. */
final class ColumnReader {
  private final ChunkDecoder decoder;
  private @Nullable ChunkExtents extents;
  private boolean isHeaderRead;

  ColumnReader(boolean isLong) {
    decoder = new ChunkDecoder(isLong);
  }

  /** Moves to a chunk, which may be the current one. */
  void startChunk(ChunkExtents newExtents) {
    isHeaderRead &= newExtents.equals(extents);
    extents = newExtents;
  }

  /** Returns a page of the current chunk. It is valid until the next call. */
  Vector readPage(int page, PageRows rows) {
    ChunkExtents chunk = requireNonNull(extents);
    if (!isHeaderRead) {
      decoder.readHeader(chunk.openExtent(ChunkIndex.HEADER_EXTENT));
      isHeaderRead = true;
    }
    return decoder.readPage(chunk.openExtent(page + 1), rows);
  }

  @Nullable PageRuns getRuns() {
    return decoder.getRuns();
  }
}
