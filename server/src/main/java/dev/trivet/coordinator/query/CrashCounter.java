package dev.trivet.coordinator.query;

import static java.util.stream.Collectors.joining;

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

  /** The possible end of a process that was running the query. */
  private record Crash(WorkerStatus worker, int runIndex, Evidence evidence) {
    boolean isConfirmed() {
      return evidence == Evidence.CONFIRMED;
    }

    boolean hasExited() {
      return evidence != Evidence.DISCONNECTED;
    }
  }

  private final QueryRunner runner;
  private final Set<Long> seenIncarnations = new HashSet<>();
  private final List<WorkerStatus> suspects = new ArrayList<>();
  private final List<Crash> crashes = new ArrayList<>();
  private int runCount;

  CrashCounter(QueryRunner runner) {
    this.runner = runner;
  }

  /**
   * Records a run that a node's failure has ended.
   *
   * @param unfinishedWorkers those that have not reported the end of their part of the run
   */
  void recordFailedRun(List<WorkerStatus> unfinishedWorkers) {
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
        crashes.add(
            new Crash(worker, runCount, hasExited ? Evidence.EXITED : Evidence.DISCONNECTED));
      }
    }
    runCount++;
  }

  /** Throws if no further run is allowed. May first wait for the worker whose report decides. */
  void checkLimit() {
    long deadlineNanos = runner.clock.getNanoTime() + RETURN_TIMEOUT.toNanos();
    reviewCrashes();
    while (countRuns(_ -> true) >= MAX_CRASHED_RUN_COUNT
        && countRuns(Crash::isConfirmed) == MAX_CRASHED_RUN_COUNT - 1
        && runner.clock.getNanoTime() - deadlineNanos < 0) {
      runner.clock.sleep(POLL_INTERVAL);
      reviewCrashes();
    }
    if (countRuns(Crash::hasExited) >= MAX_CRASHED_RUN_COUNT) {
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

  private long countRuns(Predicate<Crash> isCounted) {
    return crashes.stream().filter(isCounted).map(Crash::runIndex).distinct().count();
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
        crashes.add(new Crash(crash.worker, crash.runIndex, Evidence.CONFIRMED));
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
