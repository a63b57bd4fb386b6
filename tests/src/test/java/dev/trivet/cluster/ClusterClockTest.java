package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.coordinator.membership.ClusterClock;
import dev.trivet.io.Clock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest extends LoadFixture {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private record SkewedClock(AtomicLong skewMillis) implements Clock {
    @Override
    public long getNanoTime() {
      return System.nanoTime();
    }

    @Override
    public long getEpochMillis() {
      return System.currentTimeMillis() + skewMillis.get();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      Clock.getSystemClock().schedule(delayNanos, task);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void mostPeersOverruleTheLocalClock(int peerCount) {
    startCluster(InProcessOptions.ofWorkers(peerCount));
    AtomicLong skewMillis = new AtomicLong(48 * HOUR_MILLIS);
    try (ClusterClock clock = createClock(skewMillis, cluster.getWorkerIds())) {
      InProcessCluster.waitUntil("the peers have answered", () -> isCorrect(clock));
      for (long hours : new long[] {-48, 0, 10_000}) {
        skewMillis.set(hours * HOUR_MILLIS);
        assertThat(isCorrect(clock)).as("a skew of %d hours", hours).isTrue();
      }
    }
    try (ClusterClock clock = createClock(skewMillis, List.of("worker-0"))) {
      assertThat(isCorrect(clock)).as("one peer is no majority").isFalse();
    }
  }

  private ClusterClock createClock(AtomicLong skewMillis, List<String> peerIds) {
    return new ClusterClock(
        cluster.getNode(COORDINATOR).getTransport(), new SkewedClock(skewMillis), peerIds::stream);
  }

  private static boolean isCorrect(Clock clock) {
    return Math.abs(clock.getEpochMillis() - System.currentTimeMillis()) < HOUR_MILLIS;
  }
}
