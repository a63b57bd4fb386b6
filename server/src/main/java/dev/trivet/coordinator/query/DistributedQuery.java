package dev.trivet.coordinator.query;

import static java.util.stream.Collectors.toMap;

import dev.trivet.columnar.Retry;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.admission.AdmissionService;
import dev.trivet.coordinator.admission.Demand;
import dev.trivet.coordinator.admission.UserShare;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.query.QueryProgress.Phase;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.ThreadScope;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.control.NodeResource;
import dev.trivet.node.QueryPriority;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.plan.FragmentSize;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one query on the workers. After each run, its {@link RunOutcome} decides what follows. */
final class DistributedQuery {
  private static final Logger LOG = LoggerFactory.getLogger(DistributedQuery.class);

  /** So many stalls in one query indicate saturated hosts, on which restarts would starve it. */
  private static final int MAX_SHORT_STALL_COUNT = 3;

  private final QueryRunner runner;
  private final QueryRequest request;
  private final long queryId;
  private final WorkerSelector selector;
  private final CrashCounter crashes;
  private final FailureCounter failures = new FailureCounter();
  private final AtomicInteger stallCount = new AtomicInteger();
  private final IoAccount fetchAccount = new IoAccount();
  private final QueryProfiler profiler;
  private final PlanExecution execution;
  private PlanExecution.Resources resources;

  /** Plans the query. */
  DistributedQuery(QueryRunner runner, QueryRequest request, long queryId) {
    this.runner = runner;
    this.request = request;
    this.queryId = queryId;
    long startNanos = runner.clock.getNanoTime();
    selector = new WorkerSelector(runner.membership, runner.stalls, failures, request);
    crashes = new CrashCounter(runner, request.snapshot().getPlacement());
    resources = runner.diagnoser.callWithConfirmedView(this::selectResources);
    OptimizedPlan plan = runner.optimize(request, resources.workers());
    profiler = new QueryProfiler(runner.clock, request, plan, resources.workers(), startNanos);
    execution = new PlanExecution(runner, request, queryId, profiler, plan);
  }

  QueryResult run() {
    request.progress().setPhase(Phase.QUEUED);
    try (AdmissionService.Ticket ticket =
        runner.admission.enqueueQuery(
            queryId, computeDemand(execution.getPlan()), this::applyPriority)) {
      ticket.awaitAdmission();
      profiler.recordAdmission();
      request.progress().setPhase(Phase.RUNNING);
      return runUntilSuccess(ticket);
    } finally {
      execution.endQuery();
      profiler.endQuery();
    }
  }

  private void applyPriority(QueryPriority priority) {
    fetchAccount.setPriority(priority.devicePriority());
    execution.applyPriority(priority);
  }

  private Demand computeDemand(OptimizedPlan optimized) {
    long memoryBytes =
        resources.workers().stream().mapToLong(WorkerStatus::memoryBytes).min().orElseThrow();
    long planBytes = FragmentSize.estimatePlanBytes(optimized.plan());
    long maxPlanBytes = FragmentSize.getMaxPlanBytes(memoryBytes);
    if (planBytes > maxPlanBytes) {
      throw new TrivetException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the plan and its constants need %d bytes, and a worker with memory_bytes = %d has %d for plans"
              .formatted(planBytes, memoryBytes, maxPlanBytes));
    }
    double planFraction = (double) planBytes / maxPlanBytes;
    return new Demand(
        Math.max(
            planFraction,
            (double) optimized.plan().memoryBytes() / MemoryPool.getSpillableBytes(memoryBytes)),
        optimized.prediction().seconds(),
        optimized.prediction().getTotalWork(),
        request.options().sharesFairly(),
        planFraction,
        UserShare.of(request.options().limits(), memoryBytes));
  }

  private QueryResult runUntilSuccess(AdmissionService.Ticket ticket) {
    while (true) {
      OptimizedPlan plan = execution.getPlan();
      ResultSpool spool = new ResultSpool(plan.plan(), runner, request, fetchAccount);
      RunOutcome outcome = runFragments(spool);
      if (!(outcome instanceof RunOutcome.Succeeded)) {
        spool.close();
        Futures.checkInterrupted();
      }
      switch (outcome) {
        case RunOutcome.Succeeded() -> {
          return new QueryResult(spool, plan, profiler.publishStatistics(spool.getRowCount()));
        }
        case RunOutcome.Revised(OptimizedPlan revised) when revised.equals(plan) ->
            continueWithRevision(revised, "the memory that it lost to another query is free");
        case RunOutcome.Revised(OptimizedPlan revised) ->
            continueWithRevision(revised, "the plan's row counts differ from their estimates");
        case RunOutcome.BroadcastExceeded(int joinId) ->
            continueWithRevision(
                execution.replanLargeBroadcast(joinId),
                "the replicated build side of join " + joinId + " exceeds its limit");
        case RunOutcome.GrantReduced(long grantBytes) -> continueWithGrant(grantBytes);
        case RunOutcome.NodeFailed(NodeFailure failure) -> handleNodeFailure(failure, ticket);
        case RunOutcome.QueryFailed(TrivetException error) -> handleQueryError(error);
      }
    }
  }

  /** Runs the remaining fragments on a thread that the failure of any worker interrupts. */
  private RunOutcome runFragments(ResultSpool spool) {
    ThreadScope threads = new ThreadScope();
    CompletableFuture<RunOutcome> outcome = new CompletableFuture<>();
    List<WorkerStatus> workers = resources.workers();
    Map<String, Long> incarnations = getIncarnations(workers);
    Consumer<String> leaveWorker =
        nodeId -> {
          if (selector.canLeaveWorker(nodeId, workers)) {
            threads.fail(
                new NodeFailure(nodeId, List.of(), SqlState.CONNECTION_FAILURE, "it is degraded"));
          }
        };
    // AttemptMonitor relieves a degraded disk without a restart, if it can.
    Consumer<WorkerStatus> leaveIfDegraded =
        worker -> {
          if (worker.degradedResources().stream()
              .anyMatch(resource -> resource != NodeResource.DISK)) {
            leaveWorker.accept(worker.getNodeId());
          }
        };
    try (Membership.Subscription _ =
            runner.membership.addFailureListener(
                worker -> {
                  if (incarnations.getOrDefault(worker.getNodeId(), 0L) == worker.incarnation()) {
                    threads.fail(createLossError(worker.getNodeId()));
                  }
                });
        Membership.Subscription _ = runner.membership.addDegradationListener(leaveIfDegraded);
        Membership.Subscription _ =
            addStallListener(
                nodeId -> {
                  if (incarnations.containsKey(nodeId)) {
                    stallCount.incrementAndGet();
                    threads.fail(createLossError(nodeId));
                  }
                })) {
      Map<String, Long> currentIncarnations = getIncarnations(selector.getResponsiveWorkers());
      incarnations.forEach(
          (nodeId, incarnation) -> {
            if (!incarnation.equals(currentIncarnations.get(nodeId))) {
              threads.fail(createLossError(nodeId));
            }
          });
      for (String nodeId : runner.membership.getDegradedIds()) {
        runner.membership.findWorker(nodeId).ifPresent(leaveIfDegraded);
      }
      threads.run(() -> outcome.complete(execution.runFragments(resources, spool, leaveWorker)));
      return outcome.join();
    } catch (RuntimeException e) {
      return RunOutcome.ofError(TrivetException.from(e));
    }
  }

  private Membership.Subscription addStallListener(Consumer<String> listener) {
    return stallCount.get() < MAX_SHORT_STALL_COUNT
        ? runner.stalls.addStallListener(listener)
        : runner.stalls.addLongStallListener(listener);
  }

  private void handleNodeFailure(NodeFailure failure, AdmissionService.Ticket ticket) {
    boolean isOnlyQuery = !runner.admission.hasOtherRunningQueries(queryId);
    Optional<Duration> restartDelay = failures.recordFailure(failure, resources.workers());
    if (restartDelay.isEmpty()) {
      runner.diagnoser.awaitConfirmedView();
      throw failure;
    }
    LOG.warn("query {} restarts after a failure of {}", queryId, failure.getMessage());
    selector.recordFailure(failure);
    execution.abortReleasedAttempts(failure.nodeId);
    crashes.recordFailedRun(
        resources.workers().stream().filter(execution::isUnfinishedOn).toList(), isOnlyQuery);
    runner.clock.sleep(restartDelay.get());
    // First, because an unavailable table is the more useful error.
    changeWorkers();
    crashes.checkLimit();
    if (crashes.needsSuspectLock()) {
      LOG.warn(
          "query {} has seen two workers exit, and runs apart from other such queries", queryId);
      request.progress().setPhase(Phase.QUEUED);
      ticket.acquireSuspectLock();
      request.progress().setPhase(Phase.RUNNING);
      crashes.recordSuspectLock();
      changeWorkers();
    }
    if (failures.lacksDiskSpace(resources.workers())) {
      throw failure;
    }
  }

  /** Throws {@code error}, unless it may be due to the plan or to the choice of workers. */
  private void handleQueryError(TrivetException error) {
    OptimizedPlan revised =
        Retry.WITHOUT_SPECULATION.appliesTo(error)
            ? execution.getPlan().replanner().replanWithoutSpeculation()
            : null;
    if (revised != null) {
      recordReplanning(
          "a late lookup may have a duplicate key, or deferred joins left too few rows");
      restartWithRevision(revised);
    } else if (Retry.ON_ALL_WORKERS.appliesTo(error) && selector.readmitAllWorkers()) {
      // The intact copy of a corrupt section may be on a worker that this query has avoided.
      execution.abortReleasedAttempts(null);
      changeWorkers();
    } else if (Retry.WITH_ONE_TASK_PER_WORKER.appliesTo(error)
        && execution.hasWorkerWithSeveralTasks()) {
      recordReplanning("a worker lacks the memory for a lost worker's task");
      execution.restartWith(runner.optimize(request, resources.workers()));
      execution.abortReleasedAttempts(null);
    } else {
      throw resources.tables().translateScanError(error);
    }
  }

  private void changeWorkers() {
    resources = runner.diagnoser.callWithConfirmedView(this::selectResources);
    if (!execution.tryResume(
        selector.takeLostIds(), getIncarnations(resources.workers()).keySet())) {
      long replanStartNanos = runner.clock.getNanoTime();
      execution.restartWith(runner.optimize(request, resources.workers()));
      profiler.addPlanningSeconds(runner.clock.getSecondsSince(replanStartNanos));
    } else {
      LOG.info("query {} resumes from its committed outputs and ranges", queryId);
    }
  }

  private void continueWithGrant(long grantBytes) {
    LOG.info(
        "query {} restarts with {} bytes on each worker, because another statement needs memory",
        queryId,
        grantBytes);
    execution.limitGrant(grantBytes);
    execution.abortReleasedAttempts(null);
    changeWorkers();
  }

  private void continueWithRevision(OptimizedPlan plan, String reason) {
    recordReplanning(reason);
    if (!execution.tryContinueWith(plan)) {
      restartWithRevision(plan);
    }
  }

  /** A revision has its first plan's workers, of which one may have been lost since. */
  private void restartWithRevision(OptimizedPlan plan) {
    boolean hasAllWorkers =
        getIncarnations(resources.workers())
            .keySet()
            .containsAll(plan.plan().layout().taskNodeIds());
    execution.restartWith(hasAllWorkers ? plan : runner.optimize(request, resources.workers()));
  }

  private void recordReplanning(String reason) {
    LOG.info("query {} is planned again: {}", queryId, reason);
    profiler.recordReplanning();
  }

  /** Returns workers that have a replica of every scanned bucket. */
  private PlanExecution.Resources selectResources() {
    while (true) {
      List<WorkerStatus> workers = selector.selectWorkers(this::canRunOn);
      try {
        return createResources(workers);
      } catch (TrivetException e) {
        if (!selector.forgetFailures()) {
          throw e;
        }
      }
    }
  }

  private boolean canRunOn(List<WorkerStatus> workers) {
    try {
      var _ = createResources(workers);
      return true;
    } catch (TrivetException _) {
      return false;
    }
  }

  private PlanExecution.Resources createResources(List<WorkerStatus> workers) {
    TableVersions tables = new TableVersions(request.snapshot(), getIncarnations(workers).keySet());
    tables.find(request.query().root());
    return new PlanExecution.Resources(QueryRunner.checkAnyWorker(workers), tables);
  }

  private static Map<String, Long> getIncarnations(List<WorkerStatus> workers) {
    return workers.stream().collect(toMap(WorkerStatus::getNodeId, WorkerStatus::incarnation));
  }

  private static NodeFailure createLossError(String nodeId) {
    return new NodeFailure(
        nodeId, List.of(), SqlState.CONNECTION_FAILURE, "it has failed or stalled");
  }
}
