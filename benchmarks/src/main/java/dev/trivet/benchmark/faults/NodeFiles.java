package dev.trivet.benchmark.faults;

import dev.trivet.cluster.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Changes a node's data directories from outside the node. */
public record NodeFiles(List<Path> directories) {
  /** An entry's length of 100 bytes, and its first field. */
  private static final byte[] TORN_ENTRY = {100, 8, 1};

  /** Zeros that may belong to the last entry: its checksum has four bytes. */
  private static final int CHECKSUM_BYTES = 4;

  void eraseFiles() throws IOException {
    for (Path directory : directories) {
      Directories.deleteRecursively(directory);
    }
  }

  /** Copies the files of a stopped node for {@link #restoreBackup}. */
  void saveBackup(String name) throws IOException {
    for (Path directory : directories) {
      replaceWithCopy(getBackup(directory, name), directory);
    }
  }

  void restoreBackup(String name) throws IOException {
    for (Path directory : directories) {
      replaceWithCopy(directory, getBackup(directory, name));
    }
  }

  /** Applies {@code corruption} to each file of a running query or an unsealed load. */
  void corruptTemporaryFiles(FileCorruption corruption, RandomGenerator random) {
    for (String subdirectory : List.of("temporary", "staging")) {
      listFiles(subdirectory).forEach(file -> corruption.corruptFile(file, random));
    }
  }

  /** Inverts one byte of each stored file. */
  void flipBytes(RandomGenerator random) {
    listFiles("loads").stream()
        .filter(file -> file.toString().endsWith(".data"))
        .forEach(file -> FileCorruption.INVERT_BYTE.corruptFile(file, random));
  }

  /** Inverts one byte of one of a stopped coordinator's log, snapshot and metadata files. */
  void flipCatalogByte(RandomGenerator random) throws IOException {
    List<Path> files = listCatalogFiles(".*");
    Path file = files.get(random.nextInt(files.size()));
    byte[] bytes = Files.readAllBytes(file);
    bytes[random.nextInt(Math.max(1, findContentLength(bytes)))] ^= (byte) 0xff;
    Files.write(file, bytes);
  }

  /** Leaves the start of an unsynced entry at the end of a stopped coordinator's log. */
  public void tearCatalogLog() throws IOException {
    for (Path file : listCatalogFiles("log_inprogress_.*")) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        int position = findContentLength(Files.readAllBytes(file)) + CHECKSUM_BYTES;
        channel.write(ByteBuffer.wrap(Arrays.copyOf(TORN_ENTRY, 4096)), position);
      }
    }
  }

  public List<Path> listFiles(String subdirectory) {
    List<Path> files = new ArrayList<>();
    for (Path directory : directories) {
      if (Files.isDirectory(directory.resolve(subdirectory))) {
        try (Stream<Path> paths = Files.list(directory.resolve(subdirectory))) {
          paths.sorted().forEach(files::add);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return files;
  }

  private List<Path> listCatalogFiles(String namePattern) throws IOException {
    Path catalog = directories.getFirst().resolve("catalog");
    if (!Files.isDirectory(catalog)) {
      return List.of();
    }
    try (Stream<Path> paths =
        Files.find(
            catalog,
            Integer.MAX_VALUE,
            (path, attributes) ->
                attributes.isRegularFile()
                    && attributes.size() > 0
                    && path.getFileName().toString().matches(namePattern))) {
      return paths.sorted().toList();
    }
  }

  /** Returns the length without the zeros that Ratis preallocates. */
  private static int findContentLength(byte[] bytes) {
    int length = bytes.length;
    while (length > 0 && bytes[length - 1] == 0) {
      length--;
    }
    return length;
  }

  private static void replaceWithCopy(Path target, Path source) throws IOException {
    Directories.deleteRecursively(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  private static Path getBackup(Path directory, String name) {
    return directory.resolveSibling(directory.getFileName() + "." + name);
  }
}
