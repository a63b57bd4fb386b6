package dev.trivet.coordinator.membership;

import static dev.trivet.coordinator.membership.PingTracker.MIN_TIMEOUT_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PingTrackerTest {
  private final PingTracker pings = new PingTracker();

  @Test
  void loneSilentWorkerStallsOnceUntilItAnswers() {
    pings.tryStartPing("a");
    assertThat(advanceTicks(MIN_TIMEOUT_TICKS - 1)).isEmpty();
    assertThat(advanceTicks(10)).containsExactly("a");
    assertThat(pings.isStalled("a")).isTrue();
    pings.endPing("a");
    assertThat(pings.isStalled("a")).isFalse();
    assertThat(pings.getStallCount()).isOne();
  }

  @Test
  void nothingStallsWhileSeveralWorkersAreSlow() {
    pings.tryStartPing("a");
    pings.tryStartPing("b");
    assertThat(advanceTicks(100)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 22})
  void earlierPauseDoesNotRaiseTheTimeout(int pauseTicks) {
    pings.tryStartPing("a");
    advanceTicks(pauseTicks);
    pings.endPing("a");
    pings.tryStartPing("b");
    assertThat(advanceTicks(MIN_TIMEOUT_TICKS - 1)).isEmpty();
    assertThat(advanceTicks(1)).containsExactly("b");
  }

  @ParameterizedTest
  @CsvSource({"0, 12", "24, 8"})
  void commonDelayRaisesTheTimeoutUntilItDecays(int idleTicks, int expectedTimeoutTicks) {
    List.of("a", "b").forEach(pings::tryStartPing);
    advanceTicks(16);
    List.of("a", "b").forEach(pings::endPing);
    IntStream.range(0, idleTicks).forEach(_ -> pings.decayDelays());
    pings.tryStartPing("c");
    assertThat(advanceTicks(expectedTimeoutTicks - 1)).isEmpty();
    assertThat(advanceTicks(1)).containsExactly("c");
  }

  @Test
  void eachLongStallIsReportedOnce() {
    for (int index = 0; index < 2; index++) {
      pings.tryStartPing("a");
      advanceTicks(PingTracker.LONG_STALL_TICKS - 1);
      assertThat(pings.pollLongStall()).isEmpty();
      advanceTicks(1);
      assertThat(pings.pollLongStall()).contains("a");
      advanceTicks(1);
      assertThat(pings.pollLongStall()).isEmpty();
      pings.endPing("a");
    }
  }

  private List<String> advanceTicks(int tickCount) {
    return IntStream.range(0, tickCount)
        .boxed()
        .flatMap(_ -> pings.advanceTick().stream())
        .toList();
  }
}
