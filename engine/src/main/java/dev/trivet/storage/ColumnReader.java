package dev.trivet.storage;

import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ChunkDecoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes the pages of one column of a scan. A chunk with no decoded page costs no decoding. */
final class ColumnReader {
  private final ChunkDecoder decoder;
  private byte @Nullable [] pendingHeader;
  private byte[] data = new byte[0];
  private int[] blockOffsets = new int[0];

  ColumnReader(boolean isLong) {
    decoder = new ChunkDecoder(isLong);
  }

  /** Moves to {@code blocks} of {@code chunk}, which start at {@code newData[start]}. */
  void startSlice(ChunkIndex chunk, int[] blocks, byte[] newData, int start) {
    data = newData;
    blockOffsets = new int[chunk.blockOffsets().length];
    int offset = start;
    for (int block : blocks) {
      blockOffsets[block] = offset;
      offset += chunk.getBlockLength(block);
    }
    if (blocks[0] == ChunkIndex.HEADER_BLOCK) {
      // A copy, because the first page to be decoded may be in a later slice.
      int end = start + chunk.getBlockLength(ChunkIndex.HEADER_BLOCK) + ByteInput.PADDING_BYTES;
      pendingHeader = Arrays.copyOfRange(data, start, end);
    }
  }

  /** Returns a page of the current slice, valid until the next call. */
  Vector readPage(int page, int rowCount) {
    if (pendingHeader != null) {
      decoder.readHeader(new ByteInput(pendingHeader, 0));
      pendingHeader = null;
    }
    return decoder.readPage(new ByteInput(data, blockOffsets[page + 1]), rowCount);
  }
}
