package dev.trivet.storage.table;

/**
 * The measured space of the disks that a worker writes to. Both sizes are 0 if none could be
 * measured, which is no shortage.
 *
 * @param capacityBytes the space of those disks that is free or holds table data
 */
public record TableSpace(long freeBytes, long capacityBytes) {
  public static final TableSpace UNKNOWN = new TableSpace(0, 0);

  /**
   * Returns the bytes to delete until {@code freeFraction} of the capacity is free, if positive.
   */
  public double computeShortageBytes(double freeFraction) {
    return freeFraction * capacityBytes - freeBytes;
  }
}
