package dev.trivet.coordinator.maintenance;

import dev.trivet.io.disk.Disk;
import dev.trivet.node.Node;
import dev.trivet.storage.file.RecordFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;

/**
 * Tells a restart from a replacement. A process that holds the lock which its predecessor held, in
 * the same kernel, knows that the predecessor has stopped. One on an empty or copied directory, or
 * on a rebooted or cloned machine, does not.
 */
final class PredecessorRecord {
  private static final String FILE_NAME = "last-lock";
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  /** The creation time counts, because a copy can get the same device and inode numbers. */
  record LockIdentity(String bootId, String fileKey, String creationTime) {}

  private final Disk disk;
  private final Optional<LockIdentity> identity;
  private final boolean hasPredecessorStopped;
  private boolean isSaved;

  PredecessorRecord(Disk disk) {
    this.disk = disk;
    identity = readIdentity(disk.getRoot().resolve(Node.LOCK_FILE_NAME));
    hasPredecessorStopped =
        identity.isPresent()
            && identity.equals(RecordFiles.readRecord(disk, FILE_NAME, LockIdentity.class));
    isSaved = hasPredecessorStopped;
  }

  boolean hasPredecessorStopped() {
    return hasPredecessorStopped;
  }

  /**
   * One thread calls it, once no earlier process can hold a lease. A failure only delays a later
   * start, so there is one attempt.
   */
  void saveRecord() {
    if (!isSaved && identity.isPresent()) {
      isSaved = true;
      var _ = RecordFiles.tryWriteCopies(List.of(disk), FILE_NAME, identity.get());
    }
  }

  private static Optional<LockIdentity> readIdentity(Path lockFile) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(lockFile, BasicFileAttributes.class);
      return Optional.of(
          new LockIdentity(
              Files.exists(BOOT_ID_FILE) ? Files.readString(BOOT_ID_FILE).strip() : "",
              String.valueOf(attributes.fileKey()),
              attributes.creationTime().toString()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
