package dev.trivet.worker;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.BlockStore;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.TemporarySpace;
import dev.trivet.execution.ThreadScope;
import dev.trivet.execution.pipeline.SplitPeers.QueueId;
import dev.trivet.execution.pipeline.SplitPeers.SharedQueue;
import dev.trivet.io.IoAccount;
import dev.trivet.io.network.MessageWatch;
import dev.trivet.node.QueryPriority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a worker holds for one query: its attempts, and their outputs and mirrors. */
final class WorkerQuery {
  /** An attempt. It stays listed after an abort, so that a late request cannot revive it. */
  private static final class Attempt {
    private final List<ThreadScope> scopes = new ArrayList<>();
    private final Map<Integer, BlockStore> outputs = new HashMap<>();
    private final CompletableFuture<TableCopies> tableCopies = new CompletableFuture<>();
    private final Map<QueueId, SharedQueue> splitQueues = new HashMap<>();
    private CompletableFuture<Void> end = CompletableFuture.completedFuture(null);
    private @Nullable MessageWatch watch;
    private @Nullable AttemptMonitoring monitoring;
    private boolean isAborted;

    private void closeWatch() {
      if (watch != null) {
        watch.close();
      }
    }
  }

  final String coordinatorId;
  final RetainedTables retainedTables;

  /** Whether this is the mirror of a result, which lasts as long as its cursor. */
  volatile boolean isResultMirror;

  final TemporarySpace space;
  private final MemoryPool memoryPool;
  private final Map<Long, Attempt> attempts = new HashMap<>();
  private final List<IoAccount> accounts = new ArrayList<>();
  private volatile QueryPriority priority = QueryPriority.INITIAL;
  private boolean isEnded;

  WorkerQuery(String coordinatorId, TemporarySpace space, MemoryPool memoryPool) {
    this.coordinatorId = coordinatorId;
    this.space = space.createQuerySpace();
    this.memoryPool = memoryPool;
    retainedTables = new RetainedTables(memoryPool);
  }

  /** Returns an account for an attempt's work, which follows the priority of the query. */
  synchronized IoAccount createAccount(long attemptId, QueryPriority requestedPriority) {
    accounts.add(new IoAccount(attemptId));
    updatePriority(requestedPriority);
    return accounts.getLast();
  }

  synchronized void updatePriority(QueryPriority newPriority) {
    priority = priority.mergeWith(newPriority);
    accounts.forEach(account -> account.setPriority(priority.devicePriority()));
  }

  QueryPriority getPriority() {
    return priority;
  }

  /** Registers a run of an attempt. The caller completes {@code end} once its memory is free. */
  synchronized ThreadScope beginAttempt(
      long attemptId, CompletableFuture<Void> end, AttemptMonitoring monitoring) {
    Attempt attempt = getLiveAttempt(attemptId);
    attempt.end = end;
    attempt.monitoring = monitoring;
    return forkScope(attemptId);
  }

  /** Returns a new scope of threads, which an abort of the attempt fails. */
  synchronized ThreadScope forkScope(long attemptId) {
    ThreadScope threads = new ThreadScope();
    getLiveAttempt(attemptId).scopes.add(threads);
    return threads;
  }

  /** Returns the future that an attempt completes as it starts. An abort closes its value. */
  synchronized CompletableFuture<TableCopies> getTableCopies(long attemptId) {
    return getLiveAttempt(attemptId).tableCopies;
  }

  synchronized void addSplitQueue(long attemptId, QueueId id, SharedQueue queue) {
    getLiveAttempt(attemptId).splitQueues.put(id, queue);
  }

  synchronized Optional<SharedQueue> findSplitQueue(long attemptId, QueueId id) {
    return Optional.ofNullable(getLiveAttempt(attemptId).splitQueues.get(id));
  }

  /** Lets go of the executor of an attempt that has ended on this worker. */
  synchronized void closeSplitQueues(long attemptId) {
    attempts
        .computeIfAbsent(attemptId, _ -> new Attempt())
        .splitQueues
        .replaceAll((_, _) -> SharedQueue.EMPTY);
  }

  /** Opens a watch that lasts until the attempt is committed or aborted. */
  synchronized void watchAttempt(long attemptId, Supplier<MessageWatch> opener) {
    getLiveAttempt(attemptId).watch = opener.get();
  }

  /** Records that every worker has completed an attempt, so none of its messages is awaited. */
  synchronized void commitAttempt(long attemptId) {
    attempts.computeIfAbsent(attemptId, _ -> new Attempt()).closeWatch();
  }

  synchronized AttemptMonitoring getMonitoring(long attemptId) {
    AttemptMonitoring monitoring = getLiveAttempt(attemptId).monitoring;
    if (monitoring == null) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "attempt " + attemptId + " has not started");
    }
    return monitoring;
  }

  /** Returns the store of a task's output or mirror, creating it if needed. */
  synchronized BlockStore openOutput(long attemptId, int task, double residentFraction) {
    return getLiveAttempt(attemptId)
        .outputs
        .computeIfAbsent(
            task, _ -> new BlockStore(space, memoryPool.createReservation(), residentFraction));
  }

  synchronized BlockStore getOutput(long attemptId, int task) {
    BlockStore store = getLiveAttempt(attemptId).outputs.get(task);
    if (store == null) {
      throw new TrivetException(
          SqlState.CONNECTION_FAILURE,
          "the output of task " + task + " of attempt " + attemptId + " is not on this worker");
    }
    return store;
  }

  synchronized List<BlockStore> listOutputs() {
    return attempts.values().stream()
        .flatMap(attempt -> attempt.outputs.values().stream())
        .toList();
  }

  /** Stops an attempt and drops its outputs. The future completes once its threads have ended. */
  synchronized CompletableFuture<Void> abortAttempt(long attemptId) {
    Attempt attempt = attempts.computeIfAbsent(attemptId, _ -> new Attempt());
    attempt.isAborted = true;
    attempt.closeWatch();
    attempt.scopes.forEach(threads -> threads.fail(createAbortError()));
    attempt.outputs.values().forEach(BlockStore::close);
    attempt.outputs.clear();
    var _ = attempt.tableCopies.thenAccept(TableCopies::close);
    return attempt.end;
  }

  /** Refuses all further requests, and returns the attempts that have had any. */
  synchronized Set<Long> refuseAttempts() {
    isEnded = true;
    return Set.copyOf(attempts.keySet());
  }

  /** Aborts all attempts. The future completes once their threads have ended. */
  synchronized CompletableFuture<Void> end() {
    Set<Long> attemptIds = refuseAttempts();
    retainedTables.close();
    return CompletableFuture.allOf(
        attemptIds.stream().map(this::abortAttempt).toArray(CompletableFuture[]::new));
  }

  private Attempt getLiveAttempt(long attemptId) {
    Attempt attempt = isEnded ? null : attempts.computeIfAbsent(attemptId, _ -> new Attempt());
    if (attempt == null || attempt.isAborted) {
      throw createAbortError();
    }
    return attempt;
  }

  /** A coordinator that still runs the query treats this like a lost connection, and restarts. */
  static TrivetException createAbortError() {
    return new TrivetException(SqlState.CONNECTION_FAILURE, "the worker has dropped the attempt");
  }
}
