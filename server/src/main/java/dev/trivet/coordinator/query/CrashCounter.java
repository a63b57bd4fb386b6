package dev.trivet.coordinator.query;

import static java.util.stream.Collectors.toMap;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.FailureDiagnoser;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Stops the restarts of a query that may be what ends the workers' processes. A crash does not show
 * its cause, so the query continues while the cluster recovers from each one.
 */
final class CrashCounter {
  /** Two workers may hold both replicas of a bucket. */
  private static final int MAX_DOWN_WORKER_COUNT = 2;

  private static final int MAX_CRASHED_RUN_COUNT = 8;

  /** Workers that fail together, as with their host, cost a query only one run. */
  private static final int MIN_RUN_COUNT = 2;

  private final FailureDiagnoser diagnoser;
  private final Membership membership;
  private final Map<Long, WorkerStatus> suspectsByIncarnation = new HashMap<>();
  private int runCount;

  CrashCounter(FailureDiagnoser diagnoser, Membership membership) {
    this.diagnoser = diagnoser;
    this.membership = membership;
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
    if ((crashedIds.size() >= MAX_DOWN_WORKER_COUNT
            && countDownWorkers(crashedIds) >= MAX_DOWN_WORKER_COUNT)
        || Math.min(runCount, crashedIds.size()) >= MAX_CRASHED_RUN_COUNT) {
      throw new TrivetException(
          SqlState.SYSTEM_ERROR,
          "the statement is not run again, because the processes of %s crashed while they ran it; see their logs"
              .formatted(String.join(", ", crashedIds)));
    }
  }

  /**
   * Counts those of {@code crashedIds} that no new process has replaced. A crash after this call
   * began may follow another worker's return, and so does not count.
   */
  private long countDownWorkers(List<String> crashedIds) {
    Map<String, Long> incarnations =
        membership.getUpWorkers().stream()
            .collect(toMap(WorkerStatus::getNodeId, WorkerStatus::incarnation));
    List<WorkerStatus> unreplaced =
        suspectsByIncarnation.values().stream()
            .filter(
                worker ->
                    incarnations.getOrDefault(worker.getNodeId(), worker.incarnation())
                        == worker.incarnation())
            .toList();
    return diagnoser.findCrashedWorkers(unreplaced).stream()
        .distinct()
        .filter(crashedIds::contains)
        .count();
  }
}
