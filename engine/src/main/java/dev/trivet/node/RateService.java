package dev.trivet.node;

import dev.trivet.io.control.CacheRatios;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.control.NodeResource;
import dev.trivet.io.control.RateCalibrator;
import dev.trivet.io.cpu.CpuMeter;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskRates;
import dev.trivet.node.NodeMessages.ProbeRate;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A worker's rates: calibrated, then tracked from real work, and probed on request. */
public final class RateService {
  private final Node node;
  private final @Nullable NodeRates fixedRates;
  private final RateCalibrator calibrator;
  private final CpuMeter cpuMeter;
  private final Supplier<CacheRatios> cacheRatios;
  private volatile @Nullable RateTracker tracker;

  /** Reported during a calibration, in which the tracker would mix old and new rates. */
  private volatile @Nullable NodeRates frozenRates;

  private @Nullable ProbeRate lastProbe;
  private double lastProbeRate;
  private long lastProbeEndNanos;
  private long lastDiskCalibrationEndNanos;

  /**
   * Creates the service. Unless {@code fixedRates} is null, it reports them and measures nothing.
   */
  public RateService(Node node, @Nullable NodeRates fixedRates, Supplier<CacheRatios> cacheRatios) {
    this.cacheRatios = cacheRatios;
    this.node = node;
    this.fixedRates = fixedRates;
    int laneCount = node.getConfig().laneCount();
    calibrator =
        new RateCalibrator(node.getTransport(), node.getDisks(), node.getClock(), laneCount);
    cpuMeter = new CpuMeter(laneCount);
    lastDiskCalibrationEndNanos = node.getClock().getNanoTime();
    node.getTransport().register(ProbeRate.class, this::probeRate);
  }

  /** Includes the work since the last call. Returns null until the worker has been calibrated. */
  public @Nullable NodeRates updateRates() {
    RateTracker current = tracker;
    NodeRates frozen = frozenRates;
    if (current == null || frozen != null) {
      return frozen == null ? fixedRates : frozen;
    }
    NodeRates rates = current.updateRates();
    node.getTransport().getLink().setMeasuredRate(rates.linkBytesPerSecond());
    return rates.withBufferCache(cacheRatios.get());
  }

  Set<NodeResource> findSlowedResources() {
    RateTracker current = tracker;
    return current == null ? Set.of() : current.findSlowedResources();
  }

  synchronized void calibrate(String peerNodeId) {
    if (fixedRates != null) {
      return;
    }
    frozenRates = updateRates();
    try {
      tracker =
          new RateTracker(
              calibrator.measureRates(peerNodeId),
              node.getDisks(),
              node.getTransport().getLink()::sampleBusyUsage,
              cpuMeter::read);
    } finally {
      frozenRates = null;
    }
  }

  /** Replaces the disks' rates, after real work has shown that they are out of date. */
  public void recalibrateDisks() {
    long arrivalNanos = node.getClock().getNanoTime();
    synchronized (this) {
      if (tracker != null && arrivalNanos - lastDiskCalibrationEndNanos >= 0) {
        calibrator.calibrateDisks();
        lastDiskCalibrationEndNanos = node.getClock().getNanoTime();
      }
    }
  }

  /** Replaces the running fraction, after timers have shown suspensions. */
  void recalibrateRunTime() {
    RateTracker current = tracker;
    if (current != null) {
      current.setRunningFraction(calibrator.measureRunningFraction());
    }
  }

  /** Concurrent equal requests, as from several coordinators, share one measurement. */
  private double probeRate(ProbeRate request) {
    long arrivalNanos = node.getClock().getNanoTime();
    synchronized (this) {
      RateTracker current = tracker;
      if (current == null) {
        return Objects.requireNonNull(fixedRates, "the worker is not calibrated")
            .getRate(request.resource());
      }
      if (!(request.equals(lastProbe) && lastProbeEndNanos - arrivalNanos > 0)) {
        lastProbeRate = measureRate(request, current);
        lastProbe = request;
        lastProbeEndNanos = node.getClock().getNanoTime();
      }
      return lastProbeRate;
    }
  }

  private double measureRate(ProbeRate request, RateTracker current) {
    double rate =
        switch (request.resource()) {
          case DISK -> measureSlowestDisk(request.mayRaiseRate());
          case LINK -> calibrator.measureLinkRate(Objects.requireNonNull(request.linkPeerId()));
          case CPU -> calibrator.measureCoreCount();
          case RUN_TIME -> calibrator.measureRunningFraction();
        };
    if (request.mayRaiseRate()) {
      current.raiseRate(request.resource(), rate);
    }
    return rate;
  }

  private double measureSlowestDisk(boolean mayRaiseRates) {
    List<DiskRates> measured = calibrator.measureDisks();
    for (int index = 0; index < measured.size(); index++) {
      Disk disk = node.getDisks().get(index);
      if (mayRaiseRates
          && measured.get(index).bytesPerSecond() > disk.getRates().bytesPerSecond()) {
        disk.setRates(measured.get(index));
      }
    }
    return measured.stream().mapToDouble(DiskRates::bytesPerSecond).min().orElse(0);
  }
}
