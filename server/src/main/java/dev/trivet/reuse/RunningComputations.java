package dev.trivet.reuse;

import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.io.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Lets concurrent queries wait for the one that already computes their rows. Thread-safe. */
final class RunningComputations {
  private static final Duration PHASE_POLL_INTERVAL = Duration.ofMillis(20);

  private record Computation(long userId, QueryProgress progress, CompletableFuture<Boolean> end) {
    boolean isWorthAwaiting(long waitingUserId) {
      return !end.isDone()
          && (userId == waitingUserId || progress.getPhase() != QueryProgress.Phase.QUEUED);
    }
  }

  private final Map<Object, Computation> computations = new ConcurrentHashMap<>();

  /**
   * Runs {@code action}, which looks in the cache first, after the running action of {@code key}.
   * It waits only once: if that one stores nothing, its waiters run concurrently. Nor does it wait
   * once another user's query is queued, which that user's limits may hold back.
   */
  <T> T runAfterCurrent(Object key, long userId, QueryProgress progress, Supplier<T> action) {
    Computation own = new Computation(userId, progress, new CompletableFuture<>());
    try {
      Computation current = computations.putIfAbsent(key, own);
      if (current != null && current.isWorthAwaiting(userId)) {
        progress.setPhase(QueryProgress.Phase.QUEUED);
        do {
          Futures.awaitQuietly(List.of(current.end), PHASE_POLL_INTERVAL);
        } while (current.isWorthAwaiting(userId));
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
