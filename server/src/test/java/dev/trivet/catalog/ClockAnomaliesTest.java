package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.TableHistory.TimeRange;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClockAnomaliesTest {
  private static final long HOUR = TimeUnit.HOURS.toMicros(1);
  private static final long DAY = 24 * HOUR;

  @Test
  void gapBeforeAStartCountsForOnePeriod() {
    ClockAnomalies anomalies = ClockAnomalies.NONE.addEntry(DAY, 100 * DAY);

    assertThat(anomalies.sumUnobservedGaps(100 * DAY, 100 * DAY, 101 * DAY - 1, DAY))
        .isEqualTo(99 * DAY);
    assertThat(anomalies.sumUnobservedGaps(100 * DAY, 100 * DAY, 101 * DAY, DAY)).isZero();
  }

  @Test
  void gapCountsBeforeItsEntryAndNotIfTheProcessHasObservedIt() {
    assertThat(ClockAnomalies.NONE.sumUnobservedGaps(DAY, 100 * DAY, 100 * DAY, DAY))
        .isEqualTo(99 * DAY);
    assertThat(
            ClockAnomalies.NONE
                .addEntry(DAY, 100 * DAY)
                .sumUnobservedGaps(100 * DAY, DAY, 100 * DAY, DAY))
        .isZero();
  }

  @Test
  void nightlyStopsDelayTheExpiryByOneNight() {
    ClockAnomalies anomalies = ClockAnomalies.NONE;
    for (int day = 1; day <= 2000; day++) {
      anomalies = anomalies.addEntry(day * DAY - 16 * HOUR, day * DAY);
    }

    assertThat(anomalies.gaps()).hasSize(1024);
    assertThat(anomalies.sumUnobservedGaps(2000 * DAY, 2000 * DAY, 2000 * DAY + HOUR, DAY))
        .isEqualTo(16 * HOUR);
  }

  /** Bug 3621. */
  @Test
  void onlyTheLastTwoStopsOfOverOnePeriodDelayTheExpiry() {
    ClockAnomalies anomalies = ClockAnomalies.NONE;
    for (long week = 1; week <= 4; week++) {
      anomalies = anomalies.addEntry((week - 1) * 7 * DAY + HOUR, week * 7 * DAY);
    }

    assertThat(anomalies.sumUnobservedGaps(28 * DAY, 28 * DAY, 28 * DAY, DAY))
        .isEqualTo(2 * (7 * DAY - HOUR));
  }

  @Test
  void futureRangeGrowsUntilAnEntryGetsTheTimeOfItsClock() {
    ClockAnomalies anomalies =
        ClockAnomalies.NONE
            .addFutureRange(new TimeRange(10, 100))
            .addEntry(100, 20)
            .addEntry(101, 0)
            .addEntry(102, 200)
            .addEntry(200, 199);

    assertThat(anomalies.futureRanges()).containsExactly(new TimeRange(10, 102));
    assertThat(anomalies.releaseUntil(102)).isEqualTo(anomalies);
    assertThat(anomalies.releaseUntil(103)).isEqualTo(ClockAnomalies.NONE);
  }
}
