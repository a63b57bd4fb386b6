package dev.trivet.storage.write;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import java.time.Duration;

/** To a load's coordinator: returns whether {@code nodeId} has failed, and a writer may omit it. */
@MessageId("storage.abandon_worker")
public record AbandonWorker(long loadId, String nodeId) implements Request<Boolean> {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Returns false if the coordinator does not answer, so that the writer's timeout decides. */
  public boolean askCoordinator(Transport transport, String coordinatorId) {
    try {
      return Futures.await(transport.call(coordinatorId, this), TIMEOUT);
    } catch (TrivetException _) {
      return false;
    }
  }
}
