package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Placement;
import dev.trivet.io.Futures;
import dev.trivet.io.Transport;
import dev.trivet.storage.StorageMessages.RecordHistory;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Records a commit without loads on workers, so that they reveal a catalog that has lost it. */
public record CommitRecorder(Transport transport, Predicate<String> isUsable) {
  private static final long TIMEOUT_MILLIS = 2000;

  /**
   * Asks one worker more than it waits for, so that a frozen one causes no delay. If they are slow,
   * it asks all, and waits until enough have answered or the rest have failed. Returns whether
   * enough have answered.
   */
  public boolean recordOnAnyWorkers(CatalogState state, RecordHistory request) {
    Placement placement = Objects.requireNonNull(state.placement());
    List<String> nodeIds =
        placement.getNodeIds().stream()
            .filter(nodeId -> !placement.replacedNodeIds().contains(nodeId))
            .filter(nodeId -> !state.foreignNodeIds().contains(nodeId) && isUsable.test(nodeId))
            .toList();
    int copyCount = placement.getReplicaCount();
    List<String> firstIds = nodeIds.stream().limit(copyCount + 1L).toList();
    return Futures.await(
            sendRecord(firstIds, request, copyCount)
                .completeOnTimeout(false, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
        || Futures.await(
            sendRecord(nodeIds.stream().filter(isUsable).toList(), request, copyCount));
  }

  private CompletableFuture<Boolean> sendRecord(
      List<String> nodeIds, RecordHistory request, int copyCount) {
    AtomicInteger missingCount = new AtomicInteger(copyCount);
    CompletableFuture<Boolean> isRecorded = new CompletableFuture<>();
    CompletableFuture<?>[] replies =
        transport.callAll(nodeIds, request).values().stream()
            .map(
                reply ->
                    reply.thenApply(
                        _ -> missingCount.decrementAndGet() == 0 && isRecorded.complete(true)))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(replies).handle((_, _) -> isRecorded.complete(false));
    return isRecorded;
  }
}
