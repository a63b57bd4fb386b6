package dev.trivet.storage.backup;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.backup.BackupMessages.CancelTransfer;
import dev.trivet.storage.backup.BackupMessages.TransferId;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;

/** Ends the requests whose coordinator has canceled them or has disconnected. Thread-safe. */
final class RunningTransfers {
  private static final int MAX_CANCELED_ID_COUNT = 1024;

  private final IdentityHashMap<CompletableFuture<?>, TransferId> idsByResult =
      new IdentityHashMap<>();

  /** A cancellation can overtake a request. */
  private final SequencedSet<TransferId> canceledIds = new LinkedHashSet<>();

  RunningTransfers(Transport transport) {
    transport.registerAction(CancelTransfer.class, request -> cancelTransfer(request.transferId()));
    transport.addDisconnectListener(
        (nodeId, _) -> failResults(id -> id.coordinatorId().equals(nodeId)));
  }

  /**
   * Returns the result of {@code task} for each of {@code inputs}. It throws as soon as one fails
   * or the transfer ends, and the caller must then cancel the tasks of {@code executor}.
   */
  <T, R> List<R> runTasks(TransferId id, List<T> inputs, Function<T, R> task, Executor executor) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    synchronized (this) {
      if (canceledIds.contains(id)) {
        throw createCancellationError();
      }
      idsByResult.put(result, id);
    }
    try {
      List<CompletableFuture<R>> tasks =
          inputs.stream()
              .map(input -> CompletableFuture.supplyAsync(() -> task.apply(input), executor))
              .toList();
      var _ =
          Futures.combineAll(tasks)
              .thenAccept(result::complete)
              .whenComplete((_, error) -> Futures.failIfPresent(result, error));
      Futures.await(result);
      return Futures.awaitAll(tasks);
    } finally {
      synchronized (this) {
        idsByResult.remove(result);
      }
    }
  }

  private synchronized void cancelTransfer(TransferId id) {
    canceledIds.add(id);
    if (canceledIds.size() > MAX_CANCELED_ID_COUNT) {
      canceledIds.removeFirst();
    }
    failResults(id::equals);
  }

  private synchronized void failResults(Predicate<TransferId> isCanceled) {
    idsByResult.forEach(
        (result, id) -> {
          if (isCanceled.test(id)) {
            result.completeExceptionally(createCancellationError());
          }
        });
  }

  /** A coordinator that still waits has only lost its connection, and repeats the request. */
  private static TrivetException createCancellationError() {
    return new TrivetException(
        SqlState.CONNECTION_FAILURE,
        "the coordinator has canceled the transfer, or has disconnected");
  }
}
