package dev.trivet.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenBucketTest {
  private static final long RATE = 9_600_000;

  private final ManualClock clock = new ManualClock();
  private final TokenBucket bucket = new Link(clock, RATE).getSendBucket();
  private final IoAccount account = new IoAccount();
  private long completedBytes;

  @ParameterizedTest
  @ValueSource(ints = {100, 4096, 100_000})
  void deliversItsRateForAnyRequestSize(int requestBytes) {
    submitRequests(2 * RATE / requestBytes, requestBytes);
    clock.advance(Duration.ofSeconds(1));
    assertThat(completedBytes).isCloseTo(RATE, withinPercentage(5));
  }

  @Test
  void lateTimersCostNoThroughput() {
    submitRequests(2 * RATE / 4096, 4096);
    for (int i = 0; i < 4; i++) {
      clock.jump(Duration.ofMillis(250));
    }
    assertThat(completedBytes).isCloseTo(RATE, withinPercentage(5));
  }

  @Test
  void idleTimeEarnsAtMostTwentyMillisecondsOfBurst() {
    clock.advance(Duration.ofHours(1));
    submitRequests(1000, 960);
    assertThat(completedBytes).isEqualTo(RATE / 50);
  }

  @Test
  void servesTheMoreUrgentAccountFirst() {
    List<String> order = new ArrayList<>();
    IoAccount background = new IoAccount();
    background.setPrioritySeconds(10);
    submitRequests(1, RATE);
    bucket.submit(background, 1000, null, () -> order.add("background"));
    clock.advance(Duration.ofMillis(100));
    bucket.submit(account, 1000, null, () -> order.add("urgent"));
    clock.advance(Duration.ofSeconds(2));
    assertThat(order).containsExactly("urgent", "background");
  }

  @Test
  void aLowPriorityRequestIsServedOnceItHasWaitedItsPriority() {
    IoAccount background = new IoAccount();
    background.setPrioritySeconds(1);
    submitRequests(1, RATE / 5);
    bucket.submit(background, 1000, null, () -> {});
    for (int i = 0; i < 15; i++) {
      submitRequests(1, RATE / 10);
      clock.advance(Duration.ofMillis(100));
    }
    assertThat(background.getSentBytes()).isEqualTo(1000);
  }

  @Test
  void rateAndSwitchChangeWhileRequestsAreQueued() {
    submitRequests(10_000, 4096);
    bucket.setRate(RATE * 2);
    clock.advance(Duration.ofSeconds(1));
    assertThat(completedBytes).isCloseTo(RATE * 2, withinPercentage(5));
    bucket.setEnabled(false);
    clock.advance(Duration.ofMillis(10));
    assertThat(completedBytes).isEqualTo(10_000 * 4096L);
  }

  private void submitRequests(long count, long requestBytes) {
    for (long i = 0; i < count; i++) {
      bucket.submit(account, requestBytes, null, () -> completedBytes += requestBytes);
    }
  }
}
