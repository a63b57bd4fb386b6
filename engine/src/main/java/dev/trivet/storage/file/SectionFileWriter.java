package dev.trivet.storage.file;

import dev.trivet.storage.format.SectionIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the sections of a data file. It buffers chunks and writes them column by column, across
 * row groups and sections, so that a scan reads a column with one seek for each buffer.
 */
public final class SectionFileWriter implements AutoCloseable {
  /** The heap that a buffered chunk takes beside its bytes. */
  public static final int CHUNK_OVERHEAD_BYTES = 48;

  /** A buffered chunk, and the offsets of its column in its section. */
  private record Chunk(byte[] bytes, LongStream.Builder offsets) {}

  private record EndedSection(int bucket, SectionIndex index, List<LongStream.Builder> offsets) {}

  private final IntFunction<StripedFileWriter> createWriter;
  private final Map<Integer, List<Chunk>> bufferedColumns = new TreeMap<>();
  private final Map<Integer, LongStream.Builder> currentOffsets = new TreeMap<>();
  private final List<EndedSection> endedSections = new ArrayList<>();
  private long maxBufferedBytes;
  private long bufferedBytes;
  private @Nullable StripedFileWriter writer;

  /** {@code createWriter} takes the stripe size, which follows from the first buffer's size. */
  SectionFileWriter(IntFunction<StripedFileWriter> createWriter, long maxBufferedBytes) {
    this.createWriter = createWriter;
    this.maxBufferedBytes = maxBufferedBytes;
  }

  /** Lowers the size of the buffer, and so of the ranges in which a column is contiguous. */
  public void limitBuffer(long maxBytes) {
    maxBufferedBytes = Math.min(maxBufferedBytes, maxBytes);
  }

  /** Adds the chunk of the next row group to a column of the current section. */
  public void addChunk(int column, byte[] bytes) {
    LongStream.Builder offsets = currentOffsets.computeIfAbsent(column, _ -> LongStream.builder());
    bufferedColumns.computeIfAbsent(column, _ -> new ArrayList<>()).add(new Chunk(bytes, offsets));
    bufferedBytes += bytes.length + CHUNK_OVERHEAD_BYTES;
    if (bufferedBytes >= maxBufferedBytes) {
      flushChunks();
    }
  }

  /** Ends the current section, and starts the next. */
  public void endSection(int bucket, SectionIndex index) {
    endedSections.add(new EndedSection(bucket, index, List.copyOf(currentOffsets.values())));
    currentOffsets.clear();
  }

  /** Makes the file durable, and returns its sections. */
  List<Section> commit() {
    flushChunks();
    List<Section> sections = endedSections.stream().map(this::createSection).toList();
    SectionDirectory.write(sections, getWriter());
    getWriter().commit();
    return sections;
  }

  /** Deletes the file unless it was committed. */
  @Override
  public void close() {
    if (writer != null) {
      writer.close();
    }
  }

  private Section createSection(EndedSection section) {
    long[][] chunkOffsets =
        section.offsets.stream().map(offsets -> offsets.build().toArray()).toArray(long[][]::new);
    return new Section(section.bucket, section.index, getWriter().getFile(), chunkOffsets);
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
