package dev.trivet.io.disk;

import dev.trivet.io.Usage;

/** Sums over some disk transfers, from which their rate and their seek time are estimated. */
final class TransferSample {
  /** Below this, lengths and seeks are too strongly correlated to tell their times apart. */
  private static final double MIN_INDEPENDENCE = 0.05;

  /** A smaller share of the time drowns in the variation of the rest. */
  private static final double MIN_TRANSFER_SHARE = 0.2;

  private double bytes;
  private double seekCount;
  private double seconds;
  private double squaredBytes;
  private double byteSeconds;
  private double bytesAfterSeeks;
  private double secondsAfterSeeks;

  void addTransfer(Usage transfer, boolean isSeek) {
    double length = (double) transfer.bytes();
    bytes += length;
    seconds += transfer.busySeconds();
    squaredBytes += length * length;
    byteSeconds += length * transfer.busySeconds();
    if (isSeek) {
      seekCount++;
      bytesAfterSeeks += length;
      secondsAfterSeeks += transfer.busySeconds();
    }
  }

  double getBytes() {
    return bytes;
  }

  double getSeconds() {
    return seconds;
  }

  double estimateSeconds(DiskRates rates) {
    return rates.estimateSeconds(bytes, seekCount);
  }

  /**
   * Fits {@code seconds = bytes / rate + seeks * seekSeconds} by least squares. What the transfers
   * cannot show is taken from {@code previous}.
   */
  DiskRates fitRates(DiskRates previous) {
    double determinant = squaredBytes * seekCount - bytesAfterSeeks * bytesAfterSeeks;
    if (determinant <= MIN_INDEPENDENCE * squaredBytes * seekCount) {
      double slowdown = seconds / estimateSeconds(previous);
      return new DiskRates(previous.bytesPerSecond() / slowdown, previous.seekSeconds() * slowdown);
    }
    double seekSeconds =
        Math.clamp(
            (squaredBytes * secondsAfterSeeks - bytesAfterSeeks * byteSeconds) / determinant,
            0,
            seconds / seekCount);
    return deriveRates(bytes, seekSeconds, previous);
  }

  /**
   * Returns the time of a seek if the device has moved {@code deviceBytes} at {@code
   * bytesPerSecond}.
   */
  double computeSeekSeconds(double deviceBytes, double bytesPerSecond) {
    return seekCount == 0 ? 0 : (seconds - deviceBytes / bytesPerSecond) / seekCount;
  }

  /** Returns the rates if the time beside the seeks has moved {@code deviceBytes}. */
  DiskRates deriveRates(double deviceBytes, double seekSeconds, DiskRates previous) {
    double transferSeconds = seconds - seekCount * seekSeconds;
    return new DiskRates(
        transferSeconds < MIN_TRANSFER_SHARE * seconds
            ? previous.bytesPerSecond()
            : deviceBytes / transferSeconds,
        seekSeconds);
  }
}
