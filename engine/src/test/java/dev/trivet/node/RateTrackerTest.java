package dev.trivet.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Usage;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.control.NodeResource;
import dev.trivet.io.cpu.CpuMeter.Reading;
import java.util.List;
import org.junit.jupiter.api.Test;

class RateTrackerTest {
  private static final NodeRates CALIBRATED = new NodeRates(List.of(), 1000, 2);

  private Usage linkUsage = new Usage(5000, 5);
  private Reading cpuUsage = new Reading(0, 0, 0);
  private final RateTracker tracker =
      new RateTracker(CALIBRATED, List.of(), () -> linkUsage, () -> cpuUsage);

  @Test
  void linkRateIgnoresShortSamplesAndOneOutlier() {
    assertThat(useLink(1, 0.0625)).isEqualTo(1000);
    assertThat(useLink(1, 0.0625)).isEqualTo(1000);
    assertThat(useLink(1000, 1)).isEqualTo(1000);
  }

  @Test
  void linkRateFollowsASlowdownAndTheRecoveryInTwoSamples() {
    useLink(250, 1);
    assertThat(useLink(250, 1)).isEqualTo(250);
    useLink(250, 0.25);
    assertThat(useLink(250, 0.25)).isEqualTo(1000);
  }

  @Test
  void cpuRateFallsOnlyIfTheLanesWaitForCores() {
    for (int second = 0; second < 3; second++) {
      assertThat(useCpu(0.5, 0.25)).isEqualTo(2);
    }
    useCpu(0.5, 1);
    assertThat(useCpu(0.5, 1)).isEqualTo(0.5);
  }

  @Test
  void cpuRateExceedsTheCalibrationOnlyAfterAProbe() {
    useCpu(4, 1);
    assertThat(useCpu(4, 1)).isEqualTo(2);
    tracker.setCoreCount(4);
    assertThat(useCpu(4, 1)).isEqualTo(4);
  }

  @Test
  void probeRaisesARateAndNeverLowersIt() {
    tracker.setRunningFraction(0.25);
    assertThat(tracker.findSlowedResources()).containsExactly(NodeResource.RUN_TIME);
    for (NodeResource resource : NodeResource.values()) {
      tracker.raiseRate(resource, 1);
    }
    assertThat(tracker.updateRates()).isEqualTo(CALIBRATED);
  }

  private double useLink(long bytes, double busySeconds) {
    linkUsage = linkUsage.add(new Usage(bytes, busySeconds));
    return tracker.updateRates().linkBytesPerSecond();
  }

  /** Lets one second pass. */
  private double useCpu(double cpuSeconds, double runnableSeconds) {
    cpuUsage =
        new Reading(
            cpuUsage.elapsedSeconds() + 1,
            cpuUsage.cpuSeconds() + cpuSeconds,
            cpuUsage.runnableSeconds() + runnableSeconds);
    return tracker.updateRates().coreCount();
  }
}
