package dev.trivet.coordinator.query;

import java.util.function.BooleanSupplier;

/**
 * Decides when a preempted query restarts with all of its memory. With a fraction of its planned
 * memory, it may spill for many times its predicted time.
 */
final class GrantRestoration {
  private final BooleanSupplier isMemoryAvailable;

  /** Of the predicted time. It grows, so that a query which is preempted repeatedly still ends. */
  private double delayFraction;

  private boolean isPending;

  GrantRestoration(BooleanSupplier isMemoryAvailable) {
    this.isMemoryAvailable = isMemoryAvailable;
  }

  void recordPreemption() {
    isPending = true;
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
