package dev.trivet.coordinator.backup;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.backup.BackupMessages.CancelTransfer;
import dev.trivet.storage.backup.BackupMessages.TransferId;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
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

  /** Has the workers end the requests of each attempt that fails or is canceled. */
  static void runWithRetries(
      Transport transport, Membership membership, Consumer<TransferId> step) {
    for (int attempt = 1; ; attempt++) {
      TransferId id = new TransferId(transport.getNodeId(), UUID.randomUUID());
      try {
        step.accept(id);
        return;
      } catch (TrivetException e) {
        var _ =
            transport.callAll(
                membership.getWorkers().stream().map(WorkerStatus::getNodeId).toList(),
                new CancelTransfer(id));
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
