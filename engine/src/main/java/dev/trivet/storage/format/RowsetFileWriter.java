package dev.trivet.storage.format;

import dev.trivet.storage.file.StripedFileWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rowsets of a data file. It buffers chunks and writes them column by column, across row
 * groups and rowsets, so that a scan reads a column with one seek for each buffer.
 */
public final class RowsetFileWriter implements AutoCloseable {
  /** The heap that a buffered chunk takes beside its bytes. */
  private static final int CHUNK_OVERHEAD_BYTES = 48;

  /** A buffered chunk, and the offsets of its column in its rowset. */
  private record Chunk(byte[] bytes, LongStream.Builder offsets) {}

  private record EndedRowset(int bucket, RowsetIndex index, List<LongStream.Builder> offsets) {}

  private final IntFunction<StripedFileWriter> createWriter;
  private final long maxBufferedBytes;
  private final Map<Integer, List<Chunk>> bufferedColumns = new TreeMap<>();
  private final Map<Integer, LongStream.Builder> currentOffsets = new TreeMap<>();
  private final List<EndedRowset> endedRowsets = new ArrayList<>();
  private long bufferedBytes;
  private @Nullable StripedFileWriter writer;

  /** {@code createWriter} takes the stripe size, which follows from the first buffer's size. */
  public RowsetFileWriter(IntFunction<StripedFileWriter> createWriter, long maxBufferedBytes) {
    this.createWriter = createWriter;
    this.maxBufferedBytes = maxBufferedBytes;
  }

  /** Adds the chunk of the next row group to a column of the current rowset. */
  public void addChunk(int column, byte[] bytes) {
    LongStream.Builder offsets = currentOffsets.computeIfAbsent(column, _ -> LongStream.builder());
    bufferedColumns.computeIfAbsent(column, _ -> new ArrayList<>()).add(new Chunk(bytes, offsets));
    bufferedBytes += bytes.length + CHUNK_OVERHEAD_BYTES;
    if (bufferedBytes >= maxBufferedBytes) {
      flushChunks();
    }
  }

  /** Ends the current rowset, and starts the next. */
  public void endRowset(int bucket, RowsetIndex index) {
    endedRowsets.add(new EndedRowset(bucket, index, List.copyOf(currentOffsets.values())));
    currentOffsets.clear();
  }

  /** Makes the file durable, and returns its rowsets. */
  public List<Rowset> commit() {
    flushChunks();
    List<Rowset> rowsets = endedRowsets.stream().map(this::createRowset).toList();
    RowsetDirectory.write(rowsets, getWriter());
    getWriter().commit();
    return rowsets;
  }

  /** Deletes the file unless it was committed. */
  @Override
  public void close() {
    if (writer != null) {
      writer.close();
    }
  }

  private Rowset createRowset(EndedRowset rowset) {
    long[][] chunkOffsets =
        rowset.offsets.stream().map(offsets -> offsets.build().toArray()).toArray(long[][]::new);
    return new Rowset(rowset.bucket, rowset.index, getWriter().getFile(), chunkOffsets);
  }

  private void flushChunks() {
    StripedFileWriter output = getWriter();
    for (List<Chunk> chunks : bufferedColumns.values()) {
      for (Chunk chunk : chunks) {
        chunk.offsets.add(output.getSize());
        output.append(chunk.bytes, chunk.bytes.length);
      }
    }
    bufferedColumns.clear();
    bufferedBytes = 0;
  }

  private StripedFileWriter getWriter() {
    if (writer == null) {
      writer = createWriter.apply(StripedFileWriter.chooseStripeBytes(bufferedBytes));
    }
    return writer;
  }
}
