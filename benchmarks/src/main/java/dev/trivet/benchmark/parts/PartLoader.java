package dev.trivet.benchmark.parts;

import dev.trivet.benchmark.parts.PartQueue.Claim;
import dev.trivet.benchmark.parts.PartQueue.State;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One machine's share of a load. It takes unclaimed parts until none is left, and then repeats
 * those that take too long elsewhere. It returns once every part is finished.
 */
public final class PartLoader {
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 12;

  /** An upper bound for a part's time that needs no measurement. */
  private static final double MAX_NANOS_PER_ROW = 1000;

  private final PartQueue queue;
  private final int threadCount;
  private final Duration minTakeoverTimeout;
  private final Duration pollInterval;
  private final PrintWriter output;

  /** A claim is for one of this many parts at the head of the queue. Each collision doubles it. */
  private int claimWindow = 4;

  private long longestPartNanos;
  private long largestPartRowCount;

  /** No claim that is younger than {@code minTakeoverTimeout} is taken over. */
  public PartLoader(
      PartPlan plan, int threadCount, Duration minTakeoverTimeout, PrintWriter output) {
    this(new PartQueue(plan.getUrl(), plan.listParts()), threadCount, minTakeoverTimeout, output);
  }

  PartLoader(PartQueue queue, int threadCount, Duration minTakeoverTimeout, PrintWriter output) {
    this.queue = queue;
    this.threadCount = threadCount;
    this.minTakeoverTimeout = minTakeoverTimeout;
    this.output = output;
    pollInterval = Collections.min(List.of(MAX_POLL_INTERVAL, minTakeoverTimeout.dividedBy(4)));
  }

  /** Repeats a step that fails, since a worker or a coordinator may fail during the load. */
  public void loadParts() throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    Part claimed = null;
    int failureCount = 0;
    while (true) {
      try {
        State state = queue.fetchState();
        if (state.pendingParts().isEmpty()) {
          break;
        }
        if (claimed == null || !state.pendingParts().contains(claimed)) {
          claimed = claimNextPart(state);
        }
        if (claimed != null) {
          runPart(claimed);
        }
        failureCount = 0;
      } catch (SQLException | TrivetException error) {
        if (++failureCount == MAX_CONSECUTIVE_FAILURE_COUNT || Thread.interrupted()) {
          throw error;
        }
        output.printf("retrying after an error: %s%n", error.getMessage()).flush();
        Thread.sleep(pollInterval);
      }
    }
    output.printf(
        "all %d parts are finished: %.1f s%n",
        queue.parts().size(), (System.nanoTime() - startNanos) / 1e9);
  }

  /** Returns null if another machine was faster, or after a pause if no part is available. */
  private @Nullable Part claimNextPart(State state) throws InterruptedException {
    List<Part> available = selectParts(state, part -> state.getClaim(part).equals(Claim.NONE));
    if (available.isEmpty()) {
      available = selectParts(state, part -> isOverdue(part, state.getClaim(part)));
    }
    if (available.isEmpty()) {
      Thread.sleep(pollInterval);
      return null;
    }
    Part part = available.get(ThreadLocalRandom.current().nextInt(available.size()));
    if (queue.claimPart(part, state.getClaim(part))) {
      claimWindow = Math.max(4, claimWindow / 2);
      return part;
    }
    claimWindow = Math.min(2 * claimWindow, queue.parts().size());
    return null;
  }

  private List<Part> selectParts(State state, Predicate<Part> condition) {
    return state.pendingParts().stream().filter(condition).limit(claimWindow).toList();
  }

  /** Each further attempt gets more time, so that a slow cluster is not flooded with copies. */
  private boolean isOverdue(Part part, Claim claim) {
    double timeoutNanos = MAX_NANOS_PER_ROW * part.rowCount();
    if (2 * largestPartRowCount >= part.rowCount()) {
      timeoutNanos = 1.5 * longestPartNanos;
    }
    return claim.age().toNanos()
        > claim.attemptCount() * Math.max((double) minTakeoverTimeout.toNanos(), timeoutNanos);
  }

  /** Abandons the part if another machine finishes it meanwhile. */
  private void runPart(Part part) throws InterruptedException {
    long startNanos = System.nanoTime();
    FutureTask<Boolean> task =
        new FutureTask<>(() -> part.action().commitLoad(part.getLabel(), threadCount));
    Thread.ofPlatform().daemon().name(part.name()).start(task);
    boolean isOwnCommit;
    try {
      isOwnCommit = awaitCommit(part, task);
    } finally {
      task.cancel(true);
    }
    long elapsedNanos = System.nanoTime() - startNanos;
    if (isOwnCommit) {
      longestPartNanos = Math.max(longestPartNanos, elapsedNanos);
      largestPartRowCount = Math.max(largestPartRowCount, part.rowCount());
    }
    output.printf(
        "%tT %s: %s after %.1f s%n",
        LocalTime.now(ZoneOffset.UTC),
        part.name(),
        isOwnCommit ? "committed" : "finished by another machine",
        elapsedNanos / 1e9);
    output.flush();
  }

  private boolean awaitCommit(Part part, Future<Boolean> task) throws InterruptedException {
    // The label may be this machine's own, whose acknowledgment arrives within one more interval.
    for (boolean wasFinished = false; ; wasFinished = isKnownToBeFinished(part)) {
      try {
        return task.get(pollInterval.toNanos(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException _) {
        return Futures.await(task);
      } catch (TimeoutException _) {
        if (wasFinished) {
          return false;
        }
      }
    }
  }

  /** A failed poll is no reason to give up a running load. */
  private boolean isKnownToBeFinished(Part part) {
    try {
      return queue.isFinished(part);
    } catch (SQLException | TrivetException _) {
      return false;
    }
  }
}
