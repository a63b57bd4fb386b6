package dev.trivet.storage.file;

import dev.trivet.io.disk.Disk;
import dev.trivet.storage.table.BucketSet;
import java.util.stream.IntStream;

/** Decides which disks may store table data. The defaults accept every disk. */
public interface DiskCheck {
  /** Blocks until the catalog has recorded the disks, and throws IO_ERROR after a timeout. */
  default void awaitRecord() {}

  /** Returns false if the worker has started without one of its configured directories. */
  default boolean hasOpenedAllDirectories() {
    return true;
  }

  /** Returns the buckets of a load that the current catalog expects on these disks. */
  default BucketSet fetchAssignedBuckets(long loadId) {
    return BucketSet.of(IntStream.empty());
  }

  /** Returns whether the last check refused {@code disk}. It does not block. */
  default boolean isRefused(Disk disk) {
    return false;
  }

  /** Returns whether {@code disk} is on its recorded file system now. */
  default boolean isOnAcceptedFileSystem(Disk disk) {
    return true;
  }

  /** Throws IO_ERROR unless {@link #isOnAcceptedFileSystem}. */
  default void checkFileSystem(Disk disk) {}
}
