package dev.trivet.io.disk;

import dev.trivet.io.TokenBucket;

/**
 * Makes a disk as slow as a device with a given rate and seek cost.
 *
 * <p>The device works in virtual time: a transfer starts when its predecessor ends, but no earlier
 * than {@link #BURST_NANOS} before its request arrived. A late thread therefore delays completions
 * and costs no throughput, like a real device that works through its queue while the CPU is busy.
 */
public final class DiskThrottle {
  private static final long BURST_NANOS = TokenBucket.BURST_NANOS;
  private static final double MAX_TRANSFER_SECONDS = 0.032;
  private static final int MIN_TRANSFER_BYTES = 16 << 10;

  private final long seekBytes;
  private long bytesPerSecond = TokenBucket.UNLIMITED;
  private boolean isEnabled = true;
  private long busyUntilNanos;

  DiskThrottle(long seekBytes, long nowNanos) {
    this.seekBytes = seekBytes;
    busyUntilNanos = nowNanos - BURST_NANOS;
  }

  /** Changes the rate, from the next transfer on. */
  public synchronized void setRate(long newBytesPerSecond) {
    if (newBytesPerSecond < 0) {
      throw new IllegalArgumentException("bytesPerSecond is negative: " + newBytesPerSecond);
    }
    bytesPerSecond = newBytesPerSecond;
  }

  /** Switches the throttle, from the next transfer on, and keeps its rate. */
  public synchronized void setEnabled(boolean newIsEnabled) {
    isEnabled = newIsEnabled;
  }

  synchronized boolean isActive() {
    return isEnabled && bytesPerSecond != TokenBucket.UNLIMITED;
  }

  /** Returns how many of {@code bytes} the device accepts in one transfer. */
  synchronized int limitTransfer(int bytes) {
    long alignedBytes = (long) (MAX_TRANSFER_SECONDS * bytesPerSecond) & -DiskFile.ALIGNMENT_BYTES;
    return isActive() ? Math.clamp(alignedBytes, MIN_TRANSFER_BYTES, bytes) : bytes;
  }

  /** Occupies the device with a transfer, and returns for how long; 0 if the throttle is off. */
  synchronized long chargeTransfer(long bytes, boolean isSeek, long arrivalNanos) {
    long serviceNanos =
        isActive() ? Math.round((bytes + (isSeek ? seekBytes : 0)) * 1e9 / bytesPerSecond) : 0;
    busyUntilNanos = Math.max(busyUntilNanos, arrivalNanos - BURST_NANOS) + serviceNanos;
    return serviceNanos;
  }

  synchronized long getBusyUntilNanos() {
    return busyUntilNanos;
  }
}
