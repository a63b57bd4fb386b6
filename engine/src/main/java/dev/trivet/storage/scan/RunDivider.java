package dev.trivet.storage.scan;

/**
 * Divides the runs of one {@link ReadAhead} between the local disks and the other replicas, by each
 * section's {@link ScanSections.ScanSection#remoteFraction}. The two alternate, so that both read
 * at once. The first run is local, and so is all of a short scan. It is not thread-safe.
 */
final class RunDivider {
  /** Smaller sections share local seeks, while each would cost a peer a request and a seek. */
  private static final int MIN_SECTION_SEEK_COUNT = 8;

  private final long minSectionBytes;

  /** The bytes by which the remote runs are short of their fraction. */
  private double remoteDeficitBytes;

  /** {@code seekBytes} is what the local disks together could read in the time of a seek. */
  RunDivider(long seekBytes) {
    minSectionBytes = MIN_SECTION_SEEK_COUNT * seekBytes;
  }

  /** Returns whether the run that starts at {@code first} is read from the other replica. */
  boolean isRemoteRun(SliceRead first) {
    return remoteDeficitBytes > 0 && getRemoteFraction(first) > 0;
  }

  void recordSlice(SliceRead slice, boolean isRemote) {
    remoteDeficitBytes += slice.length * (getRemoteFraction(slice) - (isRemote ? 1 : 0));
  }

  private double getRemoteFraction(SliceRead slice) {
    return slice.section.load().getSectionBytes() >= minSectionBytes
        ? slice.section.remoteFraction()
        : 0;
  }
}
