package dev.trivet.storage.scan;

import dev.trivet.storage.file.ByteRange;
import dev.trivet.storage.format.Rowset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds which of a scan's chunk ranges follow each other on disk. */
final class ChunkRangeLinker {
  private record LocalChunkRange(ChunkRangeRead read, long fileId, ByteRange range) {}

  private static final Comparator<LocalChunkRange> FILE_ORDER =
      Comparator.comparingLong(LocalChunkRange::fileId)
          .thenComparingLong(chunkRange -> chunkRange.range.start());

  private ChunkRangeLinker() {}

  /**
   * Sets the successor of each chunk range that another follows within {@code maxGapBytes}. The
   * offsets in another worker's file are unknown, so there a column of a rowset counts as
   * contiguous.
   */
  static void linkSuccessors(List<ChunkRangeRead> chunkRanges, long maxGapBytes) {
    List<LocalChunkRange> localChunkRanges = new ArrayList<>();
    Map<Integer, ChunkRangeRead> lastRemoteChunkRanges = new HashMap<>();
    for (ChunkRangeRead read : chunkRanges) {
      Rowset local = read.rowset.local();
      if (local != null) {
        localChunkRanges.add(
            new LocalChunkRange(
                read, local.file().fileId(), read.chunkRange.getEnclosingRange(local)));
      } else {
        ChunkRangeRead previous = lastRemoteChunkRanges.put(read.chunkRange.column(), read);
        if (previous != null && previous.rowset.equals(read.rowset)) {
          previous.successor = read;
        }
      }
    }
    localChunkRanges.sort(FILE_ORDER);
    for (int index = 1; index < localChunkRanges.size(); index++) {
      LocalChunkRange previous = localChunkRanges.get(index - 1);
      LocalChunkRange next = localChunkRanges.get(index);
      if (previous.fileId == next.fileId
          && next.range.start() - previous.range.end() <= maxGapBytes) {
        previous.read.successor = next.read;
      }
    }
  }
}
