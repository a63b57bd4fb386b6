package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StatementTimerTest {
  @Test
  void timeoutNeverExpiresEarlyAfterAFractionOfAMillisecondWasUsed() {
    List<Long> delayNanos = new ArrayList<>();
    try (ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(1) {
          @Override
          public ScheduledFuture<?> schedule(Runnable command, long delay, TimeUnit unit) {
            delayNanos.add(unit.toNanos(delay));
            return super.schedule(() -> {}, 0, unit);
          }
        }) {
      new Cancellation(timer).runStatement(Duration.ofMillis(2), Duration.ofNanos(1), () -> {});
    }
    assertThat(delayNanos).containsExactly(1_999_999L);
  }
}
