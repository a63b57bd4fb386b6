package dev.trivet.node;

import dev.trivet.io.NodeRates;
import dev.trivet.io.Usage;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Keeps calibrated rates current, from the bytes and busy time of the work that follows. */
final class RateTracker {
  /** A shorter sample is dominated by single seeks. */
  private static final double MIN_SAMPLE_SECONDS = 1;

  private static final double SAMPLE_WEIGHT = 0.5;

  private final List<Estimate> disks;
  private final Estimate link;
  private final double coreCount;

  RateTracker(NodeRates calibrated, List<Supplier<Usage>> diskMeters, Supplier<Usage> linkMeter) {
    disks =
        IntStream.range(0, diskMeters.size())
            .mapToObj(i -> new Estimate(diskMeters.get(i), calibrated.diskBytesPerSecond().get(i)))
            .toList();
    link = new Estimate(linkMeter, calibrated.linkBytesPerSecond());
    coreCount = calibrated.coreCount();
  }

  synchronized NodeRates updateRates() {
    return new NodeRates(
        disks.stream().map(Estimate::updateRate).toList(), link.updateRate(), coreCount);
  }

  private static final class Estimate {
    private final Supplier<Usage> meter;
    private Usage sampleStart;
    private double bytesPerSecond;

    Estimate(Supplier<Usage> meter, double bytesPerSecond) {
      this.meter = meter;
      this.bytesPerSecond = bytesPerSecond;
      sampleStart = meter.get();
    }

    double updateRate() {
      Usage total = meter.get();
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
