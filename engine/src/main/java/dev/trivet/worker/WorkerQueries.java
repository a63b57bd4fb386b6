package dev.trivet.worker;

import static java.util.Objects.requireNonNullElse;

import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.TemporarySpace;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.network.Transport;
import dev.trivet.node.QueryMessages.CheckQuery;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The queries that a worker holds state for. A query ends when its coordinator says so or no longer
 * knows it. If the coordinator cannot be reached, only the query's attempts so far end.
 */
final class WorkerQueries {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(15);
  private static final int REMEMBERED_QUERY_COUNT = 256;

  /** An eviction moves at least this part of the pool, so that seeks hardly matter. */
  private static final double MIN_EVICTED_FRACTION = 1.0 / 64;

  private final Transport transport;
  private final Clock clock;
  private final TemporarySpace space;
  private final MemoryPool memoryPool;
  private final Map<Long, WorkerQuery> queries = new HashMap<>();
  private final AtomicInteger endingCount = new AtomicInteger();

  /** Calls are not ordered, so a query's first request can arrive after its end. */
  private final SequencedSet<Long> endedQueryIds = new LinkedHashSet<>();

  /**
   * The attempts of each query that was dropped because its coordinator did not answer. The query
   * may still run, so its later attempts are accepted.
   */
  private final SequencedMap<Long, Set<Long>> droppedAttemptIds = new LinkedHashMap<>();

  WorkerQueries(Transport transport, Clock clock, TemporarySpace space, MemoryPool memoryPool) {
    this.transport = transport;
    this.clock = clock;
    this.space = space;
    this.memoryPool = memoryPool;
    transport.addDisconnectListener((nodeId, _) -> checkQueriesOf(nodeId));
  }

  synchronized WorkerQuery open(long queryId, String coordinatorId) {
    if (!queries.containsKey(queryId) && !endedQueryIds.contains(queryId)) {
      WorkerQuery query = new WorkerQuery(coordinatorId, space, memoryPool);
      // A late block must not begin a new mirror that lacks the dropped blocks.
      for (long attemptId : requireNonNullElse(droppedAttemptIds.remove(queryId), Set.<Long>of())) {
        var _ = query.abortAttempt(attemptId);
      }
      queries.put(queryId, query);
      scheduleCheck(queryId);
    }
    return get(queryId);
  }

  synchronized WorkerQuery get(long queryId) {
    WorkerQuery query = queries.get(queryId);
    if (query == null) {
      throw WorkerQuery.createAbortError();
    }
    return query;
  }

  /** Returns nothing also if the query has not reached this worker yet. */
  synchronized Optional<WorkerQuery> find(long queryId) {
    return Optional.ofNullable(queries.get(queryId));
  }

  synchronized long sumResultMirrorBytes() {
    return queries.values().stream()
        .filter(query -> query.isResultMirror)
        .mapToLong(query -> query.space.getUsedBytes())
        .sum();
  }

  /** Includes the ended queries whose threads still run. */
  synchronized int getCount() {
    return queries.size() + endingCount.get();
  }

  /**
   * Moves outputs of a query that does not outrank {@code requester} to disk, at the expense of
   * {@code account}. Returns false if none was resident.
   */
  boolean tryEvictOutputs(WorkerQuery requester, long missingBytes, IoAccount account) {
    List<WorkerQuery> others;
    synchronized (this) {
      others = queries.values().stream().filter(query -> !query.equals(requester)).toList();
    }
    long minBytes =
        Math.max(missingBytes, (long) (memoryPool.getLimitBytes() * MIN_EVICTED_FRACTION));
    for (WorkerQuery other : others) {
      if (!other.getPriority().devicePriority().outranks(account.getPriority())
          && other.listOutputs().stream()
              .anyMatch(output -> output.tryEvictBlocks(minBytes, account))) {
        return true;
      }
    }
    return false;
  }

  /** Ends a query, and waits until its memory is free. */
  void end(long queryId) {
    synchronized (this) {
      endedQueryIds.add(queryId);
      if (endedQueryIds.size() > REMEMBERED_QUERY_COUNT) {
        endedQueryIds.removeFirst();
      }
      droppedAttemptIds.remove(queryId);
    }
    dropState(queryId);
  }

  /** Aborts all attempts of a query, and waits until their memory is free. */
  private void dropState(long queryId) {
    WorkerQuery query;
    synchronized (this) {
      query = queries.remove(queryId);
      if (query == null) {
        return;
      }
      endingCount.incrementAndGet();
      Set<Long> attemptIds = query.refuseAttempts();
      if (!endedQueryIds.contains(queryId)) {
        droppedAttemptIds.put(queryId, attemptIds);
        if (droppedAttemptIds.size() > REMEMBERED_QUERY_COUNT) {
          droppedAttemptIds.pollFirstEntry();
        }
      }
    }
    Futures.await(query.end().thenRun(endingCount::decrementAndGet));
  }

  void endAll() {
    List<Long> queryIds;
    synchronized (this) {
      queryIds = List.copyOf(queries.keySet());
    }
    queryIds.forEach(this::end);
  }

  /** Ends the queries of a killed coordinator at once, since they would delay those of others. */
  private synchronized void checkQueriesOf(String nodeId) {
    queries.forEach(
        (queryId, query) -> {
          if (query.coordinatorId.equals(nodeId)) {
            Thread.startVirtualThread(() -> checkQuery(queryId));
          }
        });
  }

  private void scheduleCheck(long queryId) {
    Runnable check =
        () -> {
          if (checkQuery(queryId)) {
            scheduleCheck(queryId);
          }
        };
    clock.schedule(CHECK_INTERVAL.toNanos(), () -> Thread.startVirtualThread(check));
  }

  /** Ends a query unless its coordinator confirms it, and returns whether it still runs. */
  private boolean checkQuery(long queryId) {
    // A second call dials again, so that one broken connection does not end a running query.
    Optional<Boolean> isRunning = askCoordinator(queryId).or(() -> askCoordinator(queryId));
    if (isRunning.isEmpty()) {
      dropState(queryId);
    } else if (!isRunning.get()) {
      end(queryId);
    }
    return isRunning.orElse(false);
  }

  private Optional<Boolean> askCoordinator(long queryId) {
    try {
      CompletableFuture<Boolean> reply =
          transport.call(get(queryId).coordinatorId, new CheckQuery(queryId));
      return Optional.of(Futures.await(reply, CHECK_TIMEOUT));
    } catch (TrivetException _) {
      return Optional.empty();
    }
  }
}
