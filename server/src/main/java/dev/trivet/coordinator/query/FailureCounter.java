package dev.trivet.coordinator.query;

import dev.trivet.columnar.SqlState;
import dev.trivet.coordinator.membership.WorkerStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Counts the runs of one query that each worker process has ended, and limits the restarts. A
 * broken connection counts for both ends. Failures of different processes, as in a rolling restart,
 * are unrelated.
 */
final class FailureCounter {
  /** From this count on, a query uses a worker only if it cannot run without it. */
  private static final int UNRELIABLE_FAILURE_COUNT = 3;

  /** Disk errors share one count, because the query itself may fill every disk. */
  private static final int MAX_DISK_FAILURE_COUNT = 12;

  /** The second run on the same workers succeeds if another statement had filled the disk. */
  private static final int MAX_DISK_FULL_RUN_COUNT = 2;

  private static final int MAX_IMMEDIATE_RESTART_COUNT = 12;

  /** A run can fail within milliseconds, so the last restarts are spread over 6 s. */
  private static final int MAX_DELAYED_RESTART_COUNT = 24;

  private static final Duration RESTART_DELAY = Duration.ofMillis(250);

  private final Map<Long, Integer> countsByIncarnation = new HashMap<>();

  /** For each set of processes, its runs that found a disk full since any other failure. */
  private final Map<Set<Long>, Integer> diskFullRunCounts = new HashMap<>();

  private int diskFailureCount;
  private int delayedRestartCount;

  /**
   * Records the end of a run on {@code workers}. Returns the delay before the next run, or nothing
   * if the query must fail.
   */
  Optional<Duration> recordFailure(NodeFailure failure, List<WorkerStatus> workers) {
    IntSummaryStatistics counts = new IntSummaryStatistics();
    for (WorkerStatus worker : workers) {
      String nodeId = worker.getNodeId();
      if (failure.nodeId.equals(nodeId) || failure.lostPeerIds.contains(nodeId)) {
        counts.accept(countsByIncarnation.merge(worker.incarnation(), 1, Integer::sum));
      }
    }
    if (failure.getSqlState() == SqlState.DISK_FULL) {
      diskFullRunCounts.merge(getIncarnations(workers), 1, Integer::sum);
    } else {
      diskFullRunCounts.clear();
    }
    if (failure.getSqlState() == SqlState.DISK_FULL || failure.getSqlState() == SqlState.IO_ERROR) {
      return ++diskFailureCount < MAX_DISK_FAILURE_COUNT
          ? Optional.of(Duration.ZERO)
          : Optional.empty();
    }
    boolean mayBeAvoidable = counts.getMin() <= UNRELIABLE_FAILURE_COUNT;
    if (counts.getCount() > 0
        && (mayBeAvoidable || counts.getMax() <= MAX_IMMEDIATE_RESTART_COUNT)) {
      return Optional.of(Duration.ZERO);
    }
    return ++delayedRestartCount <= MAX_DELAYED_RESTART_COUNT
        ? Optional.of(RESTART_DELAY)
        : Optional.empty();
  }

  /** Returns those of {@code workers} that have failed repeatedly, the most frequent one first. */
  List<WorkerStatus> findUnreliableWorkers(List<WorkerStatus> workers) {
    return workers.stream()
        .filter(worker -> getCount(worker) >= UNRELIABLE_FAILURE_COUNT)
        .sorted(Comparator.comparingInt(this::getCount).reversed())
        .toList();
  }

  /** Returns whether another run on {@code workers} would only fill a disk again. */
  boolean lacksDiskSpace(List<WorkerStatus> workers) {
    return diskFullRunCounts.getOrDefault(getIncarnations(workers), 0) >= MAX_DISK_FULL_RUN_COUNT;
  }

  private static Set<Long> getIncarnations(List<WorkerStatus> workers) {
    return workers.stream().map(WorkerStatus::incarnation).collect(Collectors.toSet());
  }

  private int getCount(WorkerStatus worker) {
    return countsByIncarnation.getOrDefault(worker.incarnation(), 0);
  }
}
