package dev.trivet.node;

import dev.trivet.io.disk.Disk;
import dev.trivet.storage.file.RecordFiles;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The id that a data directory stores: a generation, followed by six random digits. The generation
 * is the time of {@code trivet format} in milliseconds, or 0 without one. A move raises it.
 */
public final class DiskIdFile {
  public static final String FILE_NAME = "disk-id";

  /** A node stores this in an empty directory, to distinguish it from an earlier release's. */
  static final long NO_ID = 0;

  private static final long IDS_PER_GENERATION = 1_000_000;

  record Contents(long diskId) {}

  private DiskIdFile() {}

  public static long createId(long generation) {
    return generation * IDS_PER_GENERATION
        + ThreadLocalRandom.current().nextLong(1, IDS_PER_GENERATION);
  }

  public static void writeId(Disk disk, long diskId) {
    RecordFiles.writeRecord(disk, FILE_NAME, new Contents(diskId));
  }

  /** Returns {@link #NO_ID} if the file is missing or unreadable. */
  static long readId(Disk disk) {
    return RecordFiles.readRecord(disk, FILE_NAME, Contents.class)
        .map(Contents::diskId)
        .orElse(NO_ID);
  }

  static long getGeneration(long diskId) {
    return diskId / IDS_PER_GENERATION;
  }
}
