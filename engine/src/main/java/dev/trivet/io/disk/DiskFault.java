package dev.trivet.io.disk;

/** An injected state of a {@link Disk}. */
public enum DiskFault {
  NONE,
  /** Creating and appending fail with DISK_FULL. */
  FULL,
  /** Every operation fails with IO_ERROR. */
  FAILED,
  /** Every sync blocks until this fault ends, as on a saturated device. */
  STALLED,
  /** No new read starts until this fault ends. */
  STALLED_READS
}
