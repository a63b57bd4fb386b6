package dev.trivet.node;

import dev.trivet.io.calibration.CpuMeter;
import dev.trivet.io.calibration.NodeRates;
import dev.trivet.io.calibration.RateCalibrator;
import dev.trivet.node.NodeMessages.ProbeRates;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A worker's rates: calibrated, then tracked from real work, and probed on request. */
public final class RateService {
  private final Node node;
  private final @Nullable NodeRates fixedRates;
  private final RateCalibrator calibrator;
  private final CpuMeter cpuMeter;
  private volatile @Nullable RateTracker tracker;
  private List<String> calibrationPeerIds = List.of();

  /**
   * Creates the service. Unless {@code fixedRates} is null, it reports them and measures nothing.
   */
  public RateService(Node node, @Nullable NodeRates fixedRates) {
    this.node = node;
    this.fixedRates = fixedRates;
    int laneCount = node.getConfig().laneCount();
    calibrator =
        new RateCalibrator(node.getTransport(), node.getDisks(), node.getClock(), laneCount);
    cpuMeter = new CpuMeter(laneCount);
    node.getTransport().registerAction(ProbeRates.class, this::probeRates);
  }

  /** Includes the work since the last call. Returns null until the worker has been calibrated. */
  public @Nullable NodeRates updateRates() {
    RateTracker current = tracker;
    if (current == null) {
      return fixedRates;
    }
    NodeRates rates = current.updateRates();
    node.getTransport().getLink().setMeasuredRate(rates.linkBytesPerSecond());
    return rates;
  }

  synchronized void calibrate(List<String> peerNodeIds) {
    calibrationPeerIds = peerNodeIds;
    if (fixedRates == null) {
      tracker =
          new RateTracker(
              calibrator.measureRates(peerNodeIds),
              node.getDisks(),
              node.getTransport().getLink()::sampleBusyUsage,
              cpuMeter::read);
    }
  }

  public synchronized void probeRates(ProbeRates request) {
    RateTracker current = tracker;
    if (current == null) {
      return;
    }
    // First, so that the workers which share cores all compete for them at the same time.
    if (request.cpu()) {
      current.setCoreCount(calibrator.measureCoreCount());
    }
    if (request.disks()) {
      calibrator.probeDisks();
    }
    if (request.linkPeerId() != null) {
      Stream<String> peerIds =
          Stream.concat(Stream.of(request.linkPeerId()), calibrationPeerIds.stream());
      current.setLinkRate(calibrator.measureLinkRate(peerIds.distinct().toList()));
    }
  }
}
