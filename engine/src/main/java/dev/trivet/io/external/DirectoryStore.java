package dev.trivet.io.external;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Objects as files below {@code root}, which only their owner can read. */
record DirectoryStore(Path root) implements ObjectStore {
  private static final String TEMPORARY_SUFFIX = ".tmp";
  private static final int BUFFER_BYTES = 256 << 10;

  private interface FileOperation<T> {
    T run(Path path) throws IOException;
  }

  @Override
  public void writeObject(String name, long length, InputStream content) {
    var _ =
        runOperation(
            "write",
            name,
            path -> {
              Path directory = Objects.requireNonNull(path.getParent());
              createDirectories(directory);
              Path temporary = Files.createTempFile(directory, null, TEMPORARY_SUFFIX);
              try (FileChannel channel = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
                OutputStream output =
                    new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
                content.transferTo(output);
                output.flush();
                channel.force(true);
                Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
              } finally {
                Files.deleteIfExists(temporary);
              }
              syncDirectory(directory);
              return path;
            });
  }

  @Override
  public long getWriteBufferBytes(long length) {
    return BUFFER_BYTES;
  }

  @Override
  public byte[] readRange(String name, long offset, int length) {
    return runOperation(
        "read",
        name,
        path -> {
          try (FileChannel channel = FileChannel.open(path)) {
            return Channels.newInputStream(channel.position(offset)).readNBytes(length);
          }
        });
  }

  @Override
  public OptionalLong findSize(String name) {
    return runOperation(
        "inspect",
        name,
        path -> Files.notExists(path) ? OptionalLong.empty() : OptionalLong.of(Files.size(path)));
  }

  @Override
  public List<String> listObjects(String directory) {
    return runOperation(
        "list",
        directory,
        path -> {
          try (Stream<Path> paths = Files.notExists(path) ? Stream.empty() : Files.list(path)) {
            return paths
                .map(file -> file.getFileName().toString())
                .filter(name -> !name.endsWith(TEMPORARY_SUFFIX))
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public void deleteObject(String name) {
    var _ = runOperation("delete", name, Files::deleteIfExists);
  }

  /** Also syncs the directories of the store that exist, because their creator may have failed. */
  private void createDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && (parent.startsWith(root) || !Files.isDirectory(directory))) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private <T> T runOperation(String verb, String name, FileOperation<T> operation) {
    try {
      return operation.run(root.resolve(name));
    } catch (IOException e) {
      throw new TrivetException(
          e instanceof NoSuchFileException ? SqlState.UNDEFINED_FILE : SqlState.IO_ERROR,
          "could not %s %s: %s".formatted(verb, root.resolve(name), e),
          e);
    }
  }
}
