package dev.trivet.coordinator.query;

import static java.util.Objects.requireNonNull;

import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Clock;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.explain.ProgressEstimator;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.OperatorStatistics;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.QueryStatistics;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import dev.trivet.plan.WorkerReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Combines the reports of a query's attempts, and publishes them to its {@link QueryProgress}: at
 * intervals, at each commit, and after a failure or a cancellation.
 */
final class QueryProfiler {
  private static final long MIN_INTERVAL_MILLIS = 500;

  /** Limits a query to 125 reports a second. */
  private static final long INTERVAL_MILLIS_PER_WORKER = 8;

  private final Clock clock;
  private final QueryProgress progress;
  private final long startNanos;
  private final int laneCount;
  private final boolean storesRows;
  private final Map<Long, Long> tableRowCounts = new HashMap<>();
  private final Map<Integer, Integer> attemptCounts = new HashMap<>();
  private final SortedMap<Integer, FragmentRun> runs = new TreeMap<>();
  private final SortedMap<Integer, AttemptReports> runReports = new TreeMap<>();

  /** Their last reports can arrive after the next attempt has begun. */
  private final List<AttemptReports> discardedReports = new ArrayList<>();

  private OptimizedPlan plan;
  private @Nullable AttemptRunner uncommittedAttempt;
  private CompletableFuture<Boolean> pollTimer = new CompletableFuture<>();
  private double attemptStartSeconds;
  private double planningSeconds;
  private double queuedSeconds;
  private double endSeconds = Double.POSITIVE_INFINITY;
  private int replanCount;

  /** Creates the profiler of a query that has been planned since {@code startNanos}. */
  QueryProfiler(
      Clock clock,
      QueryRequest request,
      OptimizedPlan plan,
      List<WorkerStatus> workers,
      long startNanos) {
    this.clock = clock;
    this.plan = plan;
    this.startNanos = startNanos;
    progress = request.progress();
    storesRows = request.target() != null;
    laneCount = workers.stream().mapToInt(WorkerStatus::laneCount).sum();
    planningSeconds = clock.getSecondsSince(startNanos);
    for (Scan scan : Plans.findNodes(request.query().root(), Scan.class)) {
      tableRowCounts.computeIfAbsent(
          scan.tableId(), tableId -> request.snapshot().getTable(tableId).getRowCount());
    }
  }

  synchronized void recordAdmission() {
    queuedSeconds = getElapsedSeconds() - planningSeconds;
    schedulePoll();
  }

  synchronized void addPlanningSeconds(double seconds) {
    planningSeconds += seconds;
  }

  synchronized void recordReplanning() {
    replanCount++;
  }

  /** Switches to a plan that shares only its first {@code keptFragmentCount} fragments. */
  synchronized void changePlan(OptimizedPlan newPlan, int keptFragmentCount) {
    discardUncommittedAttempt();
    List.copyOf(runReports.tailMap(keptFragmentCount).keySet()).forEach(this::discardRun);
    plan = newPlan;
    progress.setPlan(newPlan);
    var _ = publishStatistics(0);
  }

  synchronized void beginAttempt(AttemptRunner attempt) {
    int fragmentId = attempt.getReports().fragmentId;
    discardUncommittedAttempt();
    discardRun(fragmentId);
    runReports.put(fragmentId, attempt.getReports());
    attemptCounts.merge(fragmentId, 1, Integer::sum);
    attemptStartSeconds = getElapsedSeconds();
    uncommittedAttempt = attempt;
  }

  synchronized void commitAttempt() {
    AttemptRunner attempt = requireNonNull(uncommittedAttempt);
    recordRun(attempt, attempt.getReports().copyReports(), /* isCommitted= */ true);
    uncommittedAttempt = null;
    var _ = publishStatistics(0);
  }

  /** Does not wait: the last reports of a failed attempt are published when they have arrived. */
  synchronized void endQuery() {
    endSeconds = getElapsedSeconds();
    pollTimer.cancel(false);
    if (uncommittedAttempt != null) {
      progress.setLastUpdate(publishAfterPoll(uncommittedAttempt.getReports()));
    }
  }

  synchronized QueryStatistics publishStatistics(long resultRowCount) {
    ProgressEstimator estimator = new ProgressEstimator(plan, tableRowCounts, runs, laneCount);
    AttemptRunner attempt = uncommittedAttempt;
    if (attempt != null) {
      Map<String, WorkerReport> reports = attempt.getReports().copyReports();
      recordRun(attempt, reports, /* isCommitted= */ false);
      reports.values().stream()
          .map(WorkerReport::progress)
          .reduce(FragmentProgress::add)
          .ifPresent(counters -> estimator.setRunningAttempt(counters, attempt.getLayout()));
    }
    QueryStatistics statistics =
        new QueryStatistics(
            planningSeconds,
            queuedSeconds,
            getElapsedSeconds(),
            resultRowCount,
            replanCount,
            discardedReports.stream().map(AttemptReports::copyStatistics).toList(),
            List.copyOf(runs.values()));
    // After its plan, a write still seals and commits its rows, which reports no progress.
    progress.setProfile(
        plan,
        statistics,
        estimator
            .estimateDoneFraction()
            .filter(fraction -> fraction < 1 || !storesRows)
            .orElse(null));
    return statistics;
  }

  private void schedulePoll() {
    long intervalMillis =
        Math.max(
            MIN_INTERVAL_MILLIS, INTERVAL_MILLIS_PER_WORKER * plan.plan().layout().getTaskCount());
    pollTimer =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, intervalMillis, TimeUnit.MILLISECONDS);
    var _ = pollTimer.thenRunAsync(this::pollWorkers, Thread::startVirtualThread);
  }

  private synchronized void pollWorkers() {
    if (Double.isInfinite(endSeconds)) {
      schedulePoll();
      if (uncommittedAttempt != null) {
        uncommittedAttempt.getReports().requestReports();
        var _ = publishAfterPoll(uncommittedAttempt.getReports());
      }
    }
  }

  private CompletableFuture<?> publishAfterPoll(AttemptReports reports) {
    return reports
        .getLastPoll()
        .thenRunAsync(this::publishUncommittedAttempt, Thread::startVirtualThread);
  }

  private synchronized void publishUncommittedAttempt() {
    if (uncommittedAttempt != null) {
      var _ = publishStatistics(0);
    }
  }

  private void recordRun(
      AttemptRunner attempt, Map<String, WorkerReport> reports, boolean isCommitted) {
    int fragmentId = attempt.getReports().fragmentId;
    runs.put(
        fragmentId,
        new FragmentRun(
            fragmentId,
            requireNonNull(attemptCounts.get(fragmentId)),
            isCommitted,
            attemptStartSeconds,
            getElapsedSeconds() - attemptStartSeconds,
            attempt.getRangeStatistics(),
            AttemptReports.selectStatistics(reports),
            OperatorStatistics.combineReports(reports)));
  }

  private void discardUncommittedAttempt() {
    if (uncommittedAttempt != null) {
      discardRun(uncommittedAttempt.getReports().fragmentId);
      uncommittedAttempt = null;
    }
  }

  private void discardRun(int fragmentId) {
    AttemptReports reports = runReports.remove(fragmentId);
    if (reports != null) {
      discardedReports.add(reports);
      runs.remove(fragmentId);
    }
  }

  private double getElapsedSeconds() {
    return Math.min(endSeconds, clock.getSecondsSince(startNanos));
  }
}
