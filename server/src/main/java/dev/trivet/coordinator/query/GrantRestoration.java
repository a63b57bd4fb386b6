package dev.trivet.coordinator.query;

import java.util.function.BooleanSupplier;

/**
 * Decides when a query that another has preempted restarts with all of its memory. With a fraction
 * of its planned memory, it may spill for many times its predicted time.
 */
final class GrantRestoration {
  private final BooleanSupplier isMemoryAvailable;

  /** Of the predicted time. It grows, so that a query which is preempted repeatedly still ends. */
  private double delayFraction;

  private boolean isPending;

  GrantRestoration(BooleanSupplier isMemoryAvailable) {
    this.isMemoryAvailable = isMemoryAvailable;
  }

  /** No coordinator knows when a load no longer needs memory, so its preemption is final. */
  void recordPreemption(boolean isByQuery) {
    isPending = isByQuery;
  }

  /** Returns whether an attempt that has run for {@code runningSeconds} is to be replaced now. */
  boolean tryRestoreGrant(double runningSeconds, double predictedSeconds) {
    if (!isPending
        || runningSeconds < delayFraction * predictedSeconds
        || !isMemoryAvailable.getAsBoolean()) {
      return false;
    }
    isPending = false;
    delayFraction = 2 * delayFraction + 0.25;
    return true;
  }
}
