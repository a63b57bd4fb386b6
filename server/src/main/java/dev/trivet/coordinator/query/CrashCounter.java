package dev.trivet.coordinator.query;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.FailureDiagnoser;
import dev.trivet.coordinator.membership.WorkerStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Stops the restarts of a query that may be what ends the workers' processes. */
final class CrashCounter {
  private static final int MAX_CRASH_COUNT = 2;

  /** Workers that fail together, as with their host, cost a query only one run. */
  private static final int MIN_RUN_COUNT = 2;

  private final FailureDiagnoser diagnoser;
  private final Map<Long, WorkerStatus> suspectsByIncarnation = new HashMap<>();
  private int runCount;

  CrashCounter(FailureDiagnoser diagnoser) {
    this.diagnoser = diagnoser;
  }

  /**
   * Records a run that a node's failure has ended, and throws if no further one is allowed.
   *
   * @param unfinishedWorkers those that have not reported the end of their part of the run
   */
  void recordFailedRun(List<WorkerStatus> unfinishedWorkers) {
    unfinishedWorkers.forEach(worker -> suspectsByIncarnation.put(worker.incarnation(), worker));
    if (++runCount < MIN_RUN_COUNT) {
      return;
    }
    List<String> crashedIds = diagnoser.findCrashedWorkers(suspectsByIncarnation.values());
    if (crashedIds.size() >= MAX_CRASH_COUNT) {
      throw new TrivetException(
          SqlState.SYSTEM_ERROR,
          "the statement is not run again, because the processes of %s crashed while they ran it; see their logs"
              .formatted(String.join(", ", crashedIds)));
    }
  }
}
