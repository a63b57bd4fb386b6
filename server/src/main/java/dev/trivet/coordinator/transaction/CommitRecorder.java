package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.io.Futures;
import dev.trivet.io.Transport;
import dev.trivet.storage.StorageMessages.RecordHistory;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Records a commit without loads on workers, so that they reveal a catalog that has lost it. */
public record CommitRecorder(Transport transport, Membership membership) {
  private static final long TIMEOUT_MILLIS = 2000;

  /**
   * Asks one worker more than it waits for, so that a frozen one causes no delay. Returns whether
   * enough have answered.
   */
  public boolean recordOnAnyWorkers(CatalogState state, RecordHistory request) {
    Placement placement = Objects.requireNonNull(state.placement());
    List<String> nodeIds =
        placement.getNodeIds().stream()
            .filter(nodeId -> !placement.replacedNodeIds().contains(nodeId))
            .filter(nodeId -> !state.foreignNodeIds().contains(nodeId) && membership.isUp(nodeId))
            .limit(placement.getReplicaCount() + 1L)
            .toList();
    AtomicInteger missingCount = new AtomicInteger(placement.getReplicaCount());
    CompletableFuture<Boolean> isRecorded = new CompletableFuture<>();
    CompletableFuture<?>[] replies =
        transport.callAll(nodeIds, request).values().stream()
            .map(
                reply ->
                    reply.thenApply(
                        _ -> missingCount.decrementAndGet() == 0 && isRecorded.complete(true)))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(replies).handle((_, _) -> isRecorded.complete(false));
    return Futures.await(
        isRecorded.completeOnTimeout(false, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
  }
}
