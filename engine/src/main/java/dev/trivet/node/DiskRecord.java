package dev.trivet.node;

/**
 * The catalog's record of the disk behind one of a worker's data directories.
 *
 * @param directory the absolute path in the worker's configuration
 * @param diskId the id that the directory stores; a later disk has a higher one
 * @param fileSystemId identifies the mounted file system, and outlasts emptying the directory
 * @param confirmedMillis the worker's time when it last found this disk after a start or an
 *     absence, which ends all earlier declarations; 0 in formats before 7
 */
public record DiskRecord(String directory, long diskId, String fileSystemId, long confirmedMillis) {
  /** Describes a disk that is not confirmed. */
  public DiskRecord(String directory, long diskId, String fileSystemId) {
    this(directory, diskId, fileSystemId, 0);
  }

  DiskRecord withConfirmation(long millis) {
    return new DiskRecord(directory, diskId, fileSystemId, millis);
  }

  DiskRecord withDiskId(long newId) {
    return new DiskRecord(directory, newId, fileSystemId, confirmedMillis);
  }

  /** Returns the lowest generation of an id that supersedes this record. */
  long computeNextGeneration() {
    return Math.max(DiskIdFile.getGeneration(diskId) + 1, confirmedMillis);
  }
}
