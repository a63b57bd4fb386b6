package dev.trivet.benchmark.faults;

import dev.trivet.benchmark.FileCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Changes a node's data directories from outside the node. */
record NodeFiles(List<Path> directories) {
  void eraseFiles() throws IOException {
    for (Path directory : directories) {
      FileCache.deleteRecursively(directory);
    }
  }

  /** Copies the files of a stopped node for {@link #restoreBackup}. */
  void saveBackup() throws IOException {
    for (Path directory : directories) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.toList()) {
          Files.copy(path, getBackup(directory).resolve(directory.relativize(path)));
        }
      }
    }
  }

  void restoreBackup() throws IOException {
    eraseFiles();
    for (Path directory : directories) {
      Files.move(getBackup(directory), directory);
    }
  }

  /** Inverts one byte of each stored file. */
  void flipBytes(RandomGenerator random) throws IOException {
    for (Path file : listFiles("loads")) {
      try (FileChannel channel =
          FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        ByteBuffer buffer = ByteBuffer.allocate(1);
        long position = (long) (random.nextDouble() * channel.size());
        if (file.toString().endsWith(".data") && channel.read(buffer, position) == 1) {
          channel.write(buffer.put(0, (byte) ~buffer.get(0)).flip(), position);
        }
      } catch (NoSuchFileException _) {
        // The running node has deleted it since the listing.
      }
    }
  }

  List<Path> listFiles(String subdirectory) {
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

  private static Path getBackup(Path directory) {
    return directory.resolveSibling(directory.getFileName() + ".backup");
  }
}
