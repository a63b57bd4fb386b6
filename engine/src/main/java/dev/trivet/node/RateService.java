package dev.trivet.node;

import dev.trivet.io.control.CacheRatios;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.control.NodeResource;
import dev.trivet.io.control.RateCalibrator;
import dev.trivet.io.cpu.CpuMeter;
import dev.trivet.node.NodeMessages.ProbeRates;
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

  private @Nullable ProbeRates lastProbe;
  private long lastProbeEndNanos;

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
    node.getTransport()
        .register(
            ProbeRates.class,
            request -> {
              probeRates(request);
              return Objects.requireNonNull(updateRates(), "the worker is not calibrated");
            });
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

  /** Concurrent equal requests, as from several coordinators, share one measurement. */
  public void probeRates(ProbeRates request) {
    long arrivalNanos = node.getClock().getNanoTime();
    synchronized (this) {
      RateTracker current = tracker;
      if (current != null && !(request.equals(lastProbe) && lastProbeEndNanos - arrivalNanos > 0)) {
        measureRates(request, current);
        lastProbe = request;
        lastProbeEndNanos = node.getClock().getNanoTime();
      }
    }
  }

  private void measureRates(ProbeRates request, RateTracker current) {
    // First, so that the workers which share cores all compete for them at the same time.
    if (request.cpu()) {
      current.setCoreCount(calibrator.measureCoreCount());
    }
    if (request.disks()) {
      calibrator.calibrateDisks();
    }
    if (request.linkPeerId() != null) {
      current.setLinkRate(calibrator.measureLinkRate(request.linkPeerId()));
    }
  }
}
