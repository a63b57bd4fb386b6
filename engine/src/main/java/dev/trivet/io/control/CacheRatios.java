package dev.trivet.io.control;

/**
 * How much of recent scans a buffer cache has served, in stored bytes.
 *
 * @param hitRatio the fraction that needed no disk read
 * @param packedRatio the fraction that needed no entropy decoding either
 * @param residentBytes the stored bytes that the cache holds
 */
public record CacheRatios(double hitRatio, double packedRatio, long residentBytes) {
  public static final CacheRatios NONE = new CacheRatios(0, 0, 0);

  private static final int RATIO_STEP_COUNT = 16;

  /** Describes two workers together. The lower ratios apply, since a scan waits for both. */
  public CacheRatios combineWorkers(CacheRatios other) {
    return new CacheRatios(
        Math.min(hitRatio, other.hitRatio),
        Math.min(packedRatio, other.packedRatio),
        residentBytes + other.residentBytes);
  }

  /** Rounds down to a few steps below 1, so that small changes of the ratios change no plan. */
  public CacheRatios roundRatios() {
    return new CacheRatios(roundRatio(hitRatio), roundRatio(packedRatio), residentBytes);
  }

  /** Returns the expected fraction of a scan of {@code storedBytes} that the disks have to read. */
  public double estimateReadFraction(double storedBytes) {
    return 1 - Math.min(hitRatio, residentBytes / Math.max(1, storedBytes));
  }

  /** Returns the expected fraction of a scan of {@code storedBytes} that has to be decoded. */
  public double estimateDecodedFraction(double storedBytes) {
    return Math.max(1 - packedRatio, estimateReadFraction(storedBytes));
  }

  /** Returns the stored bytes that recent scans would keep in caches of any size. */
  public double estimateWorkingSetBytes() {
    return residentBytes / Math.max(hitRatio, 1.0 / RATIO_STEP_COUNT);
  }

  private static double roundRatio(double ratio) {
    return Math.min(Math.floor(ratio * RATIO_STEP_COUNT), RATIO_STEP_COUNT - 1) / RATIO_STEP_COUNT;
  }
}
