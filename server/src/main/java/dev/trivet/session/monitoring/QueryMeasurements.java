package dev.trivet.session.monitoring;

import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.coordinator.query.QueryUsage;
import dev.trivet.optimizer.explain.Explain;
import dev.trivet.pgcatalog.CatalogRow;
import java.util.Map;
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
    QueryUsage usage = progress.getUsage();
    LongFunction<@Nullable Long> unlessConfidential =
        bytes -> progress.isConfidential() ? null : bytes;
    return new QueryMeasurements(
        progress.getDoneFraction().orElse(null),
        seconds.getOrDefault(QueryProgress.Phase.PLANNING, 0.0),
        seconds.getOrDefault(QueryProgress.Phase.QUEUED, 0.0),
        usage.cpuSeconds(),
        unlessConfidential.apply(usage.diskBytes()),
        unlessConfidential.apply(usage.sentBytes()),
        unlessConfidential.apply(usage.spilledBytes()),
        unlessConfidential.apply(usage.peakMemoryBytes()),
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
