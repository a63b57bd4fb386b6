package dev.trivet.node;

import dev.trivet.io.Usage;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.control.NodeResource;
import dev.trivet.io.cpu.CpuMeter;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.RecentMedian;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Keeps calibrated rates current from the work that follows. Every meter covers all of the node's
 * queries, and time that a request spends queued behind others is not busy time, so contention
 * between queries does not lower a rate.
 */
final class RateTracker {
  private static final double MIN_TRANSFER_SAMPLE_SECONDS = 0.1;

  /** The operating system counts a process's CPU time in steps of 10 ms. */
  private static final double MIN_CPU_SAMPLE_SECONDS = 1;

  private static final double MIN_CPU_INTERVAL_SECONDS = 0.1;

  /** Lanes that are runnable for less of an interval could have obtained more CPU than they did. */
  private static final double MIN_SATURATION = 0.75;

  private static final double MAX_SLOWED_FRACTION = 0.6;

  private final NodeRates calibrated;
  private final List<Disk> disks;
  private final TransferRate link;
  private final CpuRate cpu;
  private double runningFraction = 1;

  RateTracker(
      NodeRates calibrated,
      List<Disk> disks,
      Supplier<Usage> linkMeter,
      Supplier<CpuMeter.Reading> cpuMeter) {
    this.calibrated = calibrated;
    this.disks = disks;
    link = new TransferRate(linkMeter, calibrated.linkBytesPerSecond());
    cpu = new CpuRate(cpuMeter, calibrated.coreCount());
  }

  synchronized NodeRates updateRates() {
    return createRates(cpu.updateRate());
  }

  /** Cheaper than {@link #updateRates}, because it takes no CPU sample. */
  synchronized Set<NodeResource> findSlowedResources() {
    return createRates(cpu.coreCount.getValue()).slowedResources();
  }

  /** Replaces the rate of {@code resource} if {@code rate} is higher. Each disk tracks its own. */
  synchronized void raiseRate(NodeResource resource, double rate) {
    if (rate > updateRates().getRate(resource)) {
      switch (resource) {
        case LINK -> link.reset(rate);
        case CPU -> setCoreCount(rate);
        case RUN_TIME -> setRunningFraction(rate);
        case DISK -> {}
      }
    }
  }

  synchronized void setRunningFraction(double fraction) {
    runningFraction = fraction;
  }

  synchronized void setCoreCount(double coreCount) {
    cpu.reset(coreCount);
  }

  private NodeRates createRates(double coreCount) {
    NodeRates rates =
        NodeRates.ofDisks(disks, link.updateRate(), coreCount).withRunningFraction(runningFraction);
    Set<NodeResource> slowed = EnumSet.allOf(NodeResource.class);
    slowed.removeIf(
        resource -> rates.getRate(resource) >= MAX_SLOWED_FRACTION * calibrated.getRate(resource));
    return rates.withSlowedResources(slowed);
  }

  /** Bytes over busy time. */
  private static final class TransferRate {
    private final Supplier<Usage> meter;
    private final RecentMedian bytesPerSecond = new RecentMedian();
    private Usage sampleStart = Usage.NONE;

    TransferRate(Supplier<Usage> meter, double initialRate) {
      this.meter = meter;
      reset(initialRate);
    }

    void reset(double rate) {
      bytesPerSecond.reset(rate);
      sampleStart = meter.get();
    }

    double updateRate() {
      Usage total = meter.get();
      Usage sample = total.subtract(sampleStart);
      if (sample.busySeconds() == 0) {
        // An unthrottled link has no busy time, and its bytes must not count in a later sample.
        sampleStart = total;
      } else if (sample.busySeconds() >= MIN_TRANSFER_SAMPLE_SECONDS && sample.bytes() > 0) {
        bytesPerSecond.addSample(sample.bytes() / sample.busySeconds());
        sampleStart = total;
      }
      return bytesPerSecond.getValue();
    }
  }

  /** CPU time over elapsed time, in the intervals in which the lanes were saturated. */
  private static final class CpuRate {
    private final Supplier<CpuMeter.Reading> meter;
    private final RecentMedian coreCount = new RecentMedian();
    private CpuMeter.Reading intervalStart;
    private double sampleSeconds;
    private double sampleCpuSeconds;

    /** A lane that runs alone borrows the cores of idle neighbors, which is not its share. */
    private double maxCoreCount;

    CpuRate(Supplier<CpuMeter.Reading> meter, double initialCoreCount) {
      this.meter = meter;
      intervalStart = meter.get();
      reset(initialCoreCount);
    }

    void reset(double newCoreCount) {
      coreCount.reset(newCoreCount);
      maxCoreCount = Math.max(maxCoreCount, newCoreCount);
      sampleSeconds = 0;
      sampleCpuSeconds = 0;
    }

    double updateRate() {
      CpuMeter.Reading reading = meter.get();
      double seconds = reading.elapsedSeconds() - intervalStart.elapsedSeconds();
      if (seconds >= MIN_CPU_INTERVAL_SECONDS) {
        if (reading.runnableSeconds() - intervalStart.runnableSeconds()
            >= MIN_SATURATION * seconds) {
          addSaturatedInterval(seconds, reading.cpuSeconds() - intervalStart.cpuSeconds());
        }
        intervalStart = reading;
      }
      return coreCount.getValue();
    }

    private void addSaturatedInterval(double seconds, double cpuSeconds) {
      sampleSeconds += seconds;
      sampleCpuSeconds += cpuSeconds;
      if (sampleSeconds >= MIN_CPU_SAMPLE_SECONDS && sampleCpuSeconds > 0) {
        coreCount.addSample(Math.min(maxCoreCount, sampleCpuSeconds / sampleSeconds));
        sampleSeconds = 0;
        sampleCpuSeconds = 0;
      }
    }
  }
}
