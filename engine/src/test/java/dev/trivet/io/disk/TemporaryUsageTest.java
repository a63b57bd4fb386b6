package dev.trivet.io.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.ManualClock;
import org.junit.jupiter.api.Test;

class TemporaryUsageTest {
  @Test
  void deletedBytesStayInThePeakForOneToTwoIntervals() {
    ManualClock clock = new ManualClock();
    TemporaryUsage usage = new TemporaryUsage(clock);
    usage.addBytes(100);
    clock.advance(TemporaryUsage.PEAK_INTERVAL.multipliedBy(10));
    usage.addBytes(-70);
    assertThat(usage.getUsedBytes()).isEqualTo(30);

    clock.advance(TemporaryUsage.PEAK_INTERVAL);
    assertThat(usage.getRecentPeakBytes()).isEqualTo(100);
    clock.advance(TemporaryUsage.PEAK_INTERVAL);
    assertThat(usage.getRecentPeakBytes()).isEqualTo(30);
  }
}
