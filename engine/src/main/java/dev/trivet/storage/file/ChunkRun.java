package dev.trivet.storage.file;

import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.storage.format.ByteRange;
import dev.trivet.storage.format.Checksums;
import dev.trivet.storage.format.ChunkIndex;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.format.SectionIndex;
import dev.trivet.storage.table.Groups;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Consecutive whole chunks of a section, numbered by column and then by row group: the unit in
 * which a section is copied and scrubbed. Its bytes are those chunks, in that order.
 */
public record ChunkRun(List<RowGroupIndex> rowGroups, int startChunk, int endChunk) {
  /** Cuts a section into runs of at most {@code maxBytes}, or else of one chunk. */
  public static List<ChunkRun> cutSection(SectionIndex index, int maxBytes) {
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

  /** Returns a run for each chunk. */
  public List<ChunkRun> splitChunks() {
    return IntStream.range(startChunk, endChunk)
        .mapToObj(chunk -> new ChunkRun(rowGroups, chunk, chunk + 1))
        .toList();
  }

  /** Returns a slice for each block of the first chunk that has bytes. */
  public List<Slice> splitFirstChunk() {
    RowGroupIndex rowGroup = getRowGroup(startChunk);
    int column = getColumn(startChunk);
    return IntStream.range(0, rowGroup.readChunk(column).blockChecksums().length)
        .mapToObj(block -> new Slice(rowGroup, column, new int[] {block}))
        .filter(slice -> slice.getLength() > 0)
        .toList();
  }

  /** Returns the run's ranges in the file of {@code section}. */
  List<ByteRange> listRanges(Section section) {
    List<ByteRange> ranges = new ArrayList<>();
    for (int chunk = startChunk; chunk < endChunk; chunk++) {
      long offset = section.getChunkOffset(getRowGroup(chunk).getNumber(), getColumn(chunk));
      ranges.add(new ByteRange(offset, offset + getChunkLength(chunk)));
    }
    return ranges;
  }

  /** Throws DATA_CORRUPTED unless {@code data} starts with the run's bytes. */
  public void verify(byte[] data) {
    int offset = 0;
    for (int chunk = startChunk; chunk < endChunk; chunk++) {
      ChunkIndex index = getRowGroup(chunk).readChunk(getColumn(chunk));
      for (int block = 0; block < index.blockChecksums().length; block++) {
        int length = index.getBlockLength(block);
        if (length > data.length - offset
            || Checksums.compute(data, offset, length) != index.blockChecksums()[block]) {
          throw getRowGroup(chunk).createChecksumError(getColumn(chunk), block);
        }
        offset += length;
      }
    }
  }

  /** Adds the chunks in {@code data} to the current section of {@code file}. */
  public void writeChunks(byte[] data, SectionFileWriter file) {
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
