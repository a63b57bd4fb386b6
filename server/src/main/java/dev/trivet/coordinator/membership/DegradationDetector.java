package dev.trivet.coordinator.membership;

import dev.trivet.io.control.NodeResource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides which resources of which workers are degraded, by the cases of {@link RateCase}. Queries,
 * loads and repair read its verdicts from {@link WorkerStatus#degradedResources}.
 *
 * <p>The rates in heartbeats only select the subjects, because the median may come from workers
 * that were measured at a quieter time. A verdict changes after a {@link RateComparison}. While all
 * rates are normal, no message is sent.
 */
final class DegradationDetector {
  /** Receives each change of a verdict. */
  interface VerdictListener {
    void setDegraded(WorkerStatus worker, NodeResource resource, boolean isDegraded);
  }

  private final Supplier<List<WorkerStatus>> listUpWorkers;
  private final List<ResourceMonitor> monitors;
  private final LongSupplier getNanoTime;
  private final AtomicBoolean isRefreshRequested = new AtomicBoolean();
  private long nextRefreshNanos;

  /** {@code listUpWorkers} returns each worker's own rates, not those of its host. */
  DegradationDetector(
      Supplier<List<WorkerStatus>> listUpWorkers,
      RateProber prober,
      VerdictListener listener,
      LongSupplier getNanoTime) {
    this.listUpWorkers = listUpWorkers;
    this.getNanoTime = getNanoTime;
    monitors =
        Arrays.stream(NodeResource.values())
            .map(resource -> new ResourceMonitor(resource, prober, listener, getNanoTime))
            .toList();
    nextRefreshNanos = getNanoTime.getAsLong();
  }

  /** See {@link Membership#refreshLowRates}. Any thread may call it. */
  void requestRefresh() {
    isRefreshRequested.set(true);
  }

  /** Classifies all rates, and waits for the comparisons that they require. */
  void updateVerdicts() {
    List<WorkerStatus> workers = listUpWorkers.get();
    if (workers.isEmpty()) {
      return;
    }
    if (getNanoTime.getAsLong() - nextRefreshNanos >= 0) {
      nextRefreshNanos = getNanoTime.getAsLong() + ProbeBackoff.MIN_DURATION.toNanos();
      boolean includesUndegraded = isRefreshRequested.getAndSet(false);
      monitors.forEach(monitor -> monitor.refreshLowRates(workers, includesUndegraded));
    }
    monitors.forEach(monitor -> monitor.updateVerdicts(workers));
  }
}
