package dev.trivet.coordinator.query;

import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Futures;
import dev.trivet.node.ExecutionOptions;
import dev.trivet.node.QueryMessages.AbortAttempt;
import dev.trivet.node.QueryMessages.CheckpointSpec;
import dev.trivet.node.QueryMessages.DemoteQuery;
import dev.trivet.node.QueryMessages.EndQuery;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.node.QueryMessages.StoredOutput;
import dev.trivet.node.QueryPriority;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.RunState;
import dev.trivet.optimizer.estimate.Observation;
import dev.trivet.optimizer.estimate.ProgressExtrapolator;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.QueryPlan;
import dev.trivet.plan.TaskLayout;
import dev.trivet.storage.table.TableVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Runs the fragments of a query's current plan, and keeps their outputs from run to run. */
final class PlanExecution {
  private static final Duration ABORT_TIMEOUT = Duration.ofMillis(500);
  private static final int MIN_FIRST_BLOCK_ROW_COUNT = 16;

  /** The workers of one run, and the replicas on them. */
  record Resources(List<WorkerStatus> workers, TableVersions tables) {}

  private final QueryRunner runner;
  private final QueryRequest request;
  private final long queryId;
  private final QueryProfiler profiler;
  private final Set<String> contactedWorkerIds = ConcurrentHashMap.newKeySet();
  private final List<Long> releasedAttemptIds = new ArrayList<>();
  private final SortedMap<Integer, FragmentCheckpoints> checkpoints = new TreeMap<>();
  private final List<Long> startedRangeIds = new ArrayList<>();
  private final GrantRestoration restoration;
  private ExecutionOptions options;
  private OptimizedPlan optimized;
  private FragmentScheduler scheduler;
  private @Nullable AttemptRunner lastAttempt;
  private volatile QueryPriority priority = QueryPriority.INITIAL;

  PlanExecution(
      QueryRunner runner,
      QueryRequest request,
      long queryId,
      QueryProfiler profiler,
      OptimizedPlan plan) {
    this.runner = runner;
    this.request = request;
    this.queryId = queryId;
    this.profiler = profiler;
    options = request.options();
    restoration = new GrantRestoration(() -> !runner.admission.isMemoryOvercommitted());
    optimized = plan;
    scheduler = new FragmentScheduler(plan.plan());
  }

  OptimizedPlan getPlan() {
    return optimized;
  }

  /** Returns whether a worker has not reported the end of the latest attempt. */
  boolean isUnfinishedOn(WorkerStatus worker) {
    return lastAttempt != null && lastAttempt.isUnfinishedOn(worker.getNodeId());
  }

  /** Returns whether a worker runs a lost worker's task besides the one that the plan gave it. */
  boolean hasWorkerWithSeveralTasks() {
    List<String> nodeIds = scheduler.getLayout().taskNodeIds();
    return Set.copyOf(nodeIds).size() < nodeIds.size();
  }

  /** Has the operators of later attempts spill beyond {@code grantBytes}, until it is restored. */
  void limitGrant(long grantBytes) {
    options = options.limitGrant(grantBytes);
    restoration.recordPreemption();
  }

  private boolean tryRestoreGrant(double runningSeconds) {
    boolean isRestored =
        restoration.tryRestoreGrant(runningSeconds, optimized.prediction().seconds());
    options = isRestored ? request.options() : options;
    return isRestored;
  }

  /** Runs on the admission thread. Workers that are contacted later get it with their fragment. */
  void applyPriority(QueryPriority newPriority) {
    priority = newPriority;
    runner.transport.callAll(contactedWorkerIds, new DemoteQuery(queryId, newPriority));
  }

  /**
   * Runs the remaining fragments, of which the last one fills {@code spool}.
   *
   * @param leaveWorker is called with each degraded worker whose disks keep delaying an attempt
   */
  RunOutcome runFragments(Resources resources, ResultSpool spool, Consumer<String> leaveWorker) {
    for (Fragment fragment : scheduler.getRemainingFragments()) {
      RunOutcome outcome = runFragment(fragment, resources, spool, leaveWorker);
      if (!(outcome instanceof RunOutcome.Succeeded)) {
        return outcome;
      }
      OptimizedPlan revised = isLast(fragment) ? null : reviseAfterCommit(fragment);
      if (revised != null) {
        return new RunOutcome.Revised(revised);
      }
    }
    return new RunOutcome.Succeeded();
  }

  /**
   * Moves the plan to {@code usableIds}, after the outputs on {@code lostIds} are gone. Returns
   * false if no committed output or range remains.
   */
  boolean tryResume(Set<String> lostIds, Set<String> usableIds) {
    releasedAttemptIds.addAll(scheduler.dropLostOutputs(lostIds, usableIds));
    checkpoints
        .values()
        .forEach(ranges -> releasedAttemptIds.addAll(ranges.dropLostRanges(lostIds, usableIds)));
    boolean hasCommittedWork =
        !scheduler.getCommittedFragmentIds().isEmpty()
            || checkpoints.values().stream().anyMatch(FragmentCheckpoints::hasCommittedRanges);
    return hasCommittedWork
        && scheduler.tryMoveTasks(
            request.snapshot().getScanPlacement().replicas(),
            checkpoints.values().stream().anyMatch(FragmentCheckpoints::requiresSameTasks));
  }

  OptimizedPlan replanLargeBroadcast(int joinId) {
    return optimized.replanner().replanLargeBroadcast(joinId, scheduler.getCommittedFragmentIds());
  }

  /** Switches to a plan that reads the committed outputs. Returns false if there are none. */
  boolean tryContinueWith(OptimizedPlan plan) {
    if (scheduler.getCommittedFragmentIds().isEmpty()) {
      return false;
    }
    optimized = plan;
    scheduler.continueWith(plan.plan());
    int lastKeptId = Collections.max(scheduler.getCommittedFragmentIds());
    profiler.changePlan(plan, lastKeptId + 1);
    dropCheckpointsFrom(lastKeptId + 1);
    return true;
  }

  void restartWith(OptimizedPlan plan) {
    releasedAttemptIds.addAll(scheduler.getCommittedAttemptIds());
    optimized = plan;
    scheduler = new FragmentScheduler(plan.plan());
    profiler.changePlan(plan, 0);
    dropCheckpointsFrom(0);
  }

  /** Waits briefly for the workers to free their memory; a frozen one never answers. */
  void abortReleasedAttempts(@Nullable String failedNodeId) {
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
    Futures.awaitQuietly(calls, ABORT_TIMEOUT);
  }

  /** Has the workers stop the query, without waiting for them. */
  void endQuery() {
    runner.transport.callAll(contactedWorkerIds, new EndQuery(queryId));
    startedRangeIds.forEach(runner.runningRanges::remove);
  }

  private void dropCheckpointsFrom(int firstFragmentId) {
    Map<Integer, FragmentCheckpoints> dropped = checkpoints.tailMap(firstFragmentId);
    dropped.values().forEach(ranges -> releasedAttemptIds.addAll(ranges.getRangeIds()));
    dropped.clear();
  }

  private @Nullable CheckpointSpec beginCheckpoints(Fragment fragment, List<WorkerStatus> workers) {
    TaskLayout layout = scheduler.getLayout();
    FragmentCheckpoints ranges =
        checkpoints.computeIfAbsent(
            fragment.id(),
            _ ->
                new CheckpointPlanner(optimized, layout, runner.describeResources(request, workers))
                    .planCheckpoints(fragment)
                    .orElse(null));
    if (ranges == null) {
      return null;
    }
    CheckpointSpec spec =
        ranges.beginAttempt(
            layout, scheduler.chooseMirrors(request.snapshot().getPlacement()), runner::createId);
    startedRangeIds.addAll(spec.rangeIds());
    ranges.getRunningRanges().forEach(range -> runner.runningRanges.put(range.rangeId, range));
    return spec;
  }

  private RunOutcome runFragment(
      Fragment fragment, Resources resources, ResultSpool spool, Consumer<String> leaveWorker) {
    releasedAttemptIds.addAll(scheduler.releaseUnusedOutputs());
    RunFragment call = createCall(fragment, resources);
    AttemptRunner attempt = new AttemptRunner(runner, call);
    lastAttempt = attempt;
    contactedWorkerIds.addAll(attempt.getWorkerIds());
    boolean isResumed = attempt.getRangeStatistics().resumedFraction() > 0;
    profiler.beginAttempt(attempt);
    // Listed first, so that the next fragment or the restart drops it unless it commits.
    releasedAttemptIds.add(call.attemptId());
    RunOutcome outcome =
        attempt.run(
            new AttemptMonitor(
                runner,
                call,
                request.settings(),
                resources.workers(),
                leaveWorker,
                (progress, seconds, hasLoadDemand) -> {
                  if (!hasLoadDemand && tryRestoreGrant(seconds)) {
                    return optimized;
                  }
                  // The counters of a resumed attempt lack the committed ranges.
                  return isResumed ? null : reviseDuringAttempt(fragment, progress, seconds);
                }));
    if (!(outcome instanceof RunOutcome.Succeeded)) {
      return outcome;
    }
    StoredOutput output = attempt.collectOutput();
    if (isLast(fragment)) {
      attempt.deliverResult(output, optimized.plan(), request.target(), spool);
    } else {
      releasedAttemptIds.clear();
      scheduler.commit(fragment, new CommittedOutput(output, call.mirrorNodeIds()));
    }
    profiler.commitAttempt();
    return outcome;
  }

  private RunFragment createCall(Fragment fragment, Resources resources) {
    boolean isLast = isLast(fragment);
    List<TableVersion> tables = resources.tables().find(fragment.root());
    return new RunFragment(
        queryId,
        runner.createId(),
        fragment,
        scheduler.getLayout(),
        tables,
        scheduler.getInputs(fragment),
        fragment.mirrored() && !isLast
            ? scheduler.chooseMirrors(request.snapshot().getPlacement())
            : List.of(),
        beginCheckpoints(fragment, resources.workers()),
        MovableWorkFinder.findWork(
            optimized, fragment, tables, scheduler.getLayout().getTaskCount(), isLast),
        isLast ? getFirstBlockRowCount(optimized.plan()) : 0,
        isLast,
        isLast
            && request.target() == null
            && ResultFetcher.favorsCompression(
                optimized.plan(), resources.workers(), options.exchangeCompression()),
        List.copyOf(releasedAttemptIds),
        priority,
        compressesExchanges(resources),
        options);
  }

  private boolean isLast(Fragment fragment) {
    return fragment.id() == optimized.plan().fragments().getLast().id();
  }

  private @Nullable OptimizedPlan reviseAfterCommit(Fragment fragment) {
    long rowCount = Objects.requireNonNull(lastAttempt).getReports().getOutputRowCount();
    List<Observation> observations = List.of(Observation.ofCommittedOutput(rowCount));
    return optimized
        .replanner()
        .revise(
            new RunState(fragment.id(), observations, 0, 0, scheduler.getCommittedFragmentIds()));
  }

  private @Nullable OptimizedPlan reviseDuringAttempt(
      Fragment fragment, FragmentProgress progress, double runningSeconds) {
    ToLongFunction<Scan> tableRowCounts =
        scan -> request.snapshot().getTable(scan.tableId()).getRowCount();
    RunState state =
        new RunState(
            fragment.id(),
            ProgressExtrapolator.extrapolate(
                fragment, scheduler.getLayout(), progress, tableRowCounts),
            runningSeconds,
            progress.getScannedFraction(
                Plans.findNodes(fragment.root(), Scan.class), tableRowCounts),
            scheduler.getCommittedFragmentIds());
    return optimized.replanner().revise(state);
  }

  private boolean compressesExchanges(Resources resources) {
    double linkBytesPerCoreSecond =
        resources.workers().stream()
            .mapToDouble(worker -> worker.rates().linkBytesPerSecond() / worker.rates().coreCount())
            .min()
            .orElse(0);
    return switch (request.options().exchangeCompression()) {
      case AUTO -> optimized.prediction().getTotalWork().favorsCompression(linkBytesPerCoreSecond);
      case ON -> true;
      case OFF -> false;
    };
  }

  /** With a LIMIT, each task first sends twice its even share, and more only on demand. */
  private static int getFirstBlockRowCount(QueryPlan plan) {
    double share = ((double) plan.offset() + plan.limit()) / plan.layout().getTaskCount();
    return share > 1000 ? 0 : MIN_FIRST_BLOCK_ROW_COUNT + (int) (2 * share);
  }
}
