package dev.trivet.node;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.disk.Disk;
import dev.trivet.node.DiskMessages.KnownDisks;
import dev.trivet.storage.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The contents of a data directory, and the decision whether it may store table data.
 *
 * @param outerFileSystemIds those of the directories above it
 * @param isFromEarlierRelease whether a release without disk ids has opened the directory
 */
record DirectoryState(
    DiskRecord observed,
    Set<String> outerFileSystemIds,
    boolean hasDataFiles,
    boolean isFromEarlierRelease) {
  static DirectoryState readState(Disk disk, Function<Path, String> readFileSystemId) {
    Path root = disk.getRoot();
    String fileSystemId = readFileSystemId.apply(root);
    DirectoryState state =
        new DirectoryState(
            new DiskRecord(root.toString(), DiskIdFile.readId(disk), fileSystemId),
            streamAncestors(root).map(readFileSystemId).collect(Collectors.toSet()),
            Storage.hasDataFiles(disk),
            disk.exists(OwnerFile.FILE_NAME) && !disk.exists(DiskIdFile.FILE_NAME));
    // The id of one file system beside the disk id of another would look like a move.
    if (!fileSystemId.equals(readFileSystemId.apply(root))) {
      throw new TrivetException(SqlState.IO_ERROR, "its file system changed during the check");
    }
    return state;
  }

  private static Stream<Path> streamAncestors(Path root) {
    try {
      return Stream.iterate(root.toRealPath().getParent(), Objects::nonNull, Path::getParent);
    } catch (IOException _) {
      // A missing directory is on the file system of its nearest ancestor.
      return Stream.empty();
    }
  }

  boolean isBelowMountPoint(String mountPoint) {
    return Stream.concat(Stream.of(observed.fileSystemId()), outerFileSystemIds.stream())
        .anyMatch(fileSystemId -> FileSystemId.hasMountPoint(fileSystemId, mountPoint));
  }

  boolean hasDataFilesWithoutId() {
    return hasDataFiles && !hasId();
  }

  boolean hasId() {
    return observed.diskId() != DiskIdFile.NO_ID;
  }

  boolean isEmpty() {
    return !hasId() && !hasDataFiles && !isFromEarlierRelease;
  }

  /** Returns whether the directory is an earlier release's or a new worker's, and has no id yet. */
  boolean needsFirstId(KnownDisks known) {
    return !hasId()
        && known.findRecord(observed.directory()).isEmpty()
        && (!isEmpty() || known.isNewWorker());
  }

  /**
   * Returns the id with which the directory is accepted, or nothing if it is refused. A first id
   * also requires a {@link FirstIdCheck}.
   */
  OptionalLong chooseId(KnownDisks known) {
    long diskId = observed.diskId();
    DiskRecord recorded = known.findRecord(observed.directory()).orElse(null);
    if (recorded != null && DiskIdFile.getGeneration(diskId) >= recorded.computeNextGeneration()) {
      // It was formatted or moved after the worker last found the recorded disk.
      return OptionalLong.of(diskId);
    }
    if (recorded != null && recorded.fileSystemId().equals(observed.fileSystemId())) {
      // It is unchanged, emptied or restored.
      return OptionalLong.of(recorded.diskId());
    }
    if (known.records().stream().anyMatch(other -> other.diskId() == diskId)) {
      // It was moved. The new id excludes the original, which may be below a mount point now.
      return OptionalLong.of(createSupersedingId(known));
    }
    if (recorded != null) {
      // If an empty disk was mounted on the recorded file system, that one is not absent.
      return isEmpty() && outerFileSystemIds.contains(recorded.fileSystemId())
          ? OptionalLong.of(createSupersedingId(known))
          : OptionalLong.empty();
    }
    if (hasId()) {
      return OptionalLong.of(diskId);
    }
    return needsFirstId(known) ? OptionalLong.of(DiskIdFile.createId(0)) : OptionalLong.empty();
  }

  /**
   * Returns the id of the other disk that is recorded for this directory, unless that lies below
   * this one's mount point, where it must not be accepted again.
   */
  Optional<Long> findDisplacedId(KnownDisks known) {
    return known
        .findRecord(observed.directory())
        .filter(recorded -> recorded.diskId() != observed.diskId())
        .filter(recorded -> !outerFileSystemIds.contains(recorded.fileSystemId()))
        .map(DiskRecord::diskId);
  }

  private static long createSupersedingId(KnownDisks known) {
    return DiskIdFile.createId(
        known.records().stream().mapToLong(DiskRecord::computeNextGeneration).max().orElseThrow());
  }
}
