package dev.trivet.storage.table;

/**
 * The measured space of the disks that a worker writes to. All sizes are 0 if none could be
 * measured, which is no shortage.
 *
 * @param capacityBytes the space of those disks that is free or holds table data
 * @param damagedBytes that of the files without an intact section, which repair frees
 * @param hasAllDisks whether every data directory has its accepted disk, which has not failed, so
 *     that no mount can complete those files
 * @param rewriteBytes the most that a running rewrite of a file, the unfinished files of running
 *     merges, and the temporary files of queries take until they end
 */
public record TableSpace(
    long freeBytes, long capacityBytes, long damagedBytes, boolean hasAllDisks, long rewriteBytes) {
  public static final TableSpace UNKNOWN = new TableSpace(0, 0, 0, false);

  public TableSpace(long freeBytes, long capacityBytes, long damagedBytes, boolean hasAllDisks) {
    this(freeBytes, capacityBytes, damagedBytes, hasAllDisks, 0);
  }

  public TableSpace withRewriteBytes(long bytes) {
    return new TableSpace(freeBytes, capacityBytes, damagedBytes, hasAllDisks, bytes);
  }

  /**
   * Returns the bytes to delete until {@code freeFraction} of the capacity is free, if positive.
   */
  public double computeShortageBytes(double freeFraction) {
    return freeFraction * capacityBytes - freeBytes;
  }
}
