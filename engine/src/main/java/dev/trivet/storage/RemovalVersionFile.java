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
  private volatile long version;

  RemovalVersionFile(List<Disk> disks) {
    this.disks = disks;
    version =
        disks.stream()
            .flatMap(disk -> RecordFiles.readRecord(disk, FILE_NAME, Contents.class).stream())
            .mapToLong(Contents::version)
            .max()
            .orElse(0);
  }

  long getVersion() {
    return version;
  }

  /** Takes effect even on full disks, which only the deletions that it permits can free. */
  synchronized void replaceVersion(long newVersion) {
    version = newVersion;
    var _ = RecordFiles.tryWriteCopies(disks, FILE_NAME, new Contents(newVersion));
  }

  synchronized void recordRemoval(RecordRemoval request) {
    if (version < request.requiredVersion()) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the removal version is %d, below the required %d"
              .formatted(version, request.requiredVersion()));
    }
    if (version < request.version()) {
      RecordFiles.writeCopies(disks, FILE_NAME, new Contents(request.version()));
      version = request.version();
    }
  }
}
