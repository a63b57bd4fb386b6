package dev.trivet.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.trivet.cluster.Directories;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.UUID;

/** Files and directories that are created once, even if several processes ask at the same time. */
public final class FileCache {
  public static final Path DEFAULT_DIRECTORY =
      Path.of(System.getProperty("user.home"), ".cache", "trivet");

  private FileCache() {}

  /** Creates a file or a directory at a path that does not exist yet. */
  interface Creator {
    void create(Path path) throws IOException, SQLException;
  }

  /**
   * Creates {@code entry} unless it exists. It appears by a rename, so it is never incomplete. The
   * method is synchronized because a file lock excludes only other processes.
   */
  static synchronized void createOnce(Path entry, Creator creator)
      throws IOException, SQLException {
    if (Files.exists(entry)) {
      return;
    }
    Files.createDirectories(entry.toAbsolutePath().getParent());
    try (FileChannel lockFile = FileChannel.open(Path.of(entry + ".lock"), CREATE, WRITE);
        var _ = lockFile.lock()) {
      if (!Files.exists(entry)) {
        Path partial = Path.of(entry + ".partial");
        Directories.deleteRecursively(partial);
        creator.create(partial);
        Files.move(partial, entry, StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  /** Returns a short digest of {@code text}, for the name of an entry that depends on it. */
  static String computeDigest(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString().substring(0, 8);
  }
}
