package dev.trivet.coordinator.backup;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import java.time.Duration;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a step after failures of workers, because a backup or a restore may take hours. */
final class WorkerRetry {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerRetry.class);
  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final Duration FIRST_DELAY = Duration.ofMillis(500);
  private static final Set<SqlState> TRANSIENT_STATES =
      Set.of(
          SqlState.CONNECTION_FAILURE,
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.SERIALIZATION_FAILURE,
          SqlState.INSUFFICIENT_RESOURCES,
          SqlState.SNAPSHOT_TOO_OLD);

  private WorkerRetry() {}

  static void runWithRetries(Runnable step) {
    for (int attempt = 1; ; attempt++) {
      try {
        step.run();
        return;
      } catch (TrivetException e) {
        Futures.checkInterrupted();
        // A worker that is failing may report any error, so each is repeated once.
        if (attempt == MAX_ATTEMPT_COUNT
            || (attempt > 1 && !TRANSIENT_STATES.contains(e.getSqlState()))) {
          // Class 08 would tell the client that its own connection has failed.
          throw e.getSqlState() == SqlState.CONNECTION_FAILURE
              ? new TrivetException(
                  SqlState.INSUFFICIENT_RESOURCES, "workers have failed: " + e.getMessage(), e)
              : e;
        }
        LOG.info("attempt {} failed: {}", attempt, e.getMessage());
        Clock.getSystemClock().sleep(FIRST_DELAY.multipliedBy(1L << (attempt - 1)));
      }
    }
  }
}
