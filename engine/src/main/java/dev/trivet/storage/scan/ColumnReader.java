package dev.trivet.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ChunkDecoder;
import dev.trivet.columnar.encoding.PackedPage;
import dev.trivet.columnar.encoding.PageBuffer;
import dev.trivet.columnar.encoding.PageRows;
import dev.trivet.columnar.encoding.PageRuns;
import dev.trivet.columnar.encoding.RunExpander;
import dev.trivet.storage.format.ChunkBlocks;
import dev.trivet.storage.format.ChunkIndex;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of one column of a scan: packed ones from the cache, and others from their
 * encoded blocks. It parses a chunk's header only if it decodes a block.
 */
final class ColumnReader {
  private static final int NO_PAGE = -1;
  private static final int PREFETCHED_PAGE_COUNT = 8;

  private final ChunkDecoder decoder;
  private final RunExpander runExpander = new RunExpander();
  private final PageBuffer valueBuffer = new PageBuffer();
  private final PageBuffer lengthBuffer = new PageBuffer();
  private @Nullable ChunkBlocks blocks;
  private @Nullable PackedChunk packedChunk;
  private boolean isHeaderRead;
  private int currentPage = NO_PAGE;
  private int prefetchedEndPage;
  private @Nullable PackedPage packedPage;
  private @Nullable PageRuns runs;

  ColumnReader(boolean isLong) {
    decoder = new ChunkDecoder(isLong);
  }

  /** Moves to a chunk, which may be the current one. */
  void startChunk(ChunkBlocks newBlocks, @Nullable PackedChunk newPackedChunk) {
    isHeaderRead &= newBlocks.equals(blocks);
    blocks = newBlocks;
    packedChunk = newPackedChunk;
    currentPage = NO_PAGE;
    prefetchedEndPage = 0;
  }

  /** Returns {@code rows} of a page of the current chunk. They are valid until the next call. */
  Vector readPage(int page, PageRows rows) {
    PageRuns pageRuns = readRuns(page, rows.rowCount());
    if (pageRuns != null) {
      return runExpander.expandRuns(pageRuns, rows);
    }
    return packedPage == null
        ? decoder.readPage(openBlock(page), rows)
        : packedPage.readRows(rows, valueBuffer);
  }

  /** Returns a page as runs, without expanding them, or null unless it is stored so. */
  @Nullable PageRuns readRuns(int page, int rowCount) {
    if (page != currentPage) {
      packedPage = findOrPackPage(page, rowCount);
      runs =
          packedPage == null
              ? decoder.readRuns(openBlock(page), rowCount)
              : packedPage.readRuns(valueBuffer, lengthBuffer);
      currentPage = page;
    }
    return runs;
  }

  private @Nullable PackedPage findOrPackPage(int page, int rowCount) {
    if (packedChunk == null) {
      return null;
    }
    if (page >= prefetchedEndPage) {
      valueBuffer.prefetchedSum = packedChunk.prefetchPages(page, PREFETCHED_PAGE_COUNT);
      prefetchedEndPage = page + PREFETCHED_PAGE_COUNT;
    }
    PackedPage packed = packedChunk.findPage(page);
    if (packed == null && packedChunk.isAccepting()) {
      packed = decoder.packPage(openBlock(page), rowCount);
      packedChunk.offerPage(page, packed);
    }
    return packed;
  }

  private ByteInput openBlock(int page) {
    ChunkBlocks chunk = requireNonNull(blocks);
    if (!isHeaderRead) {
      decoder.readHeader(chunk.openBlock(ChunkIndex.HEADER_BLOCK));
      isHeaderRead = true;
    }
    return chunk.openBlock(page + 1);
  }
}
