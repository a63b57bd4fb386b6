package dev.trivet.io.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/** Notices that a disk's path has come to name another directory, as after a late mount. */
public final class DirectoryIdentity {
  private final Path root;
  private final Optional<Object> initialKey;

  public DirectoryIdentity(Disk disk) {
    root = disk.getRoot();
    initialKey = readKey(root);
  }

  /** An unreadable directory counts as unchanged, because its writes report that failure. */
  public boolean hasChanged() {
    Optional<Object> key = readKey(root);
    return key.isPresent() && !key.equals(initialKey);
  }

  private static Optional<Object> readKey(Path directory) {
    try {
      return Optional.ofNullable(
          Files.readAttributes(directory, BasicFileAttributes.class).fileKey());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
