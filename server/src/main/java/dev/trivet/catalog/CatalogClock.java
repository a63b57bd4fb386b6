package dev.trivet.catalog;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * The source of commit times, in microseconds since 1970-01-01 UTC. They never decrease, and decide
 * what expires, so one wrong reading would have a permanent effect.
 */
public interface CatalogClock {
  /**
   * Throws unless the local clock may give the time of a transaction or of a read of the past. It
   * may have to ask other nodes.
   */
  void checkLocalClock();

  /**
   * Returns the local time, or that of the other nodes if it is far earlier. Returns nothing while
   * no comparison has been possible. Does not block.
   */
  OptionalLong findCommitMicros();

  /**
   * Returns by how much the clock of another coordinator that may commit was ahead of the local one
   * at its last sample, or 0. Does not block.
   */
  default long getMaxPeerLeadMicros() {
    return 0;
  }

  /** Renews the samples of {@link #getMaxPeerLeadMicros}. Waits only briefly for a silent node. */
  default void samplePeerClocks() {}

  /** Returns the time from which retention periods count back. If in doubt, it is too early. */
  long getRetentionMicros();

  /**
   * Like {@link #getRetentionMicros()}, but ignores a forward step of all clocks until {@code
   * period} has really passed, so that the step shortens no retention of that length.
   */
  default long getRetentionMicros(Duration period) {
    return getRetentionMicros();
  }

  /**
   * Like {@link #getRetentionMicros(Duration)}, but also ignores what may be a step from before the
   * start of this process, by the commit times in {@code retention}.
   */
  default long getRetentionMicros(Duration period, Retention retention) {
    return getRetentionMicros(period);
  }
}
