package dev.trivet.coordinator.query;

import static java.util.stream.Collectors.joining;

import dev.trivet.catalog.Placement;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.node.NodeState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Stops the restarts of a query that may be what ends the workers' processes. An exit without a
 * shutdown request counts, until the worker's next process reports that its cause was external.
 *
 * <p>Two exits stop a query only if no other query ran, and one is a confirmed crash. Otherwise it
 * is a suspect. Suspects run one at a time, and the next exit stops the one that runs.
 */
final class CrashCounter {
  /** Workers that fail together, as with their host, cost a query only one run. */
  private static final int MAX_CRASHED_RUN_COUNT = 2;

  /** Long enough for a supervisor to restart a worker. */
  private static final Duration RETURN_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private enum Evidence {
    /** The connection is lost, and a new one was neither made nor refused in time. Not counted. */
    DISCONNECTED,
    /** The process has ended. */
    EXITED,
    /** The next process has reported a cause that may be a statement's. */
    CONFIRMED
  }

  /** A run that a node's failure has ended. */
  private record FailedRun(
      int index, long endNanos, boolean isOnlyQuery, boolean holdsSuspectLock) {}

  /** The possible end of a process that was running the query. */
  private record Crash(WorkerStatus worker, FailedRun run, Evidence evidence) {
    boolean isConfirmed() {
      return evidence == Evidence.CONFIRMED;
    }

    boolean hasExited() {
      return evidence != Evidence.DISCONNECTED;
    }
  }

  private final QueryRunner runner;
  private final Placement placement;
  private final Set<Long> seenIncarnations = new HashSet<>();
  private final List<WorkerStatus> suspects = new ArrayList<>();
  private final List<Crash> crashes = new ArrayList<>();
  private int runCount;
  private boolean holdsSuspectLock;

  CrashCounter(QueryRunner runner, Placement placement) {
    this.placement = placement;
    this.runner = runner;
  }

  /**
   * Records a run that a node's failure has ended.
   *
   * @param unfinishedWorkers those that have not reported the end of their part of the run
   * @param isOnlyQuery whether no other query was running in the cluster
   */
  void recordFailedRun(List<WorkerStatus> unfinishedWorkers, boolean isOnlyQuery) {
    FailedRun run =
        new FailedRun(runCount++, runner.clock.getNanoTime(), isOnlyQuery, holdsSuspectLock);
    for (WorkerStatus worker : unfinishedWorkers) {
      if (seenIncarnations.add(worker.incarnation())) {
        suspects.add(worker);
      }
    }
    List<WorkerStatus> candidates = suspects.stream().filter(worker -> !isSilent(worker)).toList();
    List<WorkerStatus> exitedWorkers = runner.diagnoser.findCrashedWorkers(candidates);
    for (WorkerStatus worker : candidates) {
      boolean hasExited = exitedWorkers.contains(worker);
      if (hasExited || runner.diagnoser.isMissing(worker)) {
        suspects.remove(worker);
        crashes.add(new Crash(worker, run, hasExited ? Evidence.EXITED : Evidence.DISCONNECTED));
      }
    }
  }

  /**
   * Throws if no further run is allowed. May first wait for the exited workers: their reports
   * decide, and a further crash should not find them still down.
   */
  void checkLimit() {
    reviewCrashes();
    if (countRuns(_ -> true) >= MAX_CRASHED_RUN_COUNT && !mayHaveReachedLimit()) {
      repeatUndecidedPings();
    }
    while (mayHaveReachedLimit() && crashes.stream().anyMatch(this::isReturnPending)) {
      runner.clock.sleep(POLL_INTERVAL);
      reviewCrashes();
    }
    if (mayHaveReachedLimit() && !exceedsLimit()) {
      repeatUndecidedPings();
    }
    if (exceedsLimit()) {
      String nodeIds =
          crashes.stream()
              .filter(Crash::hasExited)
              .map(crash -> crash.worker.getNodeId())
              .sorted()
              .collect(joining(", "));
      throw new TrivetException(
          SqlState.SYSTEM_ERROR,
          "the statement is not run again, because the processes of %s crashed while they ran it; see their logs"
              .formatted(nodeIds));
    }
  }

  /** Returns whether the query has become a suspect, and does not hold the suspects' lock yet. */
  boolean needsSuspectLock() {
    return !holdsSuspectLock && countRuns(Crash::hasExited) >= MAX_CRASHED_RUN_COUNT;
  }

  /** Records that the query holds the lock. The exits while it waited do not count. */
  void recordSuspectLock() {
    holdsSuspectLock = true;
    suspects.removeIf(runner.diagnoser::isMissing);
  }

  private boolean exceedsLimit() {
    long exitedRunCount = countRuns(Crash::hasExited);
    if (exitedRunCount < MAX_CRASHED_RUN_COUNT) {
      return false;
    }
    boolean isOnlyCandidate =
        countRuns(crash -> crash.hasExited() && crash.run.isOnlyQuery) >= MAX_CRASHED_RUN_COUNT
            && countRuns(crash -> crash.isConfirmed() && crash.run.isOnlyQuery) > 0;
    boolean hasExitUnderLock =
        exitedRunCount > MAX_CRASHED_RUN_COUNT
            && countRuns(crash -> crash.hasExited() && crash.run.holdsSuspectLock) > 0;
    return isOnlyCandidate || hasExitUnderLock || runner.membership.getUpWorkers().size() <= 1;
  }

  private boolean mayHaveReachedLimit() {
    return countRuns(Crash::hasExited) >= MAX_CRASHED_RUN_COUNT
        || (countRuns(_ -> true) >= MAX_CRASHED_RUN_COUNT && countRuns(Crash::isConfirmed) > 0);
  }

  private boolean isReturnPending(Crash crash) {
    boolean hasReturned =
        crash.isConfirmed()
            && runner
                .membership
                .findWorker(crash.worker.getNodeId())
                .filter(WorkerStatus::isUp)
                .isPresent();
    return !hasReturned
        && runner.clock.getNanoTime() - crash.run.endNanos < RETURN_TIMEOUT.toNanos();
  }

  private long countRuns(Predicate<Crash> isCounted) {
    long count = crashes.stream().filter(isCounted).map(Crash::run).distinct().count();
    return isDomainFailure() ? Math.min(count, 1) : count;
  }

  /**
   * Returns whether the loss of one rack or host, whose workers exit one by one, explains all
   * exits.
   */
  private boolean isDomainFailure() {
    return placement.hasSeveralDomains()
        && crashes.stream().noneMatch(Crash::isConfirmed)
        && placement.isInOneDomain(
            crashes.stream()
                .filter(Crash::hasExited)
                .map(crash -> crash.worker.getNodeId())
                .toList());
  }

  /** A dial that meets a closing listener can take longer than a ping's timeout. */
  private void repeatUndecidedPings() {
    List<WorkerStatus> exitedWorkers =
        runner.diagnoser.findCrashedWorkers(
            crashes.stream()
                .filter(crash -> !crash.hasExited() && !isSilent(crash.worker))
                .map(Crash::worker)
                .toList());
    crashes.replaceAll(
        crash ->
            exitedWorkers.contains(crash.worker)
                ? new Crash(crash.worker, crash.run, Evidence.EXITED)
                : crash);
  }

  private void reviewCrashes() {
    List.copyOf(crashes).stream().filter(crash -> !crash.isConfirmed()).forEach(this::reviewCrash);
  }

  /** Confirms or forgets {@code crash} if its worker has returned. */
  private void reviewCrash(Crash crash) {
    WorkerStatus current = runner.membership.findWorker(crash.worker.getNodeId()).orElse(null);
    if (current == null) {
      return;
    }
    if (current.incarnation() != crash.worker.incarnation()) {
      crashes.remove(crash);
      if (current.followsCrash()) {
        crashes.add(new Crash(crash.worker, crash.run, Evidence.CONFIRMED));
      }
    } else if (runner.diagnoser.isConnected(crash.worker)) {
      // The network refused connections to a process that still runs.
      crashes.remove(crash);
      suspects.add(crash.worker);
    }
  }

  /** A ping to a frozen or cut-off process would delay the next run by its timeout. */
  private boolean isSilent(WorkerStatus worker) {
    return runner
        .membership
        .findWorker(worker.getNodeId())
        .filter(current -> current.incarnation() == worker.incarnation())
        .filter(
            current ->
                current.state() == NodeState.UNREACHABLE
                    || (current.isUp() && runner.stalls.isStalled(current.getNodeId())))
        .isPresent();
  }
}
