package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SilenceTimerTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final SilenceTimer timer =
      new SilenceTimer(nowNanos::get, Duration.ofSeconds(5), Duration.ofSeconds(60));

  @ParameterizedTest
  @ValueSource(ints = {59, 600})
  void aPauseOfTheLeaderDoesNotCountAsSilence(int pauseSeconds) {
    assertThat(failPolls(10, 1)).isFalse();
    assertThat(failPolls(1, pauseSeconds)).isFalse();
    assertThat(failPolls(60, 1)).isTrue();
  }

  @Test
  void aReplyEndsTheSilence() {
    assertThat(failPolls(21, 3)).isTrue();
    timer.recordReply("follower");
    assertThat(failPolls(20, 3)).isFalse();
  }

  private boolean failPolls(int pollCount, int intervalSeconds) {
    boolean hasExpired = false;
    for (int i = 0; i < pollCount; i++) {
      nowNanos.addAndGet(Duration.ofSeconds(intervalSeconds).toNanos());
      hasExpired = timer.recordFailure("follower");
    }
    return hasExpired;
  }
}
