package dev.trivet.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockStepsTest {
  private static final long PERIOD_MICROS = 100;

  private final ClockSteps steps = new ClockSteps(5);

  @Test
  void forwardStepCountsOnlyAfterThePeriod() {
    steps.addReading(1000, 0);
    steps.addReading(9010, 10);

    assertThat(steps.removeRecentSteps(9100, 100, PERIOD_MICROS)).isEqualTo(1105);
    assertThat(steps.removeRecentSteps(9101, 101, PERIOD_MICROS)).isEqualTo(9101);
  }

  @Test
  void smallOrCorrectedStepsChangeNothing() {
    steps.addReading(1000, 0);
    steps.addReading(9010, 10);
    steps.addReading(1025, 20);

    assertThat(steps.removeRecentSteps(1035, 30, PERIOD_MICROS)).isEqualTo(1035);
  }
}
