package dev.trivet.session.monitoring;

import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.optimizer.explain.Explain;
import dev.trivet.pgcatalog.CatalogRow;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.QueryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the history keeps of a query's profile: sums over all workers, except that {@code
 * peakMemoryBytes} is the largest of one. A confidential query has only its times.
 */
record QueryMeasurements(
    @Nullable Double doneFraction,
    double planningSeconds,
    double queuedSeconds,
    double cpuSeconds,
    @Nullable Long diskBytes,
    @Nullable Long sentBytes,
    @Nullable Long spilledBytes,
    @Nullable Long peakMemoryBytes,
    @Nullable String plan) {
  static final int MAX_PLAN_LENGTH = 32_000;

  /** Summarizes an ended query on another thread. The result does not refer to its plan. */
  static CompletableFuture<QueryMeasurements> summarizeAsync(
      QueryProgress progress, boolean keepsPlan) {
    return progress
        .getLastUpdate()
        .handleAsync((_, _) -> summarizeProfile(progress, keepsPlan), Thread::startVirtualThread);
  }

  void addValues(CatalogRow row) {
    row.setValue("planning_seconds", planningSeconds)
        .setValue("queued_seconds", queuedSeconds)
        .setValue("cpu_seconds", cpuSeconds)
        .setValue("disk_bytes", diskBytes)
        .setValue("sent_bytes", sentBytes)
        .setValue("spilled_bytes", spilledBytes)
        .setValue("peak_memory_bytes", peakMemoryBytes)
        .setValue("plan", plan);
  }

  private static QueryMeasurements summarizeProfile(QueryProgress progress, boolean keepsPlan) {
    Map<QueryProgress.Phase, Double> seconds = progress.getPhaseSeconds();
    Optional<QueryStatistics> statistics = progress.getStatistics();
    List<FragmentStatistics> reports =
        statistics.stream()
            .flatMap(query -> query.fragments().stream())
            .flatMap(run -> run.workers().values().stream())
            .toList();
    LongFunction<@Nullable Long> unlessConfidential =
        bytes -> progress.isConfidential() ? null : bytes;
    return new QueryMeasurements(
        progress.getDoneFraction().orElse(null),
        seconds.getOrDefault(QueryProgress.Phase.PLANNING, 0.0),
        seconds.getOrDefault(QueryProgress.Phase.QUEUED, 0.0),
        statistics.map(QueryStatistics::discardedCpuSeconds).orElse(0.0)
            + reports.stream().mapToDouble(FragmentStatistics::operatorCpuSeconds).sum(),
        unlessConfidential.apply(reports.stream().mapToLong(FragmentStatistics::diskBytes).sum()),
        unlessConfidential.apply(
            reports.stream().mapToLong(FragmentStatistics::networkSentBytes).sum()),
        unlessConfidential.apply(
            reports.stream().mapToLong(FragmentStatistics::spilledBytes).sum()),
        unlessConfidential.apply(
            reports.stream().mapToLong(FragmentStatistics::peakMemoryBytes).max().orElse(0)),
        progress
            .getProfile()
            .filter(_ -> keepsPlan)
            .map(QueryMeasurements::formatPlan)
            .orElse(null));
  }

  private static String formatPlan(QueryProgress.Profile profile) {
    String text = String.join("\n", Explain.toText(profile.plan(), profile.statistics()));
    return text.substring(0, Math.min(MAX_PLAN_LENGTH, text.length()));
  }
}
