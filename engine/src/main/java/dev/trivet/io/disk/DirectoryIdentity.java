package dev.trivet.io.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a disk's path has come to name another directory, as after a late mount. The
 * creation time counts, because a replacement can get the same device and inode numbers.
 */
public final class DirectoryIdentity {
  private record Key(@Nullable Object fileKey, FileTime creationTime) {}

  private final Path path;
  private final Optional<Key> initialKey;

  public DirectoryIdentity(Disk disk) {
    this(disk, "");
  }

  /** Identifies the directory by its file {@code name}. */
  public DirectoryIdentity(Disk disk, String name) {
    path = disk.resolve(name);
    initialKey = readKey(path);
  }

  /** An unreadable directory counts as unchanged, because its writes report that failure. */
  public boolean hasChanged() {
    Optional<Key> key = readKey(path);
    return key.isPresent() && !key.equals(initialKey);
  }

  private static Optional<Key> readKey(Path path) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      return Optional.of(new Key(attributes.fileKey(), attributes.creationTime()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
