package dev.trivet.io.network;

import dev.trivet.io.Clock;
import dev.trivet.io.scheduling.IoAccount;
import org.jspecify.annotations.Nullable;

/**
 * Holds back one connection's data while a more urgent query runs on a saturated link. Priorities
 * do not apply in sockets and switches, and a query waits in their queues at each of its steps.
 * They stay empty only if the link is sent less than it carries. Used only on the event loop.
 */
final class SendPacer {
  /** Covers the error of the measured rate. */
  private static final double MAX_RATE_FRACTION = 0.85;

  /** The paced rate rises from 0 in this time, so that the queues drain first. */
  private static final double RAMP_SECONDS = 0.25;

  /** Lets a late timer catch up. */
  private static final double BURST_SECONDS = 0.004;

  private final Link link;
  private final Clock clock;
  private @Nullable IoAccount pacedAccount;
  private long pacedSinceNanos;
  private long creditNanos;
  private double creditBytes;

  SendPacer(Link link) {
    this.link = link;
    clock = link.getClock();
  }

  /** Returns whether a frame of {@code account} must wait. */
  boolean mustDelay(IoAccount account) {
    BacklogMeter meter = link.getBacklogMeter();
    if (!meter.wasRecentlySaturated() || !link.isOutranked(account)) {
      pacedAccount = account == pacedAccount ? null : pacedAccount;
      return false;
    }
    if (pacedAccount == null || clock.getSecondsSince(creditNanos) > RAMP_SECONDS) {
      pacedSinceNanos = clock.getNanoTime();
      creditBytes = -link.getSocketBufferBytes();
    }
    pacedAccount = account;
    double fraction =
        MAX_RATE_FRACTION * Math.min(1, clock.getSecondsSince(pacedSinceNanos) / RAMP_SECONDS);
    double bytesPerSecond =
        fraction * link.getMeasuredRate() / Math.max(1, meter.getBacklogCount());
    creditBytes =
        Math.min(
            creditBytes + bytesPerSecond * clock.getSecondsSince(creditNanos),
            bytesPerSecond * BURST_SECONDS);
    creditNanos = clock.getNanoTime();
    if (creditBytes > 0) {
      return false;
    }
    meter.discardPeriod();
    return true;
  }

  void recordWrite(long bytes) {
    creditBytes -= bytes;
  }
}
