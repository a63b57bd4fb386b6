package dev.trivet.node;

import dev.trivet.io.Clock;
import dev.trivet.io.control.NodeResource;
import dev.trivet.io.cpu.SuspensionDetector;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Notices a change of a worker's slowed resources between heartbeats, which can be seconds apart.
 */
final class SlowdownMonitor implements AutoCloseable {
  private static final long MEAN_SLEEP_MILLIS = 1000;
  private static final long MEAN_SLEEP_MILLIS_AFTER_SUSPENSION = 150;
  private static final Duration MIN_PROBE_INTERVAL = Duration.ofSeconds(5);

  private final RateService rates;
  private final Runnable onChange;
  private final Clock clock = Clock.getSystemClock();
  private final SuspensionDetector suspensions = new SuspensionDetector();
  private final PeriodicTask checks =
      new PeriodicTask("slowdown-monitor", Duration.ZERO, this::checkRates);
  private Set<NodeResource> slowedResources = Set.of();
  private long nextProbeNanos = clock.getNanoTime();

  SlowdownMonitor(RateService rates, Runnable onChange) {
    this.rates = rates;
    this.onChange = onChange;
    checks.start();
  }

  @Override
  public void close() {
    checks.close();
  }

  private void checkRates() {
    long meanMillis =
        suspensions.wasRecentlySuspended() ? MEAN_SLEEP_MILLIS_AFTER_SUSPENSION : MEAN_SLEEP_MILLIS;
    // A fixed duration could match the period of the suspensions, and never end during one.
    Duration duration =
        Duration.ofMillis(ThreadLocalRandom.current().nextLong(meanMillis / 2, 3 * meanMillis / 2));
    long deadlineNanos = clock.getNanoTime() + duration.toNanos();
    clock.sleep(duration);
    suspensions.recordTimer(clock.getNanoTime() - deadlineNanos);
    if (suspensions.isOftenSuspended() && deadlineNanos - nextProbeNanos >= 0) {
      nextProbeNanos = deadlineNanos + MIN_PROBE_INTERVAL.toNanos();
      rates.recalibrateRunTime();
    }
    Set<NodeResource> previous = slowedResources;
    slowedResources = rates.findSlowedResources();
    if (!slowedResources.equals(previous)) {
      onChange.run();
    }
  }
}
