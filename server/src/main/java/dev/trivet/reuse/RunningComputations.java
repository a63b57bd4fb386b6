package dev.trivet.reuse;

import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.io.Futures;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Lets concurrent queries wait for the one that already computes their rows. Thread-safe. */
final class RunningComputations {
  private record Computation(long userId, QueryProgress progress, CompletableFuture<Boolean> end) {}

  private final Map<Object, Computation> computations = new ConcurrentHashMap<>();

  /**
   * Runs {@code action}, which looks in the cache first, after the running action of {@code key}.
   * It waits only once: if that one stores nothing, its waiters run concurrently. Nor does it wait
   * behind another user's queued query, which that user's limits may hold back.
   */
  <T> T runAfterCurrent(Object key, long userId, QueryProgress progress, Supplier<T> action) {
    Computation own = new Computation(userId, progress, new CompletableFuture<>());
    try {
      Computation current = computations.putIfAbsent(key, own);
      if (current != null
          && (current.userId == userId
              || current.progress.getPhase() != QueryProgress.Phase.QUEUED)) {
        progress.setPhase(QueryProgress.Phase.QUEUED);
        Futures.await(current.end.copy());
        progress.setPhase(QueryProgress.Phase.PLANNING);
        computations.putIfAbsent(key, own);
      }
      return action.get();
    } finally {
      computations.remove(key, own);
      own.end.complete(true);
    }
  }
}
