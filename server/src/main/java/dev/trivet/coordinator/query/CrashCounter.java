package dev.trivet.coordinator.query;

import static java.util.stream.Collectors.joining;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.node.NodeState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Stops the restarts of a query that may be what ends the workers' processes. An exit without a
 * shutdown request counts, until the worker's next process reports that its cause was external.
 */
final class CrashCounter {
  /** Workers that fail together, as with their host, cost a query only one run. */
  private static final int MAX_CRASHED_RUN_COUNT = 2;

  /**
   * The end of a process that was running the query.
   *
   * @param isConfirmed whether the next process has reported a cause that may be a statement's
   */
  private record Crash(WorkerStatus worker, int runIndex, boolean isConfirmed) {}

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
    for (WorkerStatus worker : runner.diagnoser.findCrashedWorkers(candidates)) {
      suspects.remove(worker);
      crashes.add(new Crash(worker, runCount, false));
    }
    runCount++;
  }

  /** Throws if no further run is allowed. */
  void checkLimit() {
    List.copyOf(crashes).stream().filter(crash -> !crash.isConfirmed).forEach(this::reviewCrash);
    if (crashes.stream().map(Crash::runIndex).distinct().count() >= MAX_CRASHED_RUN_COUNT) {
      String nodeIds =
          crashes.stream().map(crash -> crash.worker.getNodeId()).sorted().collect(joining(", "));
      throw new TrivetException(
          SqlState.SYSTEM_ERROR,
          "the statement is not run again, because the processes of %s crashed while they ran it; see their logs"
              .formatted(nodeIds));
    }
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
        crashes.add(new Crash(crash.worker, crash.runIndex, true));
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
