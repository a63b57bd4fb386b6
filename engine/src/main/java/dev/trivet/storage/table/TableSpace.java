package dev.trivet.storage.table;

/**
 * The measured space of the disks that a worker writes to. All sizes are 0 if none could be
 * measured, which is no shortage.
 *
 * @param capacityBytes the space of those disks that is free or holds table data
 * @param damagedBytes that of the files without an intact section, which repair frees
 * @param hasAllDisks whether every data directory has its accepted disk, which has not failed, so
 *     that no mount can complete those files
 */
public record TableSpace(
    long freeBytes, long capacityBytes, long damagedBytes, boolean hasAllDisks) {
  public static final TableSpace UNKNOWN = new TableSpace(0, 0, 0, false);

  /**
   * Returns the bytes to delete until {@code freeFraction} of the capacity is free, if positive.
   */
  public double computeShortageBytes(double freeFraction) {
    return freeFraction * capacityBytes - freeBytes;
  }
}
