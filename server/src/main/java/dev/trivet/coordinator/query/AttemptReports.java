package dev.trivet.coordinator.query;

import dev.trivet.io.network.Transport;
import dev.trivet.node.QueryMessages.GetReport;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.WorkerReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The latest report of each worker on one attempt. Any thread may use it, and no method waits. */
final class AttemptReports {
  /** A worker that is frozen keeps its previous report. */
  private static final long REPLY_TIMEOUT_MILLIS = 1000;

  final int fragmentId;

  private final Transport transport;
  private final GetReport request;
  private final Set<String> unfinishedIds = ConcurrentHashMap.newKeySet();
  private final Map<String, WorkerReport> reports = new ConcurrentHashMap<>();
  private volatile CompletableFuture<?> lastPoll = CompletableFuture.completedFuture(null);

  AttemptReports(Transport transport, RunFragment attempt) {
    this.transport = transport;
    fragmentId = attempt.fragment().id();
    request = new GetReport(attempt.queryId(), attempt.attemptId());
    unfinishedIds.addAll(attempt.layout().taskNodeIds());
  }

  void setFinalReport(String nodeId, WorkerReport report) {
    unfinishedIds.remove(nodeId);
    reports.put(nodeId, report);
  }

  /** Asks the workers without a final report. {@link #getLastPoll} completes after the replies. */
  void requestReports() {
    if (unfinishedIds.isEmpty()) {
      return;
    }
    CompletableFuture<?>[] replies =
        transport.callAll(List.copyOf(unfinishedIds), request).entrySet().stream()
            .map(
                call ->
                    call.getValue()
                        .orTimeout(REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                        .thenAccept(report -> acceptReport(call.getKey(), report)))
            .toArray(CompletableFuture[]::new);
    lastPoll = CompletableFuture.allOf(replies).exceptionally(_ -> null);
  }

  CompletableFuture<?> getLastPoll() {
    return lastPoll;
  }

  /** Returns a copy of the reports, sorted by node identifier. */
  Map<String, WorkerReport> copyReports() {
    return new TreeMap<>(reports);
  }

  long getOutputRowCount() {
    return reports.values().stream()
        .mapToLong(report -> report.statistics().outputRowCount())
        .sum();
  }

  Map<String, FragmentStatistics> copyStatistics() {
    return selectStatistics(copyReports());
  }

  static Map<String, FragmentStatistics> selectStatistics(Map<String, WorkerReport> reports) {
    Map<String, FragmentStatistics> workers = new LinkedHashMap<>();
    reports.forEach((nodeId, report) -> workers.put(nodeId, report.statistics()));
    return workers;
  }

  private void acceptReport(String nodeId, WorkerReport report) {
    reports.merge(
        nodeId, report, (previous, _) -> unfinishedIds.contains(nodeId) ? report : previous);
  }
}
