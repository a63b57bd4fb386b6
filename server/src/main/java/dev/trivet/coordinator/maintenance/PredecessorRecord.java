package dev.trivet.coordinator.maintenance;

import dev.trivet.io.disk.Disk;
import dev.trivet.node.Node;
import dev.trivet.storage.file.RecordFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Tells a restart from a replacement. A process that holds the lock which its predecessor held, in
 * the same kernel, knows that the predecessor has stopped. One on an empty or copied directory, or
 * on a rebooted or cloned machine, does not. The lock says nothing of a process that has run on
 * another directory meanwhile, so the record lists the processes that it covers.
 */
final class PredecessorRecord {
  private static final String FILE_NAME = "last-lock";
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  /** The creation time counts, because a copy can get the same device and inode numbers. */
  record LockIdentity(String bootId, String fileKey, String creationTime) {}

  /** No process of {@code incarnations} holds a lease once another one holds {@code lock}. */
  record LastLock(LockIdentity lock, Set<Long> incarnations) {}

  private final Disk disk;
  private final long incarnation;
  private final Optional<LockIdentity> identity;
  private final Set<Long> clearedIncarnations = new HashSet<>();

  PredecessorRecord(Disk disk, long incarnation) {
    this.disk = disk;
    this.incarnation = incarnation;
    identity = readIdentity(disk.getRoot().resolve(Node.LOCK_FILE_NAME));
    Optional<LastLock> stored =
        RecordFiles.readRecord(disk, FILE_NAME, LastLock.class)
            .filter(last -> identity.isPresent() && identity.get().equals(last.lock));
    if (stored.isPresent()) {
      clearedIncarnations.addAll(stored.get().incarnations);
      clearedIncarnations.add(incarnation);
      // The next start needs no wait for this process, even if it stops before its verification.
      saveRecord(clearedIncarnations);
    }
  }

  /**
   * Returns this process and the earlier ones of its node id that are known to hold no lease, or an
   * empty set if the directory's last process may still run.
   */
  Set<Long> getClearedIncarnations() {
    return Set.copyOf(clearedIncarnations);
  }

  /**
   * Records that no process of {@code earlierIncarnations} can hold a lease. A failure only delays
   * a later start, so there is one attempt.
   */
  void saveRecord(Set<Long> earlierIncarnations) {
    if (identity.isPresent()) {
      Set<Long> incarnations = new HashSet<>(earlierIncarnations);
      incarnations.add(incarnation);
      var _ =
          RecordFiles.tryWriteCopies(
              List.of(disk), FILE_NAME, new LastLock(identity.get(), incarnations));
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
