package dev.trivet.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuSpeedTrackerTest {
  private final CpuSpeedTracker tracker = new CpuSpeedTracker();

  @Test
  void followsMostQueriesAndIgnoresAnOutlier() {
    tracker.recordQuery(100, 10_000, 40);
    assertThat(tracker.getTimeFactor()).isEqualTo(1);
    for (int index = 0; index < 5; index++) {
      tracker.recordQuery(100, 151, 40);
    }
    assertThat(tracker.getTimeFactor()).isEqualTo(1.5);
  }

  @Test
  void ignoresQueriesWithLittleWork() {
    for (int index = 0; index < 20; index++) {
      tracker.recordQuery(1, 3, 40);
      tracker.recordQuery(0, 0, 0);
    }
    assertThat(tracker.getTimeFactor()).isEqualTo(1);
  }
}
