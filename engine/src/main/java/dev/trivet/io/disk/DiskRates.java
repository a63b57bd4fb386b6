package dev.trivet.io.disk;

/**
 * A disk's measured speed.
 *
 * @param bytesPerSecond the rate of a sequential transfer
 * @param seekSeconds the extra time of a request that does not continue the previous one
 */
public record DiskRates(double bytesPerSecond, double seekSeconds) {
  /** Assumed until a calibration or real work has shown the rates. */
  static final DiskRates UNMEASURED = new DiskRates(1e9, 0);

  /** A run that takes this many seek times reaches 94% of the sequential rate. */
  public static final int SEEKS_PER_RUN = 16;

  private static final int MIN_REQUEST_BYTES = 64 << 10;
  private static final int MAX_REQUEST_BYTES = 256 << 20;

  /** Returns the bytes that take as long as a seek: the largest gap that is worth reading. */
  public long getSeekBytes() {
    return Math.round(bytesPerSecond * seekSeconds);
  }

  /** Returns the length of a contiguous run beyond which a longer one gains little. */
  public int getRequestBytes() {
    return Math.clamp(SEEKS_PER_RUN * getSeekBytes(), MIN_REQUEST_BYTES, MAX_REQUEST_BYTES);
  }

  double estimateSeconds(double bytes, double seekCount) {
    return bytes / bytesPerSecond + seekCount * seekSeconds;
  }
}
