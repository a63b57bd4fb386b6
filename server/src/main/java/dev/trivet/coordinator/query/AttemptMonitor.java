package dev.trivet.coordinator.query;

import static java.util.stream.Collectors.toMap;

import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Futures;
import dev.trivet.node.QueryMessages.GetProgress;
import dev.trivet.node.QueryMessages.ReadFromReplicas;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.node.QueryMessages.WorkerProgress;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.PlannerSettings;
import dev.trivet.optimizer.PlannerSettings.NodeShares;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.plan.FragmentProgress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the workers' progress while an attempt runs, at growing intervals. */
final class AttemptMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(AttemptMonitor.class);

  /** A poll costs two messages for each worker, so a short attempt gets none. */
  private static final double MIN_INTERVAL_SECONDS = 0.05;

  private static final double MIN_INTERVAL_SECONDS_PER_WORKER = 0.0004;
  private static final double MIN_CORE_COUNT = 0.1;

  /** An error is noticed at most this fraction of the attempt's time after it shows. */
  private static final double INTERVAL_GROWTH = 0.2;

  /** Judges the running plan by the summed counters, and by the attempt's seconds so far. */
  interface PlanReviser {
    /**
     * Returns a faster plan, or null.
     *
     * @param hasLoadDemand whether any worker reports {@link WorkerProgress#hasLoadDemand}
     */
    @Nullable OptimizedPlan revisePlan(
        FragmentProgress progress, double runningSeconds, boolean hasLoadDemand);
  }

  private final QueryRunner runner;
  private final RunFragment request;
  private final Set<String> workerIds;
  private final @Nullable DiskLagDetector lagDetector;
  private final ThresholdPublisher thresholds;
  private final PlanReviser reviser;
  private final Consumer<String> leaveWorker;
  private final double minIntervalSeconds;

  AttemptMonitor(
      QueryRunner runner,
      RunFragment request,
      PlannerSettings settings,
      List<WorkerStatus> workers,
      Consumer<String> leaveWorker,
      PlanReviser reviser) {
    this.runner = runner;
    this.request = request;
    this.reviser = reviser;
    this.leaveWorker = leaveWorker;
    workerIds = Set.copyOf(request.layout().taskNodeIds());
    // A poll takes the same CPU time on a worker that has only a fraction of a core.
    double coreCount =
        workers.stream().mapToDouble(worker -> worker.rates().coreCount()).average().orElse(1);
    minIntervalSeconds =
        Math.max(
            MIN_INTERVAL_SECONDS / Math.clamp(coreCount, MIN_CORE_COUNT, 1),
            MIN_INTERVAL_SECONDS_PER_WORKER * workerIds.size());
    thresholds = new ThresholdPublisher(runner.transport, request, workerIds);
    lagDetector =
        settings.nodeShares() == NodeShares.MEASURED && settings.allows(Optimization.REPLICA_READS)
            ? new DiskLagDetector(
                request.layout(),
                workers.stream().collect(toMap(WorkerStatus::getNodeId, WorkerStatus::rates)))
            : null;
  }

  /** Returns the result of {@code end}, unless a faster plan is found first. */
  RunOutcome monitorUntil(CompletableFuture<RunOutcome> end) {
    long startNanos = runner.clock.getNanoTime();
    while (true) {
      double seconds =
          Math.max(minIntervalSeconds, INTERVAL_GROWTH * runner.clock.getSecondsSince(startNanos));
      Futures.awaitQuietly(List.of(end), Duration.ofNanos((long) (seconds * 1e9)));
      Map<String, WorkerProgress> reports = end.isDone() ? Map.of() : pollWorkers(end);
      if (end.isDone()) {
        return end.join();
      }
      thresholds.acceptReports(reports.values());
      if (reports.size() == workerIds.size()) {
        double runningSeconds = runner.clock.getSecondsSince(startNanos);
        FragmentProgress progress =
            reports.values().stream()
                .map(WorkerProgress::counters)
                .reduce(FragmentProgress::add)
                .orElseThrow();
        boolean hasLoadDemand = reports.values().stream().anyMatch(WorkerProgress::hasLoadDemand);
        OptimizedPlan revised = reviser.revisePlan(progress, runningSeconds, hasLoadDemand);
        if (revised != null) {
          return new RunOutcome.Revised(revised);
        }
        relieveLaggingDisks(reports, runningSeconds);
      }
    }
  }

  private void relieveLaggingDisks(Map<String, WorkerProgress> reports, double seconds) {
    if (lagDetector != null) {
      Set<String> degradedIds = runner.membership.getDegradedIds();
      for (String nodeId : lagDetector.findNewLaggingWorkers(reports, seconds)) {
        LOG.info(
            "the disks of worker {} lag in query {}, so it reads from other replicas",
            nodeId,
            request.queryId());
        var _ =
            runner.transport.call(
                nodeId, new ReadFromReplicas(request.queryId(), request.attemptId()));
      }
      degradedIds.stream().filter(lagDetector::isPersistentlyBusy).forEach(leaveWorker);
    }
  }

  /** A worker that fails or has not started is left out. Its failure also ends the attempt. */
  private Map<String, WorkerProgress> pollWorkers(CompletableFuture<?> end) {
    Map<String, CompletableFuture<WorkerProgress>> calls =
        runner.transport.callAll(
            workerIds,
            new GetProgress(request.queryId(), request.attemptId(), thresholds.getScoreCount()));
    CompletableFuture<?> replies =
        CompletableFuture.allOf(calls.values().toArray(CompletableFuture[]::new))
            .exceptionally(_ -> null);
    Futures.await(CompletableFuture.anyOf(replies, end));
    return Futures.getResults(calls);
  }
}
