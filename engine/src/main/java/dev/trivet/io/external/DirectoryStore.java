package dev.trivet.io.external;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Objects as files below {@code root}, which only their owner can read, unless they were uploads.
 */
record DirectoryStore(Path root) implements ObjectStore {
  private static final String TEMPORARY_SUFFIX = ".tmp";
  private static final int BUFFER_BYTES = 256 << 10;

  private interface FileOperation<T> {
    T run(Path path) throws IOException;
  }

  @Override
  public void writeObject(String name, long length, Content content) {
    var _ =
        runOperation(
            "write",
            name,
            path -> {
              Path directory = Objects.requireNonNull(path.getParent());
              createDirectories(directory);
              Path temporary = Files.createTempFile(directory, null, TEMPORARY_SUFFIX);
              try (FileChannel channel = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
                try (OutputStream output =
                    new BufferedOutputStream(Files.newOutputStream(temporary), BUFFER_BYTES)) {
                  content.writeTo(output);
                }
                channel.force(true);
                Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
              } finally {
                Files.deleteIfExists(temporary);
              }
              syncDirectory(directory);
              return path;
            });
  }

  /**
   * Syncs the file's directory. Its content and all ancestors were synced before it got its name.
   */
  @Override
  public void syncObject(String name) {
    var _ =
        runOperation(
            "sync",
            name,
            path -> {
              syncDirectory(Objects.requireNonNull(path.getParent()));
              return path;
            });
  }

  @Override
  public long getWriteBufferBytes(long length) {
    return BUFFER_BYTES;
  }

  /** The file is readable by all, so that the directory alone decides who has access. */
  @Override
  public ObjectUpload beginUpload(String name) {
    String uploadId = "." + name + "." + UUID.randomUUID() + TEMPORARY_SUFFIX;
    return new FileUpload(
        new ObjectUpload.Receipt(name, uploadId, List.of()),
        runOperation(
            "write",
            uploadId,
            path ->
                FileChannel.open(
                    Files.setPosixFilePermissions(
                        Files.createFile(path), PosixFilePermissions.fromString("rw-r--r--")),
                    StandardOpenOption.WRITE)));
  }

  @Override
  public long getUploadBufferBytes() {
    return 0;
  }

  @Override
  public void publishUpload(ObjectUpload.Receipt receipt) {
    var _ =
        runOperation(
            "write",
            receipt.name(),
            path -> {
              Files.move(root.resolve(receipt.uploadId()), path, StandardCopyOption.ATOMIC_MOVE);
              syncDirectory(root);
              return path;
            });
  }

  @Override
  public void discardUploads(String namePrefix, String nameInfix) {
    listFiles(
            "",
            name ->
                name.startsWith("." + namePrefix)
                    && name.contains(nameInfix)
                    && name.endsWith(TEMPORARY_SUFFIX),
            Integer.MAX_VALUE)
        .forEach(this::deleteObject);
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
  public List<String> listObjects(String directory, Predicate<String> filter, int maxCount) {
    return listFiles(directory, filter.and(name -> !name.endsWith(TEMPORARY_SUFFIX)), maxCount);
  }

  @Override
  public void deleteObject(String name) {
    if (runOperation("delete", name, Files::deleteIfExists)) {
      syncObject(name);
    }
  }

  private List<String> listFiles(String directory, Predicate<String> filter, int maxCount) {
    return runOperation(
        "list",
        directory,
        path -> {
          try (Stream<Path> paths = Files.notExists(path) ? Stream.empty() : Files.list(path)) {
            return paths
                .map(file -> file.getFileName().toString())
                .filter(filter)
                .limit(maxCount)
                .sorted()
                .toList();
          }
        });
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

  private final class FileUpload implements ObjectUpload {
    private final Receipt receipt;
    private final FileChannel channel;

    FileUpload(Receipt receipt, FileChannel channel) {
      this.receipt = receipt;
      this.channel = channel;
    }

    @Override
    public void appendBytes(ByteBuffer content) {
      while (content.hasRemaining()) {
        // The JDK keeps a native buffer of the largest write for each thread.
        ByteBuffer chunk = content.slice().limit(Math.min(BUFFER_BYTES, content.remaining()));
        content.position(
            content.position() + runOperation("write", receipt.name(), _ -> channel.write(chunk)));
      }
    }

    @Override
    public Receipt finishUpload() {
      return runOperation(
          "write",
          receipt.name(),
          _ -> {
            channel.force(true);
            channel.close();
            return receipt;
          });
    }

    @Override
    public void abortUpload() {
      var _ =
          runOperation(
              "delete",
              receipt.uploadId(),
              path -> {
                channel.close();
                return Files.deleteIfExists(path);
              });
    }
  }
}
