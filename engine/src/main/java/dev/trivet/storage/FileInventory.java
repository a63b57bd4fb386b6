package dev.trivet.storage;

/**
 * One data file of a load on a worker.
 *
 * @param buckets those of its live sections
 * @param unusedBytes what its pending rewrite frees, or 0 if none is pending
 */
public record FileInventory(BucketSet buckets, long liveBytes, long unusedBytes) {
  /** Returns the free space with which a worker starts a rewrite of {@code liveBytes}. */
  public static long computeRewriteSpace(long liveBytes) {
    return liveBytes + liveBytes / 4;
  }

  /** Returns the mean size of a live section. */
  public long getSectionBytes() {
    return liveBytes / buckets.size();
  }
}
