package dev.trivet.io.disk;

import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Changes an existing file of a {@link Disk} in place. The file keeps its size. */
public record FileEditor(Disk disk, String name) {
  /** Returns whether the file has another hard link, such as a backup's, which shares all edits. */
  public boolean hasOtherLinks() {
    return disk.runOperation(
        "inspect", name, () -> (int) Files.getAttribute(disk.resolve(name), "unix:nlink") > 1);
  }

  /** Durably writes the bytes that {@code spans} have in {@code data}. */
  public void overwriteSpans(List<FileSpan> spans, byte[] data) {
    disk.runSync(
        name,
        data.length,
        () -> {
          try (var channel = FileChannel.open(disk.resolve(name), StandardOpenOption.WRITE)) {
            for (FileSpan span : spans) {
              ByteBuffer bytes = ByteBuffer.wrap(data, span.offset(), span.length()).slice();
              while (bytes.hasRemaining()) {
                channel.write(bytes, span.position() + bytes.position());
              }
            }
            channel.force(true);
            return channel;
          }
        });
  }

  /**
   * Frees the file system's blocks within {@code spans}, which then read as zeros, also through
   * open handles. Returns false if the file system cannot.
   */
  public boolean punchHoles(List<FileSpan> spans) {
    return disk.runBlocking(
        "punch holes in",
        name,
        spans.stream().mapToLong(FileSpan::length).sum(),
        () -> HolePuncher.punchHoles(disk.resolve(name), spans));
  }
}
