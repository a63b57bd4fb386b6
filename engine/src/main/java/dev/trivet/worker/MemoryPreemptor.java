package dev.trivet.worker;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.MemoryPool;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends the attempt whose memory keeps a load waiting, so that it runs again with less. An operator
 * spills only while it grows, so a finished hash table would keep its memory until its probe ends.
 */
final class MemoryPreemptor {
  /** Ends an attempt, whose query continues with {@link #grantBytes} on each worker. */
  static final class PreemptionException extends TrivetException {
    final long grantBytes;

    private PreemptionException(long grantBytes) {
      super(
          SqlState.OUT_OF_MEMORY,
          "a load needs the query's memory beyond " + grantBytes + " bytes");
      this.grantBytes = grantBytes;
    }
  }

  private final Duration waitTimeout;
  private final Map<MemoryPool, Consumer<TrivetException>> failActionsByGrant = new HashMap<>();

  /** The grant of a preempted attempt that has yet to release its memory. */
  private @Nullable MemoryPool preemptedGrant;

  private long lastReleaseNanos = System.nanoTime();

  MemoryPreemptor(Duration waitTimeout) {
    this.waitTimeout = waitTimeout;
  }

  synchronized void addAttempt(MemoryPool grant, Consumer<TrivetException> failAttempt) {
    failActionsByGrant.put(grant, failAttempt);
  }

  synchronized void removeAttempt(MemoryPool grant) {
    failActionsByGrant.remove(grant);
    if (grant.equals(preemptedGrant)) {
      preemptedGrant = null;
      lastReleaseNanos = System.nanoTime();
    }
  }

  /** Ends the largest attempt if a load has waited for the timeout since the last one ended. */
  synchronized void reportWait(long waitNanos) {
    if (preemptedGrant != null
        || Math.min(waitNanos, System.nanoTime() - lastReleaseNanos) < waitTimeout.toNanos()) {
      return;
    }
    failActionsByGrant.entrySet().stream()
        .max(Comparator.comparingLong(attempt -> attempt.getKey().getUsedSpillableBytes()))
        .ifPresent(attempt -> preemptIfLarge(attempt.getKey(), attempt.getValue()));
  }

  /** Each preemption at least halves a query's grant, so it has at most three. */
  private void preemptIfLarge(MemoryPool grant, Consumer<TrivetException> failAttempt) {
    long usedBytes = grant.getUsedSpillableBytes();
    if (usedBytes > grant.getLimitBytes() * MemoryPool.MIN_AWAITED_FRACTION) {
      preemptedGrant = grant;
      failAttempt.accept(new PreemptionException(usedBytes / 2));
    }
  }
}
