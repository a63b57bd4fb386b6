package dev.trivet.storage.table;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One data file of a load on a worker.
 *
 * @param buckets those of its live sections
 * @param sectionBytes the size of each, in the order of {@code buckets}
 * @param needsCheck whether an earlier process or a repair may have left work for the {@code
 *     FileRewriter}
 * @param unusedBytes what holes could not free and a pending rewrite will, or 0 without one
 */
public record FileInventory(
    BucketSet buckets, long[] sectionBytes, boolean needsCheck, long unusedBytes) {
  /** Returns the free space with which a worker starts such a rewrite of {@code liveBytes}. */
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
