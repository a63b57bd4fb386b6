package dev.trivet.storage.format;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.storage.file.ByteRange;
import dev.trivet.storage.file.Checksums;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Consecutive whole chunks of a rowset, numbered by column and then by row group: the unit in which
 * a rowset is copied and scrubbed. Its bytes are those chunks, in that order.
 */
public record ChunkRun(List<RowGroupIndex> rowGroups, int startChunk, int endChunk) {
  /** Cuts a rowset into runs of at most {@code maxBytes}, or else of one chunk. */
  public static List<ChunkRun> cutRowset(RowsetIndex index, int maxBytes) {
    List<RowGroupIndex> rowGroups = index.readRowGroups();
    ChunkRun all =
        new ChunkRun(rowGroups, 0, rowGroups.size() * rowGroups.getFirst().getColumnCount());
    List<Integer> chunks = IntStream.range(0, all.endChunk).boxed().toList();
    return Groups.cutByWeight(chunks, all::getChunkLength, maxBytes).stream()
        .map(group -> new ChunkRun(rowGroups, group.getFirst(), group.getLast() + 1))
        .toList();
  }

  public int getLength() {
    return IntStream.range(startChunk, endChunk).map(this::getChunkLength).sum();
  }

  /** Returns the run's ranges in the file of {@code rowset}. */
  public List<ByteRange> listRanges(Rowset rowset) {
    List<ByteRange> ranges = new ArrayList<>();
    for (int chunk = startChunk; chunk < endChunk; chunk++) {
      long offset = rowset.getChunkOffset(getRowGroup(chunk).getNumber(), getColumn(chunk));
      ranges.add(new ByteRange(offset, offset + getChunkLength(chunk)));
    }
    return ranges;
  }

  /** Throws DATA_CORRUPTED unless {@code data} starts with the run's bytes. */
  public void verify(byte[] data) {
    int offset = 0;
    for (int chunk = startChunk; chunk < endChunk; chunk++) {
      ChunkIndex index = getRowGroup(chunk).readChunk(getColumn(chunk));
      for (int extent = 0; extent < index.extentChecksums().length; extent++) {
        int length = index.getExtentLength(extent);
        if (length > data.length - offset
            || Checksums.compute(data, offset, length) != index.extentChecksums()[extent]) {
          throw getRowGroup(chunk).createChecksumError(getColumn(chunk), extent);
        }
        offset += length;
      }
    }
  }

  /** Adds the chunks in {@code data} to the current rowset of {@code file}. */
  public void writeChunks(byte[] data, RowsetFileWriter file) {
    ByteInput input = new ByteInput(data, 0);
    for (int chunk = startChunk; chunk < endChunk; chunk++) {
      file.addChunk(getColumn(chunk), input.readBytes(getChunkLength(chunk)));
    }
  }

  private RowGroupIndex getRowGroup(int chunk) {
    return rowGroups.get(chunk % rowGroups.size());
  }

  private int getColumn(int chunk) {
    return chunk / rowGroups.size();
  }

  private int getChunkLength(int chunk) {
    return (int) getRowGroup(chunk).getChunkLength(getColumn(chunk));
  }
}
