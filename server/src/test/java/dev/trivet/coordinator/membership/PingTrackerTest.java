package dev.trivet.coordinator.membership;

import static dev.trivet.coordinator.membership.PingTracker.MIN_TIMEOUT_TICKS;
import static dev.trivet.coordinator.membership.PingTracker.OUTLIER_HALF_LIFE_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PingTrackerTest {
  private final PingTracker pings = new PingTracker();

  @Test
  void loneSilentWorkerStallsOnceUntilItAnswers() {
    advanceTicks(3 * OUTLIER_HALF_LIFE_TICKS);
    pings.tryStartPing("a");
    assertThat(advanceTicks(MIN_TIMEOUT_TICKS - 1)).isEmpty();
    assertThat(advanceTicks(10)).containsExactly("a");
    assertThat(pings.isStalled("a")).isTrue();
    pings.endPing("a", true);
    assertThat(pings.isStalled("a")).isFalse();
    assertThat(pings.getStallCount()).isOne();
  }

  @Test
  void nothingStallsWhileSeveralWorkersAreSlow() {
    advanceTicks(3 * OUTLIER_HALF_LIFE_TICKS);
    pings.tryStartPing("a");
    pings.tryStartPing("b");
    assertThat(advanceTicks(100)).isEmpty();
  }

  @Test
  void slowReplyRaisesTheTimeout() {
    advanceTicks(3 * OUTLIER_HALF_LIFE_TICKS);
    pings.tryStartPing("a");
    advanceTicks(5);
    pings.endPing("a", true);
    pings.tryStartPing("b");
    assertThat(advanceTicks(9)).isEmpty();
    assertThat(advanceTicks(1)).containsExactly("b");
  }

  @Test
  void longPauseRaisesTheTimeoutOnlyToItsMaximum() {
    pings.tryStartPing("a");
    advanceTicks(22);
    pings.endPing("a", true);
    pings.tryStartPing("b");
    assertThat(advanceTicks(15)).isEmpty();
    assertThat(advanceTicks(1)).containsExactly("b");
  }

  @Test
  void outliersDecayWhileNoQueryRuns() {
    IntStream.range(0, OUTLIER_HALF_LIFE_TICKS).forEach(_ -> pings.decayDelays());
    pings.tryStartPing("a");
    assertThat(advanceTicks(MIN_TIMEOUT_TICKS)).containsExactly("a");
  }

  @Test
  void timeoutStartsAboveItsMinimum() {
    pings.tryStartPing("a");
    assertThat(advanceTicks(PingTracker.INITIAL_TIMEOUT_TICKS - 1)).isEmpty();
  }

  private List<String> advanceTicks(int tickCount) {
    return IntStream.range(0, tickCount)
        .boxed()
        .flatMap(_ -> pings.advanceTick().stream())
        .toList();
  }
}
