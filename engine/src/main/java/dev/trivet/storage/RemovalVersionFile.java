package dev.trivet.storage;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Disk;
import dev.trivet.storage.StorageMessages.RecordRemoval;
import java.util.List;

/**
 * The last catalog version that removed loads, as far as a worker has followed them without a gap.
 * Unlike the {@link HistoryFile} of a restored directory, it stays old when later commits arrive.
 */
final class RemovalVersionFile {
  private static final String FILE_NAME = "removal-version";

  record Contents(long version) {}

  private final List<Disk> disks;

  /** Advances even on full disks, which only the deletions that it permits can free. */
  private volatile long version;

  private long writtenVersion;

  RemovalVersionFile(List<Disk> disks) {
    this.disks = disks;
    version =
        disks.stream()
            .flatMap(disk -> RecordFiles.readRecord(disk, FILE_NAME, Contents.class).stream())
            .mapToLong(Contents::version)
            .max()
            .orElse(0);
    writtenVersion = version;
  }

  long getVersion() {
    return version;
  }

  synchronized void replaceVersion(long newVersion) {
    version = newVersion;
    writtenVersion =
        RecordFiles.tryWriteCopies(disks, FILE_NAME, new Contents(newVersion)) ? newVersion : 0;
  }

  /** Throws unless the version is durable. */
  synchronized void recordRemoval(RecordRemoval request) {
    if (version < request.requiredVersion()) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the removal version is %d, below the required %d"
              .formatted(version, request.requiredVersion()));
    }
    version = Math.max(version, request.version());
    if (writtenVersion < request.version()) {
      RecordFiles.writeCopies(disks, FILE_NAME, new Contents(version));
      writtenVersion = version;
    }
  }
}
