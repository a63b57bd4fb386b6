package dev.trivet.coordinator.query;

import static java.util.stream.Collectors.toMap;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.admission.AdmissionService;
import dev.trivet.coordinator.admission.Demand;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.query.QueryProgress.Phase;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.ThreadScope;
import dev.trivet.io.Futures;
import dev.trivet.io.Priority;
import dev.trivet.node.QueryMessages.AbortAttempt;
import dev.trivet.node.QueryMessages.DemoteQuery;
import dev.trivet.node.QueryMessages.EndQuery;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.node.QueryMessages.StoredOutput;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.RunState;
import dev.trivet.optimizer.estimate.Observation;
import dev.trivet.optimizer.estimate.ProgressExtrapolator;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.QueryPlan;
import dev.trivet.plan.QueryStatistics;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one query on the workers, and restarts it when they fail. */
final class DistributedQuery {
  private static final Logger LOG = LoggerFactory.getLogger(DistributedQuery.class);
  private static final int MAX_FAILURE_COUNT = 12;
  private static final Duration ABORT_TIMEOUT = Duration.ofMillis(500);
  private static final int MIN_FIRST_BLOCK_ROW_COUNT = 16;

  private final QueryRunner runner;
  private final QueryRequest request;
  private final long queryId;
  private final long startNanos;
  private final WorkerSelector selector;
  private final Set<String> contactedWorkerIds = ConcurrentHashMap.newKeySet();
  private final List<Long> releasedAttemptIds = new ArrayList<>();
  private final Map<Integer, Integer> attemptCounts = new HashMap<>();
  private final Map<Integer, FragmentRun> runs = new TreeMap<>();

  private List<WorkerStatus> workers;
  private TableVersions tables;
  private OptimizedPlan optimized;
  private FragmentScheduler scheduler;
  private volatile Priority priority = Priority.URGENT;
  private double planningSeconds;
  private double queuedSeconds;
  private int replanCount;

  /** Plans the query. */
  DistributedQuery(QueryRunner runner, QueryRequest request, long queryId) {
    this.runner = runner;
    this.request = request;
    this.queryId = queryId;
    startNanos = runner.clock.getNanoTime();
    selector = new WorkerSelector(runner.membership, runner.stalls, request.snapshot().getState());
    selectWorkers();
    optimized = runner.optimize(request, workers);
    scheduler = new FragmentScheduler(optimized.plan());
    planningSeconds = runner.clock.getSecondsSince(startNanos);
  }

  QueryResult run() {
    request.progress().setPhase(Phase.QUEUED);
    try (AdmissionService.Ticket ticket =
        runner.admission.enqueueQuery(queryId, computeDemand(), this::applyPriority)) {
      ticket.awaitAdmission();
      queuedSeconds = runner.clock.getSecondsSince(startNanos) - planningSeconds;
      request.progress().setPhase(Phase.RUNNING);
      return runWithRestarts();
    } finally {
      runner.transport.callAll(contactedWorkerIds, new EndQuery(queryId));
    }
  }

  private Demand computeDemand() {
    long memoryBytes = workers.stream().mapToLong(WorkerStatus::memoryBytes).min().orElseThrow();
    return new Demand(
        (double) optimized.plan().memoryBytes() / MemoryPool.getSpillableBytes(memoryBytes),
        optimized.prediction().seconds(),
        optimized.prediction().getTotalWork(),
        request.options().sharesFairly());
  }

  /** Runs on the admission thread. Workers that are contacted later get it with their fragment. */
  private void applyPriority(Priority newPriority) {
    priority = newPriority;
    runner.transport.callAll(contactedWorkerIds, new DemoteQuery(queryId, newPriority));
  }

  private QueryResult runWithRestarts() {
    int failureCount = 0;
    while (true) {
      ResultSpool spool = new ResultSpool(optimized.plan(), runner.space, runner.memoryPool);
      try {
        runFragments(spool);
        return new QueryResult(spool, optimized, publishStatistics(spool.getRowCount()));
      } catch (RuntimeException e) {
        spool.close();
        Futures.checkInterrupted();
        if (e instanceof PlanRevision revision) {
          LOG.info("query {} is planned again: {}", queryId, e.getMessage());
          replanCount++;
          continueWith(revision.plan);
          continue;
        }
        OptimizedPlan revised = optimized.replanner().replan(TrivetException.from(e));
        if (revised != null) {
          LOG.info("query {} is planned again after: {}", queryId, e.getMessage());
          replanCount++;
          restartWithRevision(revised);
          continue;
        }
        failureCount++;
        // The intact copy of a corrupt section may be on a worker that this query avoids.
        if (TrivetException.from(e).getSqlState() == SqlState.DATA_CORRUPTED
            && selector.forgetFailures()) {
          recover(null);
          continue;
        }
        if (!(e instanceof NodeFailure failure) || failureCount >= MAX_FAILURE_COUNT) {
          throw e;
        }
        LOG.warn("query {} restarts after a failure of {}", queryId, failure.getMessage());
        selector.recordFailure(failure);
        recover(failure.nodeId);
      }
    }
  }

  /** Runs the remaining fragments on a thread that the failure of any worker interrupts. */
  private void runFragments(ResultSpool spool) {
    ThreadScope threads = new ThreadScope();
    Map<String, Long> incarnations = getIncarnations(workers);
    try (Membership.Subscription _ =
            runner.membership.addFailureListener(
                worker -> {
                  if (incarnations.getOrDefault(worker.getNodeId(), 0L) == worker.incarnation()) {
                    threads.fail(createLossError(worker.getNodeId()));
                  }
                });
        Membership.Subscription _ =
            runner.stalls.addStallListener(
                nodeId -> {
                  if (incarnations.containsKey(nodeId)) {
                    threads.fail(createLossError(nodeId));
                  }
                })) {
      Map<String, Long> currentIncarnations = getIncarnations(selector.getResponsiveWorkers());
      incarnations.forEach(
          (nodeId, incarnation) -> {
            if (!incarnation.equals(currentIncarnations.get(nodeId))) {
              throw createLossError(nodeId);
            }
          });
      threads.run(() -> scheduler.getRemainingFragments().forEach(f -> runFragment(f, spool)));
    }
  }

  private void runFragment(Fragment fragment, ResultSpool spool) {
    QueryPlan plan = optimized.plan();
    boolean isLast = fragment.id() == plan.fragments().getLast().id();
    releasedAttemptIds.addAll(scheduler.releaseUnusedOutputs());
    double startSeconds = runner.clock.getSecondsSince(startNanos);
    RunFragment call =
        new RunFragment(
            queryId,
            runner.createId(),
            fragment,
            scheduler.getLayout(),
            tables.find(fragment.root()),
            scheduler.getInputs(fragment),
            isLast ? List.of() : scheduler.chooseMirrors(fragment),
            isLast ? getFirstBlockRowCount(plan) : 0,
            isLast,
            List.copyOf(releasedAttemptIds),
            priority,
            compressesExchanges(),
            request.options());
    AttemptRunner attempt = new AttemptRunner(runner, call);
    contactedWorkerIds.addAll(attempt.getWorkerIds());
    int attemptCount = attemptCounts.merge(fragment.id(), 1, Integer::sum);
    // Listed first, so that the next fragment or the restart drops it unless it commits.
    releasedAttemptIds.add(call.attemptId());
    StoredOutput output =
        attempt.run(
            new AttemptMonitor(
                runner,
                call,
                request.settings(),
                workers,
                (progress, seconds) -> checkProgress(fragment, progress, seconds)));
    if (isLast) {
      attempt.fetchResult(output, plan.resultOrder(), spool.openSink());
    } else {
      releasedAttemptIds.clear();
      scheduler.commit(fragment, new CommittedOutput(output, call.mirrorNodeIds()));
    }
    double elapsedSeconds = runner.clock.getSecondsSince(startNanos) - startSeconds;
    runs.put(
        fragment.id(),
        new FragmentRun(
            fragment.id(), attemptCount, startSeconds, elapsedSeconds, attempt.getStatistics()));
    publishStatistics(0);
    if (!isLast) {
      long rowCount =
          attempt.getStatistics().values().stream()
              .mapToLong(FragmentStatistics::outputRowCount)
              .sum();
      checkPlan(
          new RunState(
              fragment.id(),
              List.of(Observation.ofCommittedOutput(rowCount)),
              0,
              0,
              scheduler.getCommittedFragmentIds()));
    }
  }

  private void checkProgress(Fragment fragment, FragmentProgress progress, double runningSeconds) {
    ToLongFunction<Scan> tableRowCounts =
        scan -> request.snapshot().getTable(scan.tableId()).getRowCount();
    checkPlan(
        new RunState(
            fragment.id(),
            ProgressExtrapolator.extrapolate(
                fragment, scheduler.getLayout(), progress, tableRowCounts),
            runningSeconds,
            progress.getScannedFraction(
                Plans.findNodes(fragment.root(), Scan.class), tableRowCounts),
            scheduler.getCommittedFragmentIds()));
  }

  /** Throws a {@link PlanRevision} if {@code state} makes another plan faster. */
  private void checkPlan(RunState state) {
    OptimizedPlan revised = optimized.replanner().revise(state);
    if (revised != null) {
      throw new PlanRevision(revised);
    }
  }

  private boolean compressesExchanges() {
    return switch (request.options().exchangeCompression()) {
      case AUTO -> optimized.prediction().getTotalWork().favorsCompression();
      case ON -> true;
      case OFF -> false;
    };
  }

  private void recover(@Nullable String failedNodeId) {
    abortReleasedAttempts(failedNodeId);
    selectWorkers();
    Set<String> selectedIds = getIncarnations(workers).keySet();
    releasedAttemptIds.addAll(scheduler.dropLostOutputs(selector.takeLostIds(), selectedIds));
    if (scheduler.tryResume()) {
      return;
    }
    long replanStartNanos = runner.clock.getNanoTime();
    restartWith(runner.optimize(request, workers));
    planningSeconds += runner.clock.getSecondsSince(replanStartNanos);
  }

  private void continueWith(OptimizedPlan plan) {
    if (scheduler.getCommittedFragmentIds().isEmpty()) {
      restartWithRevision(plan);
      return;
    }
    optimized = plan;
    request.progress().setPlan(plan);
    scheduler.continueWith(plan.plan());
    int lastKeptId = Collections.max(scheduler.getCommittedFragmentIds());
    runs.keySet().removeIf(fragmentId -> fragmentId > lastKeptId);
  }

  /** A revision has its first plan's workers, of which one may have been lost since. */
  private void restartWithRevision(OptimizedPlan plan) {
    boolean hasAllWorkers =
        getIncarnations(workers).keySet().containsAll(plan.plan().layout().taskNodeIds());
    restartWith(hasAllWorkers ? plan : runner.optimize(request, workers));
  }

  private void restartWith(OptimizedPlan plan) {
    releasedAttemptIds.addAll(scheduler.getCommittedAttemptIds());
    optimized = plan;
    request.progress().setPlan(plan);
    scheduler = new FragmentScheduler(plan.plan());
    runs.clear();
  }

  /** Waits briefly for the workers to free their memory; a frozen one never answers. */
  private void abortReleasedAttempts(@Nullable String failedNodeId) {
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (long attemptId : releasedAttemptIds) {
      runner
          .transport
          .callAll(contactedWorkerIds, new AbortAttempt(queryId, attemptId))
          .forEach(
              (nodeId, call) -> {
                if (!nodeId.equals(failedNodeId)) {
                  calls.add(call);
                }
              });
    }
    releasedAttemptIds.clear();
    Futures.await(
        CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
            .handle((_, _) -> true)
            .completeOnTimeout(false, ABORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
  }

  /** Sets {@link #workers} and {@link #tables} so that every scanned bucket has a replica. */
  private void selectWorkers() {
    while (true) {
      workers = selector.selectWorkers();
      tables = new TableVersions(request.snapshot(), getIncarnations(workers).keySet());
      try {
        tables.find(request.query().root());
        QueryRunner.checkAnyWorker(workers);
        return;
      } catch (TrivetException e) {
        if (!selector.forgetFailures()) {
          throw e;
        }
      }
    }
  }

  private QueryStatistics publishStatistics(long resultRowCount) {
    QueryStatistics statistics =
        new QueryStatistics(
            planningSeconds,
            queuedSeconds,
            runner.clock.getSecondsSince(startNanos),
            resultRowCount,
            replanCount,
            List.copyOf(runs.values()));
    request.progress().setStatistics(statistics);
    return statistics;
  }

  /** With a LIMIT, each task first sends twice its even share, and more only on demand. */
  private static int getFirstBlockRowCount(QueryPlan plan) {
    double share = ((double) plan.offset() + plan.limit()) / plan.layout().getTaskCount();
    return share > 1000 ? 0 : MIN_FIRST_BLOCK_ROW_COUNT + (int) (2 * share);
  }

  private static Map<String, Long> getIncarnations(List<WorkerStatus> workers) {
    return workers.stream().collect(toMap(WorkerStatus::getNodeId, WorkerStatus::incarnation));
  }

  private static NodeFailure createLossError(String nodeId) {
    return new NodeFailure(
        nodeId, List.of(), SqlState.CONNECTION_FAILURE, "it has failed or stalled");
  }
}
