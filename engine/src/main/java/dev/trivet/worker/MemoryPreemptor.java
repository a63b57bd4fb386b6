package dev.trivet.worker;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.MemoryPool;
import dev.trivet.io.Futures;
import dev.trivet.io.Wait;
import dev.trivet.node.QueryPriority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends the attempt whose memory a load or a much shorter query needs, so that it runs again with
 * less. An operator spills only while it grows, so a finished hash table would keep its memory
 * until its probe ends.
 */
final class MemoryPreemptor {
  /** Ends an attempt, whose query continues with {@link #grantBytes} on each worker. */
  static final class PreemptionException extends TrivetException {
    final long grantBytes;

    private PreemptionException(long grantBytes) {
      super(
          SqlState.OUT_OF_MEMORY,
          "another statement needs the query's memory beyond " + grantBytes + " bytes");
      this.grantBytes = grantBytes;
    }
  }

  /** A running attempt, which {@code failAction} ends. */
  record Attempt(
      long queryId,
      Supplier<QueryPriority> priority,
      MemoryPool grant,
      Consumer<TrivetException> failAction) {
    /** Returns the memory that the attempt may hold without being preempted. */
    double getExemptBytes() {
      return grant.getLimitBytes() * MemoryPool.MIN_AWAITED_FRACTION;
    }
  }

  final LoadDemand loadDemand;

  private final Duration waitTimeout;
  private final List<Attempt> attempts = new ArrayList<>();

  /** The grant of a preempted attempt that has yet to release its memory. */
  private @Nullable MemoryPool preemptedGrant;

  private CompletableFuture<Void> release = CompletableFuture.completedFuture(null);
  private long lastReleaseNanos = System.nanoTime();

  MemoryPreemptor(Duration waitTimeout, LoadDemand loadDemand) {
    this.loadDemand = loadDemand;
    this.waitTimeout = waitTimeout;
  }

  synchronized void addAttempt(Attempt attempt) {
    attempts.add(attempt);
  }

  synchronized void removeAttempt(MemoryPool grant) {
    attempts.removeIf(attempt -> attempt.grant.equals(grant));
    if (grant.equals(preemptedGrant)) {
      preemptedGrant = null;
      lastReleaseNanos = System.nanoTime();
      release.complete(null);
    }
  }

  /** Ends the largest attempt if a load has waited for the timeout since the last one ended. */
  synchronized void reportWait(long waitNanos) {
    if (preemptedGrant != null
        || Math.min(waitNanos, System.nanoTime() - lastReleaseNanos) < waitTimeout.toNanos()) {
      return;
    }
    preemptLargest(attempts.stream());
    if (preemptedGrant != null) {
      loadDemand.recordPreemption();
    }
  }

  /**
   * Ends the largest attempt that a query with {@code priority} may preempt, unless one is ending
   * already, and waits until its memory is free. Returns false if none holds enough.
   */
  boolean tryPreemptFor(QueryPriority priority) {
    CompletableFuture<Void> awaitedRelease;
    synchronized (this) {
      List<Attempt> candidates =
          attempts.stream()
              .filter(attempt -> priority.mayPreempt(attempt.queryId, attempt.priority.get()))
              .filter(
                  attempt ->
                      attempt.grant.getUsedSpillableBytes() > attempt.getExemptBytes()
                          || attempt.grant.equals(preemptedGrant))
              .toList();
      if (preemptedGrant == null) {
        preemptLargest(candidates.stream());
      }
      if (candidates.isEmpty() || preemptedGrant == null) {
        return false;
      }
      awaitedRelease = release.copy();
    }
    Futures.await(awaitedRelease, Wait.MEMORY);
    return true;
  }

  /** Each preemption at least halves a query's grant, so it has at most three. */
  private void preemptLargest(Stream<Attempt> candidates) {
    candidates
        .max(Comparator.comparingLong(attempt -> attempt.grant.getUsedSpillableBytes()))
        .ifPresent(
            attempt -> {
              long usedBytes = attempt.grant.getUsedSpillableBytes();
              if (usedBytes > attempt.getExemptBytes()) {
                preemptedGrant = attempt.grant;
                release = new CompletableFuture<>();
                attempt.failAction.accept(new PreemptionException(usedBytes / 2));
              }
            });
  }
}
