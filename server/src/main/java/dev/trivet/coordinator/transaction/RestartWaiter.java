package dev.trivet.coordinator.transaction;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.FailureDiagnoser;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.io.Clock;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Repeats a step of a load that has failed while one of its workers {@code nodeIds} was shut down.
 * That worker has saved its staged rows, and in a rolling restart it returns soon.
 */
record RestartWaiter(Membership membership, FailureDiagnoser diagnoser, List<String> nodeIds) {
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_RETRY_COUNT = 8;

  void runWithRetries(Runnable step) {
    for (int retryCount = 0; ; retryCount++) {
      // A worker may also return between the step's failure and this method's next check.
      List<String> stoppedIds = listStoppedIds();
      try {
        step.run();
        return;
      } catch (TrivetException error) {
        if ((error.getSqlState() != SqlState.SERIALIZATION_FAILURE
                && error.getSqlState() != SqlState.INSUFFICIENT_RESOURCES)
            || retryCount == MAX_RETRY_COUNT
            || !awaitRestart(
                Stream.concat(stoppedIds.stream(), listStoppedIds().stream()).toList())) {
          throw error;
        }
      }
    }
  }

  private List<String> listStoppedIds() {
    return nodeIds.stream().filter(this::isStopped).toList();
  }

  private boolean isStopped(String nodeId) {
    return membership.findWorker(nodeId).filter(diagnoser::hasAnnouncedShutdown).isPresent();
  }

  /** Returns whether one of {@code stoppedIds} is up again within the timeout. */
  private boolean awaitRestart(List<String> stoppedIds) {
    Clock clock = Clock.getSystemClock();
    long deadlineNanos = clock.getNanoTime() + RESTART_TIMEOUT.toNanos();
    while (stoppedIds.stream().noneMatch(nodeId -> !isStopped(nodeId) && membership.isUp(nodeId))) {
      if (stoppedIds.isEmpty() || clock.getNanoTime() - deadlineNanos >= 0) {
        return false;
      }
      clock.sleep(POLL_INTERVAL);
    }
    return true;
  }
}
