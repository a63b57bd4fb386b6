package dev.trivet.loader;

import dev.hardwood.InputFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A file that is read into heap buffers. Hardwood's own input maps the file: the mapping lasts
 * until a garbage collection, a process may have only 65,530, and a truncation faults in native
 * code.
 */
final class ParquetInput implements InputFile {
  private final Path path;
  private final FileChannel file;

  ParquetInput(Path path) throws IOException {
    this.path = path;
    file = FileChannel.open(path);
  }

  @Override
  public void open() {
    // The constructor has opened the file.
  }

  @Override
  public ByteBuffer readRange(long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (file.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("the file ends before offset " + (offset + length));
      }
    }
    return buffer.flip();
  }

  @Override
  public long length() throws IOException {
    return file.size();
  }

  @Override
  public String name() {
    return String.valueOf(path.getFileName());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
