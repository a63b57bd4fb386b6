package dev.trivet.node;

import dev.trivet.io.NodeRates;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.Usage;
import java.util.List;
import java.util.stream.IntStream;

/** Keeps calibrated rates current, from the bytes and busy time of the work that follows. */
final class RateTracker {
  /** A shorter sample is dominated by single seeks. */
  private static final double MIN_SAMPLE_SECONDS = 1;

  private static final double SAMPLE_WEIGHT = 0.5;

  private final List<Estimate> disks;
  private final Estimate link;
  private final double coreCount;

  RateTracker(NodeRates calibrated, List<TokenBucket> diskBuckets, TokenBucket linkBucket) {
    disks =
        IntStream.range(0, diskBuckets.size())
            .mapToObj(i -> new Estimate(diskBuckets.get(i), calibrated.diskBytesPerSecond().get(i)))
            .toList();
    link = new Estimate(linkBucket, calibrated.linkBytesPerSecond());
    coreCount = calibrated.coreCount();
  }

  synchronized NodeRates updateRates() {
    return new NodeRates(
        disks.stream().map(Estimate::updateRate).toList(), link.updateRate(), coreCount);
  }

  private static final class Estimate {
    private final TokenBucket bucket;
    private Usage sampleStart;
    private double bytesPerSecond;

    Estimate(TokenBucket bucket, double bytesPerSecond) {
      this.bucket = bucket;
      this.bytesPerSecond = bytesPerSecond;
      sampleStart = bucket.getUsage();
    }

    double updateRate() {
      Usage total = bucket.getUsage();
      Usage sample = total.subtract(sampleStart);
      if (sample.busySeconds() >= MIN_SAMPLE_SECONDS && sample.bytes() > 0) {
        // Averaging the time per byte follows a slowdown within a few samples, however large it is.
        double secondsPerByte =
            SAMPLE_WEIGHT * sample.busySeconds() / sample.bytes()
                + (1 - SAMPLE_WEIGHT) / bytesPerSecond;
        bytesPerSecond = 1 / secondsPerByte;
        sampleStart = total;
      }
      return bytesPerSecond;
    }
  }
}
