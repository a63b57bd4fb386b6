package dev.trivet.storage;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One data file of a load on a worker.
 *
 * @param buckets those of its live sections
 * @param sectionBytes the size of each, in the order of {@code buckets}
 * @param unusedBytes what its pending rewrite frees, or 0 if none is pending
 * @param restorableBuckets those of its deleted sections, which a copy restores in place until the
 *     pending rewrite
 */
public record FileInventory(
    BucketSet buckets, long[] sectionBytes, long unusedBytes, BucketSet restorableBuckets) {
  /** Returns the free space with which a worker starts a rewrite of {@code liveBytes}. */
  public static long computeRewriteSpace(long liveBytes) {
    return liveBytes + liveBytes / 4;
  }

  public long getLiveBytes() {
    return Arrays.stream(sectionBytes).sum();
  }

  /** Returns the size of each live section, by bucket in ascending order. */
  public Map<Integer, Long> getBytesByBucket() {
    Map<Integer, Long> bytesByBucket = new LinkedHashMap<>();
    buckets.stream()
        .forEach(bucket -> bytesByBucket.put(bucket, sectionBytes[bytesByBucket.size()]));
    return bytesByBucket;
  }
}
