package dev.trivet.loader;

import dev.hardwood.InputFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A memory-mapped file whose pages leave the process when it is closed. The mapping itself lasts
 * until a garbage collection, so the loader's resident memory would grow with its input.
 */
final class MappedParquetInput implements InputFile {
  private final InputFile file;
  private final Queue<ByteBuffer> readRanges = new ConcurrentLinkedQueue<>();

  MappedParquetInput(Path path) {
    file = InputFile.of(path);
  }

  @Override
  public void open() throws IOException {
    file.open();
  }

  @Override
  public ByteBuffer readRange(long offset, int length) throws IOException {
    ByteBuffer range = file.readRange(offset, length);
    readRanges.add(range.duplicate());
    return range;
  }

  @Override
  public long length() throws IOException {
    return file.length();
  }

  @Override
  public String name() {
    return file.name();
  }

  @Override
  public void close() throws IOException {
    readRanges.stream()
        .map(MemorySegment::ofBuffer)
        .filter(MemorySegment::isMapped)
        .forEach(MemorySegment::unload);
    readRanges.clear();
    file.close();
  }
}
