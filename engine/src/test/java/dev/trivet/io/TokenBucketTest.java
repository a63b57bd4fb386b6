package dev.trivet.io;

import static dev.trivet.io.Priority.ServiceClass.RANKED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.trivet.io.network.Link;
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

  @ParameterizedTest
  @ValueSource(ints = {100, 100_000})
  void completesNoRequestBeyondMaxTotalBytes(int requestBytes) {
    bucket.setMaxTotalBytes(5L * requestBytes);
    submitRequests(6, requestBytes);
    clock.jump(Duration.ofSeconds(1));
    clock.advance(Duration.ofSeconds(1));
    assertThat(completedBytes).isEqualTo(5L * requestBytes);

    bucket.setMaxTotalBytes(Long.MAX_VALUE);
    clock.advance(Duration.ofSeconds(1));
    assertThat(completedBytes).isEqualTo(6L * requestBytes);
  }

  @Test
  void aLowerRankInterruptsALongRequest() {
    List<String> order = new ArrayList<>();
    IoAccount first = createAccount(new Priority(RANKED, 1));
    IoAccount second = createAccount(new Priority(RANKED, 2));
    bucket.submit(second, RATE, () -> order.add("long"));
    bucket.submit(second, 1000, () -> order.add("after long"));
    clock.advance(Duration.ofMillis(100));
    bucket.submit(first, 1000, () -> order.add("urgent"));
    clock.advance(Duration.ofMillis(40));
    assertThat(order).containsExactly("urgent");
    clock.advance(Duration.ofSeconds(1));
    assertThat(order).containsExactly("urgent", "long", "after long");
    assertThat(second.getSentBytes()).isEqualTo(RATE + 1000);
  }

  @Test
  void backgroundClassesGetTheirSharesOfABusyDevice() {
    assertShares(
        List.of(
            Priority.LOAD,
            Priority.LOAD,
            Priority.MAINTENANCE,
            new Priority(RANKED, 2),
            new Priority(RANKED, 1)),
        List.of(1.0 / 13, 1.0 / 13, 4.0 / 13, 0.0, 7.0 / 13));
  }

  @Test
  void backgroundWorkUsesAnIdleDeviceFully() {
    assertShares(List.of(Priority.MAINTENANCE), List.of(1.0));
  }

  @Test
  void fairAccountsGetEqualShares() {
    assertShares(List.of(Priority.FAIR, Priority.FAIR), List.of(0.5, 0.5));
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

  private void assertShares(List<Priority> priorities, List<Double> expectedShares) {
    List<IoAccount> accounts = priorities.stream().map(TokenBucketTest::createAccount).toList();
    accounts.forEach(competitor -> bucket.submit(competitor, 20 * RATE, () -> {}));
    clock.advance(Duration.ofSeconds(10));
    for (int i = 0; i < accounts.size(); i++) {
      assertThat(accounts.get(i).getSentBytes() / (10.0 * RATE))
          .isCloseTo(expectedShares.get(i), within(0.01));
    }
  }

  private static IoAccount createAccount(Priority priority) {
    IoAccount created = new IoAccount();
    created.setPriority(priority);
    return created;
  }

  private void submitRequests(long count, long requestBytes) {
    for (long i = 0; i < count; i++) {
      bucket.submit(account, requestBytes, () -> completedBytes += requestBytes);
    }
  }
}
