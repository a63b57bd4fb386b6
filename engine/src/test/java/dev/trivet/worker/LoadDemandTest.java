package dev.trivet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.ManualClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoadDemandTest {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  private final ManualClock clock = new ManualClock();
  private final LoadDemand demand = new LoadDemand(clock, IDLE_TIMEOUT);

  @Test
  void consecutiveWritesProlongTheDemand() {
    demand.recordPreemption();
    for (int write = 0; write < 3; write++) {
      clock.advance(IDLE_TIMEOUT.minusNanos(1));
      assertThat(demand.isActive()).isTrue();
      demand.beginWrite();
      clock.advance(IDLE_TIMEOUT.multipliedBy(2));
      assertThat(demand.isActive()).isTrue();
      demand.endWrite();
    }
    clock.advance(IDLE_TIMEOUT);
    assertThat(demand.isActive()).isFalse();
  }

  @Test
  void aWriteWithoutARecentPreemptionIsNoDemand() {
    demand.beginWrite();
    assertThat(demand.isActive()).isFalse();
    demand.endWrite();

    demand.recordPreemption();
    clock.advance(IDLE_TIMEOUT);
    demand.beginWrite();
    assertThat(demand.isActive()).isFalse();
  }
}
