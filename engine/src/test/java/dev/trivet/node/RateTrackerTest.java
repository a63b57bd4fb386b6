package dev.trivet.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.NodeRates;
import dev.trivet.io.Usage;
import java.util.List;
import org.junit.jupiter.api.Test;

class RateTrackerTest {
  private Usage diskUsage = new Usage(5000, 5);

  @Test
  void rateFollowsBusyTimeAndIgnoresShortSamples() {
    NodeRates calibrated = new NodeRates(List.of(1000.0), 9000, 2);
    RateTracker tracker = new RateTracker(calibrated, List.of(() -> diskUsage), () -> Usage.NONE);
    diskUsage = diskUsage.add(new Usage(10, 0.1));
    assertThat(tracker.updateRates()).isEqualTo(calibrated);
    NodeRates rates = calibrated;
    for (int second = 0; second < 4; second++) {
      diskUsage = diskUsage.add(new Usage(100, 1));
      rates = tracker.updateRates();
    }
    assertThat(rates.getTotalDiskBytesPerSecond()).isBetween(100.0, 110.0);
    assertThat(rates.linkBytesPerSecond()).isEqualTo(9000);
  }
}
