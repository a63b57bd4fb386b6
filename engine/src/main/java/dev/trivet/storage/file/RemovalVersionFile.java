package dev.trivet.storage.file;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.disk.Disk;
import dev.trivet.storage.table.StorageMessages.RecordMissingLoads;
import dev.trivet.storage.table.StorageMessages.RecordRemoval;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The last catalog version that removed loads, as far as a worker has followed them without a gap.
 * Unlike the {@link HistoryFile} of a restored directory, it stays old when later commits arrive.
 * The file also lists the loads that lacked sections when the worker last had all removals.
 */
public final class RemovalVersionFile {
  private static final String FILE_NAME = "removal-version";

  record Contents(long version, Set<Long> missingLoadIds) {
    Contents {
      // The files of release 4b242d6e have none.
      missingLoadIds = Objects.requireNonNullElse(missingLoadIds, Set.of());
    }
  }

  private final List<Disk> disks;

  /** Advances even on full disks, which only the deletions that it permits can free. */
  private volatile long version;

  private volatile Set<Long> missingLoadIds;
  private long writtenVersion;

  public RemovalVersionFile(List<Disk> disks) {
    this.disks = disks;
    Contents newest =
        disks.stream()
            .flatMap(disk -> RecordFiles.readRecord(disk, FILE_NAME, Contents.class).stream())
            .max(Comparator.comparingLong(Contents::version))
            .orElse(new Contents(0, Set.of()));
    version = newest.version;
    missingLoadIds = newest.missingLoadIds;
    writtenVersion = version;
  }

  public long getVersion() {
    return version;
  }

  public Set<Long> getMissingLoadIds() {
    return missingLoadIds;
  }

  /** Throws unless the ids are durable. */
  public synchronized void recordMissingLoads(RecordMissingLoads request) {
    if (!missingLoadIds.equals(request.loadIds())) {
      RecordFiles.writeCopies(disks, FILE_NAME, new Contents(version, request.loadIds()));
      missingLoadIds = request.loadIds();
    }
  }

  public synchronized void replaceVersion(long newVersion) {
    version = newVersion;
    writtenVersion =
        RecordFiles.tryWriteCopies(disks, FILE_NAME, new Contents(newVersion, missingLoadIds))
            ? newVersion
            : 0;
  }

  /** Throws unless the version is durable. */
  public synchronized void recordRemoval(RecordRemoval request) {
    if (version < request.requiredVersion()) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the removal version is %d, below the required %d"
              .formatted(version, request.requiredVersion()));
    }
    version = Math.max(version, request.version());
    if (writtenVersion < request.version()) {
      RecordFiles.writeCopies(disks, FILE_NAME, new Contents(version, missingLoadIds));
      writtenVersion = version;
    }
  }
}
