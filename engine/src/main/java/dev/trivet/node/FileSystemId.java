package dev.trivet.node;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;

/**
 * Identifies a file system by the path, inode number and creation time of its mounted directory.
 * Device numbers only locate that directory, because a reboot can reassign them.
 */
public final class FileSystemId {
  private FileSystemId() {}

  /** Returns the id of the file system on which {@code directory} is, or would be created. */
  public static String readId(Path directory) {
    try {
      Path mountPoint = findMountPoint(directory.toAbsolutePath());
      Map<String, Object> attributes =
          Files.readAttributes(mountPoint, "unix:ino,creationTime,lastModifiedTime");
      Object creationTime = attributes.get("creationTime");
      // The JDK reports the modification time if the file system stores no creation time.
      boolean hasCreationTime = !Objects.equals(creationTime, attributes.get("lastModifiedTime"));
      return "%s (inode %s%s)"
          .formatted(
              mountPoint,
              attributes.get("ino"),
              hasCreationTime ? ", created " + creationTime : "");
    } catch (IOException e) {
      throw new TrivetException(
          SqlState.IO_ERROR, "could not identify the file system of " + directory + ": " + e, e);
    }
  }

  static boolean hasMountPoint(String fileSystemId, String mountPoint) {
    return fileSystemId.startsWith(mountPoint + " (inode ");
  }

  private static Path findMountPoint(Path directory) throws IOException {
    Path path = directory;
    while (path.getParent() != null && !Files.exists(path)) {
      path = path.getParent();
    }
    path = path.toRealPath();
    Object device = Files.getAttribute(path, "unix:dev");
    while (path.getParent() != null
        && device.equals(Files.getAttribute(path.getParent(), "unix:dev"))) {
      path = path.getParent();
    }
    return path;
  }
}
